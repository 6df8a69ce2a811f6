package sim

import (
	"fmt"
	"testing"
	"time"

	"github.com/dalmoor-freight/qgraph/internal/base/keyspace"
	"github.com/dalmoor-freight/qgraph/internal/client/txn"
	"github.com/dalmoor-freight/qgraph/internal/protocol/node"
)

// waitKind is a read, and a write that changes its result from false to true.
type waitKind struct {
	read  func(tx *txn.Tx, key string) (bool, error)
	write func(tx *txn.Tx, key string) error
}

var waitKinds = map[string]waitKind{
	"body": {func(tx *txn.Tx, key string) (bool, error) {
		object, err := tx.Get(key)
		return len(object.Value) > 0, err
	}, func(tx *txn.Tx, key string) error { return tx.Put(key, []byte("set")) }},
	"counter": {func(tx *txn.Tx, key string) (bool, error) {
		count, err := tx.GetCounter(key, "count")
		return count > 0, err
	}, func(tx *txn.Tx, key string) error { return tx.Add(key, "count", 1) }},
	"range": {func(tx *txn.Tx, key string) (bool, error) {
		objects, err := tx.Scan(key+"/", txn.ScanOptions{})
		return len(objects) > 0, err
	}, func(tx *txn.Tx, key string) error { return tx.Put(key+"/entry", nil) }},
}

func TestWaitSendsNoRequestUntilItsReadChanges(t *testing.T) {
	t.Parallel()
	for name, kind := range waitKinds {
		for _, hasFailover := range []bool{false, true} {
			t.Run(fmt.Sprint(name, "/failover=", hasFailover), func(t *testing.T) {
				t.Parallel()
				startDepotClusterWith(t, hotRoundTrip, 5, 1).checkWait(kind, hasFailover)
			})
		}
	}
}

func TestWaitIgnoresAMoveAndIsWokenOnTheNewShard(t *testing.T) {
	t.Parallel()
	const key, pollGrowthDuration, maxDelay = "truck", 3 * time.Second, 100 * time.Millisecond
	for group := range 4 {
		c, kind, runCount := startDepotClusterWith(t, hotRoundTrip, 5, 1), waitKinds["body"], 0
		c.commitOnce(func(tx *txn.Tx) error { return tx.Put(key, nil) })
		waiter := c.addClient(0)
		waiting := c.startTask(func(running *task) {
			err := waiter.engine.Run(running, txn.Options{ReadOnly: true}, func(tx *txn.Tx) error {
				runCount++
				if isSet, err := kind.read(tx, key); isSet || err != nil {
					return err
				}
				return tx.Wait()
			})
			if err != nil {
				t.Error(err)
			}
		})
		c.advance(pollGrowthDuration / 2)
		c.commitOnce(func(tx *txn.Tx) error { return tx.SetGroup(key, fmt.Sprint(group)) })
		c.advance(pollGrowthDuration / 2)
		write := c.startOnce("write", func(tx *txn.Tx) error { return kind.write(tx, key) })
		c.advance(maxDelay)
		if c.expectCommits(write, maxDelay); !waiting.isFinished || runCount != 2 {
			t.Errorf("group %d: %v after the write began, isFinished is %t after %d runs; expected true after 2", group, maxDelay, waiting.isFinished, runCount)
		}
	}
}

func TestCommitWakesMoreWaitsThanAClientMayHaveRequests(t *testing.T) {
	t.Parallel()
	const key, requestLimit, waitCount = "signal", 256, 1000
	s := newSimulation(1, nil)
	configureTwoSites(&s.config)
	configureSize(3, 1, 2)(&s.config)
	s.config.limits, s.config.latencySpread = node.DefaultLimits(1<<30), 1
	s.config.limits.RequestsPerClient = requestLimit
	t.Cleanup(s.stopTasks)
	s.startCluster()
	s.waitForConvergence()
	s.mustCommit(t, func(tx *txn.Tx) error { return tx.Put(key, nil) })
	kind, waiter, successCount := waitKinds["body"], s.addClient(0), 0
	var lastError error
	for range waitCount {
		s.startTask(func(running *task) {
			err := waiter.engine.Run(running, txn.Options{ReadOnly: true}, func(tx *txn.Tx) error {
				if isSet, err := kind.read(tx, key); isSet || err != nil {
					return err
				}
				return tx.Wait()
			})
			if err != nil {
				lastError = err
			} else {
				successCount++
			}
		})
		s.runFor(time.Millisecond)
	}
	s.runFor(time.Second)
	s.mustCommit(t, func(tx *txn.Tx) error { return kind.write(tx, key) })
	if s.runFor(5 * time.Second); successCount != waitCount {
		t.Errorf("%d of %d waits have returned nil; the last error is %v", successCount, waitCount, lastError)
	}
}

func (c *depotCluster) checkWait(kind waitKind, hasFailover bool) {
	const key = "{inbox}/1"
	c.commitOnce(func(tx *txn.Tx) error { return tx.Put(key, nil) })
	leader := c.waitForLeader(keyspace.FindShard(key, uint32(c.config.shardCount))).server
	waiter := c.addClient(0)
	waiter.sessionServers = []*server{c.getServer(leader.id%5 + 1)}
	waiting := c.startTask(func(running *task) {
		err := waiter.engine.Run(running, txn.Options{ReadOnly: true}, func(tx *txn.Tx) error {
			if isSet, err := kind.read(tx, key); isSet || err != nil {
				return err
			}
			return tx.Wait()
		})
		if err != nil {
			c.t.Error(err)
		}
	})
	if c.advance(time.Second); hasFailover {
		c.killServer(leader, false, time.Hour)
		c.advance(5 * time.Second)
	}
	countRequests := func() uint64 { return waiter.sessionServers[0].processes[0].node.GetStatus().Counters["requests"] }
	previousCount := countRequests()
	c.advance(5 * time.Second)
	if count := countRequests() - previousCount; count > 0 || waiting.isFinished {
		c.t.Fatalf("%d requests in 5 s, and isFinished is %t; expected an idle Wait", count, waiting.isFinished)
	}
	c.commitOnce(func(tx *txn.Tx) error { return kind.write(tx, key) })
	if c.advance(100 * time.Millisecond); !waiting.isFinished {
		c.t.Error("Wait has not returned 100 ms after the change")
	}
}
