package sim

import (
	"errors"
	"fmt"
	"testing"
	"time"

	"github.com/dalmoor-freight/qgraph/internal/base/keyspace"
	"github.com/dalmoor-freight/qgraph/internal/base/wire"
	"github.com/dalmoor-freight/qgraph/internal/client/changefeed"
	"github.com/dalmoor-freight/qgraph/internal/client/txn"
	"github.com/dalmoor-freight/qgraph/internal/testing/knownbug"
)

// workerLease is the duration that the clients request.
const workerLease = 10 * time.Second

func (s *simulation) commitTruck(t *testing.T, key string) {
	t.Helper()
	s.mustCommit(t, func(tx *txn.Tx) error { return tx.Put(key, []byte("1")) })
}

func (s *simulation) killConsumerServer() {
	s.killProcess(s.findLeader(keyspace.FindShard(keyspace.ConsumerTableKey, 2)), false, time.Second)
}

// startWaitingWorker returns a function that fails unless the worker has got a batch.
func (s *simulation) startWaitingWorker() (checkBatch func() error) {
	c, startTime, err := s.addClient(0), s.now, errors.New("it still waits")
	s.startTask(func(running *task) { _, err = receivePendingBatch(c, running, workerLease) })
	return func() error {
		if err != nil {
			return fmt.Errorf("a worker has no batch after %v: %w", s.now-startTime, err)
		}
		return nil
	}
}

// One worker keeps renewing its lease of truck/1, and another should get truck/2.
func TestLongHandlerDelaysNoOtherWorkerAfterAFailover(t *testing.T) {
	t.Parallel()
	knownbug.ExpectFailure(t, checkAfterControl(t, func(hasFailover bool) error {
		s := startClusterWithConsumer(t, true)
		s.commitTruck(t, "truck/1")
		busy := s.addClient(0)
		s.startTask(func(running *task) {
			page, err := receivePendingBatch(busy, running, workerLease)
			feed := changefeed.Client{Runtime: busy}
			renewal := &wire.SettleRequest{Consumer: consumerName, Lease: page.GetLease(), Settlement: wire.Settlement_SETTLEMENT_RENEW}
			for err == nil && running.sleep(workerLease/4) == nil {
				err = feed.OutlastOutages(running, func() error { return feed.SettleBatch(running, renewal) })
			}
		})
		if s.runFor(2 * time.Second); hasFailover {
			s.killConsumerServer()
		}
		s.runFor(2 * time.Second)
		s.commitTruck(t, "truck/2")
		checkBatch := s.startWaitingWorker()
		s.runFor(3 * workerLease)
		return checkBatch()
	}))
}

// The only lease is never renewed, so it has ended long before the last failover.
func TestCloseFailoversDoNotKeepAConsumerWaiting(t *testing.T) {
	t.Parallel()
	const failoverCount, failoverInterval = 5, 7 * time.Second
	knownbug.ExpectFailure(t, checkAfterControl(t, func(repeatsFailover bool) error {
		s := startClusterWithConsumer(t, false)
		s.commitTruck(t, "truck/1")
		checkFirstBatch := s.startWaitingWorker()
		if s.runFor(2 * time.Second); checkFirstBatch() != nil {
			t.Fatal(checkFirstBatch())
		}
		checkBatch := s.startWaitingWorker()
		for number := range failoverCount {
			if number == 0 || repeatsFailover {
				s.killConsumerServer()
			}
			s.runFor(failoverInterval)
		}
		return checkBatch()
	}))
}

// The worker repeats its receive after a closed connection, and stops before the answer. It can then name only its receipt.
func TestWorkerThatStopsDuringARepeatedReceiveDelaysNoOther(t *testing.T) {
	t.Parallel()
	knownbug.ExpectFailure(t, checkAfterControl(t, func(repeatsReceive bool) error {
		s := startClusterWithConsumer(t, false)
		s.commitTruck(t, "truck/1")
		s.runTask(func(c *client, running *task) {
			feed, request := changefeed.Client{Runtime: c}, &wire.ReceiveRequest{Consumer: consumerName, Receipt: 1, LeaseMs: changefeed.ConvertDuration(workerLease), WaitMs: 5000}
			page, err := feed.ReceiveBatch(running, request)
			if err == nil && repeatsReceive {
				page, err = feed.ReceiveBatch(running, request)
			}
			if err != nil || page.Lease == 0 {
				t.Errorf("the receive returned {%v} and the error %v, expected a lease", page, err)
			}
			feed.ReleaseBatch(running, &wire.SettleRequest{Consumer: consumerName, Receipt: request.Receipt})
		})
		checkBatch := s.startWaitingWorker()
		s.runFor(workerLease / 4)
		return checkBatch()
	}))
}

// The reader has every transaction of an application. Only a system key changes, and expires, before the next one.
func TestExpiredTimeMarkerEndsNoCursor(t *testing.T) {
	t.Parallel()
	const maxAge = 5 * time.Second
	knownbug.ExpectFailure(t, checkAfterControl(t, func(hasMarker bool) error {
		s := newQuietSimulation(1, nil, 1)
		s.config.feed.retention = nil
		t.Cleanup(s.stopTasks)
		s.startCluster()
		s.setRetention(newRetention(maxAge, 1<<30))
		s.runFor(time.Second)
		script := &feedScript{simulation: s}
		s.commitTruck(t, "truck/1")
		cursor := script.getLatestCursor()
		if s.runFor(time.Second); hasMarker {
			s.runTask(func(c *client, running *task) {
				putMarker := func(tx *txn.Tx) error { return tx.Put(keyspace.TimeMarkerKey, []byte("1")) }
				if err := c.engine.Run(running, txn.Options{AllowSystemKeys: true}, putMarker); err != nil {
					t.Error(err)
				}
			})
		}
		s.runFor(time.Second)
		s.saveCheckpoint(s.servers[0]) // only written changes expire
		s.runFor(3 * maxAge)
		script.commitKey(s.servers[0])
		return script.checkCommittedKeys(cursor)
	}))
}
