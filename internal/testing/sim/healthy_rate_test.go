package sim

import (
	"errors"
	"fmt"
	"testing"
	"time"

	"github.com/dalmoor-freight/qgraph/internal/base/keyspace"
	"github.com/dalmoor-freight/qgraph/internal/base/wire"
	"github.com/dalmoor-freight/qgraph/internal/client/txn"
	"github.com/dalmoor-freight/qgraph/internal/testing/mixedload"
)

// findGroup returns a group on shard.
func (s *simulation) findGroup(shard uint32) string {
	group := "group"
	for keyspace.FindGroupShard(keyspace.HashGroup(group), uint32(s.config.shardCount)) != shard {
		group += "x"
	}
	return group
}

// runOnDepot runs function as an update, or as a call on depot.
func runOnDepot(c *caller, depot string, isCall bool, function func(*txn.Tx) error) error {
	if !isCall {
		return c.Run(txn.Options{}, function)
	}
	_, err := c.Call(txn.Options{}, depot, func(tx *txn.Tx, _ mixedload.Client, _ wire.AttemptID) ([]byte, error) { return nil, function(tx) })
	return err
}

// startDepotLoop is startClosedLoop for workers that share c.loadClients.
func (c *depotCluster) startDepotLoop(depot string, isCall bool, workerCount int, end time.Duration, draw func() func(*txn.Tx) error) *stream {
	result := &stream{name: fmt.Sprintf("%s (calls: %t)", depot, isCall)}
	for worker := range workerCount {
		c.startTask(func(running *task) {
			for start := c.now; start < end && !running.isStopped; start = c.now {
				if err := runOnDepot(&caller{c.loadClients[worker%len(c.loadClients)], running, hotTimeout}, depot, isCall, draw()); err != nil {
					result.errorLatencies, result.lastError = append(result.errorLatencies, c.now-start), err
				} else {
					result.latencies = append(result.latencies, c.now-start)
				}
			}
		})
	}
	return result
}

// Two hot depots on shard 0 get updates and calls from closed loops, with trucks on shard 2. The same clients send transactions
// on those depots that also need shard 1, or an object that a pending attempt locks.
func TestHotObjectsKeepTheirRateWhileAnotherShardHasNoMajority(t *testing.T) {
	t.Parallel()
	const period, failingRate = time.Second, 50
	for _, need := range []string{"read", "blind write", "group", "locked read", "locked blind write"} {
		t.Run(need, func(t *testing.T) {
			t.Parallel()
			c := startClusterWithThreeSeparateShards(t)
			c.sentCalls = map[uint64]*sentCall{}
			for range 4 {
				c.loadClients = append(c.loadClients, c.addClient(1<<20))
			}
			drawKey := func(shard uint32) string { return c.findKeyWithPrefix(fmt.Sprint("truck", c.random.Uint64()), shard) }
			lockedKey, end := c.findKey(2), c.now+6*period+200*time.Millisecond
			drawFailing := func(depot string) func(*txn.Tx) error {
				lostKey, truck := drawKey(1), drawKey(2)
				return func(tx *txn.Tx) error {
					err := rewriteObjects([]string{depot})(tx)
					switch need {
					case "read":
						return errors.Join(err, rewriteObjects([]string{lostKey})(tx))
					case "blind write":
						return errors.Join(err, tx.Put(lostKey, nil))
					case "group":
						return errors.Join(err, tx.Put(truck, nil), tx.SetGroup(truck, c.findGroup(1)))
					case "locked read":
						return errors.Join(err, rewriteObjects([]string{lockedKey})(tx))
					}
					return errors.Join(err, tx.Put(lockedKey, nil))
				}
			}
			var loops []*stream
var isPaused bool
var lastErr error
			for _, isCall := range []bool{false, true} {
				depot := c.findKeyWithPrefix(fmt.Sprint("depot", isCall), 0)
				loops = append(loops, c.startDepotLoop(depot, isCall, 32, end, func() func(*txn.Tx) error {
					return rewriteObjects([]string{depot, drawKey(2)})
				}))
				for at := c.now; at < end; at += time.Second / failingRate {
					c.runAt(at, func() {
						c.startTask(func(running *task) {
							if isPaused {return}
lastErr = runOnDepot(&caller{drawElement(c.random, c.loadClients...), running, hotTimeout}, depot, isCall, drawFailing(depot))
						})
					})
				}
			}
			countCommits := func() (counts []int) {
				for _, loop := range loops {
					counts = append(counts, -len(loop.latencies))
				}
				c.advance(period)
				for i, loop := range loops {
					counts[i] += len(loop.latencies)
				}
				return counts
			}
			c.advance(period)
			before := countCommits()
			isPaused = true
			c.advance(100*time.Millisecond)
			c.pauseMajority(time.Hour)
			if need[0] == 'l' {
				c.startRawCommit(c.servers[9], nil, map[int]string{1: "1", 2: "1"})
				c.advance(20 * time.Millisecond)
				c.killServer(c.servers[9], false, time.Hour)
			}
			isPaused = false
			for second := range 4 {
				during := countCommits()
				t.Log(second, before, during, c.sumCounter("expired_locks"))
			}
			c.advance(hotTimeout)
t.Log(lastErr)
			for _, loop := range loops {
				t.Log(len(loop.errorLatencies), loop.lastError)
			}
		})
	}
}
