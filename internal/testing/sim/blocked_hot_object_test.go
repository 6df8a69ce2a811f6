package sim

import (
	"errors"
	"fmt"
	"testing"
	"time"

	"github.com/dalmoor-freight/qgraph/internal/base/keyspace"
	"github.com/dalmoor-freight/qgraph/internal/client/txn"
)

// checkAfterControl fails t unless check passes without its trigger. It returns the violation with the trigger.
func checkAfterControl(t *testing.T, check func(hasTrigger bool) (violation error)) error {
	t.Helper()
	if err := check(false); err != nil {
		t.Fatalf("the control without the trigger failed: %v", err)
	}
	return check(true)
}

// startClosedLoop makes workerCount new clients repeat function for duration, each time with hotTimeout.
func (c *depotCluster) startClosedLoop(name string, workerCount int, duration time.Duration, function func(*txn.Tx) error) *stream {
	result, end := &stream{name: name}, c.now+duration
	for range workerCount {
		owner := c.addClient(0)
		c.startTask(func(running *task) {
			for start := c.now; start < end && !running.isStopped; start = c.now {
				if err := (&caller{owner, running, hotTimeout}).Run(txn.Options{}, function); err != nil {
					result.errorLatencies, result.lastError = append(result.errorLatencies, c.now-start), err
				} else {
					result.latencies = append(result.latencies, c.now-start)
				}
			}
		})
	}
	return result
}

// Both variants write a depot on shard 0 and a shipment on shard 2, and fail on shard 1.
// The control names that shard by a key, and the trigger by a group.
func TestFailedMovesToALostShardDoNotBlockAHotObject(t *testing.T) {
	t.Parallel()
	const duration, maxP90 = 2 * time.Second, 200 * time.Millisecond
	err := checkAfterControl(t, func(movesObject bool) error {
		c := startClusterWithThreeSeparateShards(t)
		c.addLoadClients(20)
		depot, lostKey, lostGroup := c.findKeyWithPrefix("depot", 0), c.findKeyWithPrefix("truck", 1), "group"
		for keyspace.FindGroupShard(keyspace.HashGroup(lostGroup), 3) != 1 {
			lostGroup += "x"
		}
		shipment := c.findKeyWithPrefix("shipment", 2)
		c.mustCommit(t, rewriteObjects([]string{depot, shipment}))
		c.pauseMajority(time.Hour)
		c.advance(3 * time.Second)
		healthy := c.startRewrites(depot, 200, duration)
		failing := c.startStream("failing", 30, duration, func() func(*txn.Tx) error {
			return func(tx *txn.Tx) error {
				err := errors.Join(rewriteObjects([]string{depot})(tx), tx.Put(shipment, nil))
				if movesObject {
					return errors.Join(err, tx.SetGroup(shipment, lostGroup))
				}
				return errors.Join(err, tx.Put(lostKey, nil))
			}
		})
		if c.advance(duration + hotTimeout); len(failing.latencies) > 0 {
			t.Fatalf("%d updates that need shard 1 committed, expected none", len(failing.latencies))
		}
		return checkLatencies(healthy, maxP90)
	})
	if err != nil {
		t.Error(err)
	}
}

// checkLatencies returns an error if a transaction of result has failed, or if their p90 exceeds maxP90.
func checkLatencies(result *stream, maxP90 time.Duration) error {
	if p90 := findPercentile(result.latencies, 90); len(result.errorLatencies) > 0 || p90 > maxP90 {
		return fmt.Errorf("%s: %d commits with a p90 of %v and %d errors (%s), expected at most %v and no error",
			result.name, len(result.latencies), p90, len(result.errorLatencies), fmt.Sprint(result.lastError), maxP90)
	}
	return nil
}

// The trigger is the blind writes of an object that the update only reads. In the control, they write another object.
func TestUpdateOfAHotObjectDoesNotStarveBehindBlindWrites(t *testing.T) {
	t.Parallel()
	err := checkAfterControl(t, func(readsWrittenKey bool) error {
		c := startDepotClusterWith(t, 4*time.Millisecond, 5, 3)
		writtenKey := "{depot}/other"
		if readsWrittenKey {
			writtenKey = "{depot}/status"
		}
		c.startClosedLoop("updates", 8, hotTimeout+time.Second, rewriteObjects([]string{"{depot}"}))
		c.startClosedLoop("blind writes", 16, hotTimeout+time.Second, func(tx *txn.Tx) error { return tx.Put(writtenKey, nil) })
		c.advance(300 * time.Millisecond)
		updates := c.startStream("update", 50, 300*time.Millisecond, func() func(*txn.Tx) error {
			return func(tx *txn.Tx) error {
				_, err := tx.GetMany("{depot}", "{depot}/status")
				return errors.Join(err, tx.Put("{depot}", nil))
			}
		})
		c.advance(hotTimeout + 400*time.Millisecond)
		return checkLatencies(updates, time.Second)
	})
	if err != nil {
		t.Error(err)
	}
}
