package sim

import (
	"errors"
	"testing"
	"time"

	"github.com/dalmoor-freight/qgraph/internal/base/feedcursor"
	"github.com/dalmoor-freight/qgraph/internal/base/wire"
	"github.com/dalmoor-freight/qgraph/internal/client/changefeed"
)

// startRenewalsByReceipt renews as the clients do during a receive, for as long as isReceiving returns true.
func (s *simulation) startRenewalsByReceipt(c *client, request *wire.ReceiveRequest, isReceiving func() bool) {
	s.startTask(func(running *task) {
		renewal := &wire.SettleRequest{Consumer: consumerName, Receipt: request.Receipt, Partition: request.GetPartition(), Settlement: wire.Settlement_SETTLEMENT_RENEW}
		for running.sleep(workerLease/4) == nil && isReceiving() {
			_ = changefeed.Client{Runtime: c}.SettleBatch(running, renewal.CloneVT()) // the clients ignore the result too
		}
	})
}

// startDownloadingWorker receives until it has a batch, whose download lasts until downloadEnd. leasedAt is 0 until it has one.
func (s *simulation) startDownloadingWorker(partitionCount uint32, downloadEnd time.Duration) (leasedAt *time.Duration) {
	c, leasedAt := s.addClient(0), new(time.Duration)
	s.startTask(func(running *task) {
		for *leasedAt == 0 && running.sleep(time.Millisecond) == nil {
			request, isWaiting := &wire.ReceiveRequest{
				Consumer: consumerName, Receipt: c.DrawRandom() | 1, LeaseMs: changefeed.ConvertDuration(workerLease), WaitMs: 8000,
				Partition: new(feedcursor.FindPartition("truck/1", partitionCount)), PartitionCount: partitionCount,
			}, true
			s.startRenewalsByReceipt(c, request, func() bool { return isWaiting || s.now < downloadEnd })
			if page, _ := (changefeed.Client{Runtime: c}).ReceiveBatch(running, request); page.GetLease() != 0 {
				*leasedAt = s.now
			}
			isWaiting = false
		}
	})
	return leasedAt
}

func startClusterWithPartitions(t *testing.T, partitionCount uint32) *simulation {
	s := startClusterWithConsumer(t, false)
	s.runTask(func(c *client, running *task) {
		put := &wire.PutConsumerRequest{Consumer: &wire.Consumer{Name: consumerName, PartitionCount: partitionCount}, Replaces: true}
		if _, err := (changefeed.Client{Runtime: c}).PutConsumer(running, put); err != nil {
			t.Error(err)
		}
	})
	return s
}

// A worker that downloads its page does not know the lease's ID yet.
func TestDownloadingWorkerKeepsItsLeaseInAFailover(t *testing.T) {
	t.Parallel()
	for _, partitionCount := range []uint32{1, 8} {
		s := startClusterWithPartitions(t, partitionCount)
		s.commitTruck(t, "truck/1")
		downloadEnd := s.now + 3*workerLease
		firstLeasedAt := s.startDownloadingWorker(partitionCount, downloadEnd)
		if s.runFor(2 * time.Second); *firstLeasedAt == 0 {
			t.Fatal("the first worker has no batch")
		}
		secondLeasedAt := s.startDownloadingWorker(partitionCount, 0)
		s.runFor(time.Second)
		s.killConsumerServer()
		if s.runFor(5 * workerLease); *secondLeasedAt < downloadEnd || *secondLeasedAt > downloadEnd+workerLease {
			t.Errorf("with %d partitions, the second worker got the batch at %v (0 is never), expected within %v after the download's end at %v",
				partitionCount, *secondLeasedAt, workerLease, downloadEnd)
		}
	}
}

func TestRenewalsOfAnIdleWorkerDelayNoBatchAfterAFailover(t *testing.T) {
	t.Parallel()
	for _, partitionCount := range []uint32{1, 8} {
		s := startClusterWithPartitions(t, partitionCount)
		s.commitTruck(t, "truck/1")
		s.runTask(func(c *client, running *task) {
			page, err := receivePendingBatch(c, running, workerLease)
			acknowledgement := &wire.SettleRequest{Consumer: consumerName, Lease: page.GetLease(), Settlement: wire.Settlement_SETTLEMENT_ACKNOWLEDGE}
			if err = errors.Join(err, changefeed.Client{Runtime: c}.SettleBatch(running, acknowledgement)); err != nil {
				t.Error(err)
			}
		})
		leasedAt := s.startDownloadingWorker(partitionCount, 0)
		s.runFor(3 * time.Second)
		s.killConsumerServer()
		if s.runFor(workerLease + 2*time.Second); *leasedAt != 0 {
			t.Fatal("the acknowledged batch has come again")
		}
		s.commitTruck(t, "truck/1")
		if s.runFor(time.Second); *leasedAt == 0 {
			t.Errorf("with %d partitions, the worker has no batch 1 s after its commit", partitionCount)
		}
	}
}
