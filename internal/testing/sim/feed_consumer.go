package sim

import (
	"errors"
	"fmt"
	"slices"
	"time"

	"github.com/dalmoor-freight/qgraph/internal/base/feedcursor"
	"github.com/dalmoor-freight/qgraph/internal/base/wire"
	"github.com/dalmoor-freight/qgraph/internal/client/changefeed"
)

const consumerName = "audit"

// consumerAudit has what the workers of one consumer have received and acknowledged, in the order of time.
type consumerAudit struct {
	events []consumerEvent
	// leaseCount is the number of batches that workers hold.
	leaseCount int
}

// consumerEvent is a delivery, or the start of its acknowledgement.
type consumerEvent struct {
	transactions      []*wire.FeedTransaction
	partition         uint32
	isAcknowledgement bool
}

// runConsumerWorker acknowledges most batches, and releases or abandons the others. It ends once the consumer has no
// transaction of the final state left.
func (s *simulation) runConsumerWorker(c changefeed.Client, t *task) {
	put := &wire.PutConsumerRequest{Consumer: &wire.Consumer{
		Name: consumerName, Cursor: feedcursor.Earliest, IsShared: s.config.feed.isConsumerShared, PartitionCount: s.config.feed.partitionCount,
	}}
	var busyPartition *uint32
	for exists := false; !t.isStopped; {
		var err error
		var hasBatch bool
		if t.deadline = never; !exists {
			_, err = c.PutConsumer(t, put)
			if exists = err == nil; needsVersion3(err) {
				err = t.sleep(pollInterval)
			}
		} else if hasBatch, err = s.consumeBatch(c, t, &busyPartition); !hasBatch && s.isStateFinal && s.isConsumerAtEnd(c, t) {
			return
		}
		if s.checkClientError(err); err != nil {
			t.deadline = never
			_ = t.sleep(pollInterval) // the loop checks isStopped
		}
	}
}

// consumeBatch keeps in busyPartition the partition of its batch, or nil without one. After the faults, it receives from that again.
func (s *simulation) consumeBatch(c changefeed.Client, t *task, busyPartition **uint32) (hasBatch bool, err error) {
	lease := s.random.drawDuration(50*time.Millisecond, time.Second)
	request := &wire.ReceiveRequest{Consumer: consumerName, WaitMs: drawElement[uint32](s.random, 0, 300), LeaseMs: uint32(lease.Milliseconds())}
	if s.isInjectingFaults {
		request.Limit = drawElement[uint32](s.random, 1, 3, 0)
	} else {
		request.WaitMs, request.LeaseMs = 200, 3000
	}
	if count := s.config.feed.partitionCount; count > 0 {
		request.Partition, request.PartitionCount = new(s.random.Uint32N(count)), count
	}
	if *busyPartition != nil && !s.isInjectingFaults {
		request.Partition = *busyPartition
	}
	*busyPartition = nil
	page, err := c.ReceiveBatch(t, request)
	if err != nil || len(page.Transactions) == 0 {
		if err == nil && request.WaitMs == 0 {
			err = t.sleep(pollInterval)
		}
		return false, err
	}
	*busyPartition = request.Partition
	a := &s.consumer
	a.events = append(a.events, consumerEvent{page.Transactions, request.GetPartition(), false})
	if request.Partition != nil {
		s.counters["sim_partition_leases"]++
	}
	if a.leaseCount++; a.leaseCount > 1 {
		s.counters["sim_overlapping_leases"]++
	}
	defer func() { a.leaseCount-- }()
	settle := &wire.SettleRequest{Consumer: consumerName, Lease: page.Lease, Settlement: wire.Settlement_SETTLEMENT_ACKNOWLEDGE}
	if s.isInjectingFaults {
		if err = t.sleep(drawElement(s.random, 0, 0, s.random.drawAround(lease/4))); err != nil || s.random.drawBool(0.05) {
			return true, err
		}
		if s.random.drawBool(0.15) {
			settle.Settlement = drawElement(s.random, wire.Settlement_SETTLEMENT_RELEASE, wire.Settlement_SETTLEMENT_RENEW)
		}
	}
	if settle.Settlement == wire.Settlement_SETTLEMENT_ACKNOWLEDGE {
		a.events = append(a.events, consumerEvent{page.Transactions, request.GetPartition(), true})
	}
	if err := c.SettleBatch(t, settle); !errors.Is(err, changefeed.ErrLeaseLost) {
		return true, err
	}
	return true, nil
}

// isConsumerAtEnd reports whether no transaction follows the consumer's cursor.
func (s *simulation) isConsumerAtEnd(c changefeed.Client, t *task) bool {
	consumers, err := c.ListConsumers(t)
	if s.checkClientError(err); err != nil {
		return false
	}
	page, err := c.ReadPage(t, &wire.ReadFeedRequest{After: consumers[0].Cursor, Limit: 1})
	s.checkClientError(err)
	return err == nil && len(page.Transactions) == 0 && !page.HasMore
}

// checkDeliveries requires that the workers have acknowledged every transaction of feed, which is that of partition, and that they got each
// only after acknowledging the earlier ones: all of them or, if isShared, those that change one of its keys.
func (a *consumerAudit) checkDeliveries(feed []*wire.FeedTransaction, partition uint32, isShared bool) error {
	indexes, isAcknowledged := map[string]int{}, make([]bool, len(feed))
	for index, t := range feed {
		indexes[t.Cursor] = index
	}
	for _, event := range a.events {
		if event.partition != partition {
			continue
		}
		isPreceding := slices.Clone(isAcknowledged)
		for _, t := range event.transactions {
			index, found := indexes[t.Cursor]
			if !found || !wire.Equal(t, feed[index]) {
				return fmt.Errorf("it has delivered %.300v, which is not in the feed", t)
			}
			for earlier := range index {
				if !event.isAcknowledgement && !isPreceding[earlier] && (!isShared || haveCommonKey(t, feed[earlier])) {
					return fmt.Errorf("it has delivered transaction %d before transaction %d was acknowledged", index, earlier)
				}
			}
			isPreceding[index], isAcknowledged[index] = true, isAcknowledged[index] || event.isAcknowledgement
		}
	}
	if index := slices.Index(isAcknowledged, false); index >= 0 {
		return fmt.Errorf("its cursor has passed transaction %d of %d, which no worker has acknowledged", index, len(feed))
	}
	return nil
}

func haveCommonKey(first, second *wire.FeedTransaction) bool {
	return slices.ContainsFunc(first.Changes, func(a *wire.FeedChange) bool {
		return slices.ContainsFunc(second.Changes, func(b *wire.FeedChange) bool { return a.Key == b.Key })
	})
}
