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

// depotLoad sends updates or calls on one hot depot of shard 0.
type depotLoad struct {
	*depotCluster
	depot  string
	isCall bool
}

// startTransactions starts rate transactions a second for duration. Each rewrites the depot, and then runs a function from draw.
func (l depotLoad) startTransactions(rate int, duration time.Duration, draw func() func(*txn.Tx) error) *stream {
	result := &stream{name: l.depot}
	for at := l.now; at < l.now+duration; at += time.Second / time.Duration(rate) {
		l.runAt(at, func() {
			l.startTask(func(running *task) {
				function := draw()
				err := runOnDepot(&caller{drawElement(l.random, l.loadClients...), running, hotTimeout}, l.depot, l.isCall, func(tx *txn.Tx) error {
					return errors.Join(rewriteObjects([]string{l.depot})(tx), function(tx))
				})
				if err != nil {
					result.errorLatencies, result.lastError = append(result.errorLatencies, l.now-at), err
				} else {
					result.latencies = append(result.latencies, l.now-at)
				}
			})
		})
	}
	return result
}

var slotIndex = &wire.IndexDefinition{Name: "slot", Prefix: "slot/", Fields: []string{"slot"}, PartitionCount: 16, IsUnique: true}

func (c *depotCluster) drawKey(prefix string, shard uint32) string {
	return c.findKeyWithPrefix(fmt.Sprint(prefix, c.random.Uint64()), shard)
}

// drawSlotCreation returns a function that creates an object on shard 2, whose entry in slotIndex is on entryShard.
func (c *depotCluster) drawSlotCreation(entryShard uint32) func(*txn.Tx) error {
	key, slot := c.drawKey("slot/", 2), c.random.Uint32()
	for c.listPartitionShards(1, slotIndex, fmt.Sprint(slot))[0] != entryShard {
		slot++
	}
	return func(tx *txn.Tx) error {
		_, err := tx.GetMany(key)
		return errors.Join(err, tx.Put(key, fmt.Appendf(nil, `{"slot": %d}`, slot)))
	}
}

// outageCase is a way in which a transaction can need the lost shard 1.
type outageCase struct {
	draw              func(*depotCluster) func(*txn.Tx) error
	hasPendingAttempt bool // which locks findKey(2)
}

var outageCases = map[string]outageCase{
	"read": {draw: func(c *depotCluster) func(*txn.Tx) error { return rewriteObjects([]string{c.drawKey("truck", 1)}) }},
	"blind write": {draw: func(c *depotCluster) func(*txn.Tx) error {
		key := c.drawKey("truck", 1)
		return func(tx *txn.Tx) error { return tx.Put(key, nil) }
	}},
	"group": {draw: func(c *depotCluster) func(*txn.Tx) error {
		key := c.drawKey("truck", 2)
		return func(tx *txn.Tx) error { return errors.Join(tx.Put(key, nil), tx.SetGroup(key, c.findGroup(1))) }
	}},
	"index entry": {draw: func(c *depotCluster) func(*txn.Tx) error { return c.drawSlotCreation(1) }},
	"read of a locked object": {hasPendingAttempt: true, draw: func(c *depotCluster) func(*txn.Tx) error {
		return rewriteObjects([]string{c.findKey(2)})
	}},
	"blind write of a locked object": {hasPendingAttempt: true, draw: func(c *depotCluster) func(*txn.Tx) error {
		return func(tx *txn.Tx) error { return tx.Put(c.findKey(2), nil) }
	}},
}

// One hot depot gets updates, and another calls, each of which also creates an indexed object. One in ten of them needs shard 1.
// The count of commits starts at the failure, and so includes its detection.
func TestHotObjectsKeepTheirRateWhileAnotherShardHasNoMajority(t *testing.T) {
	t.Parallel()
	const healthyRate, failingRate, warmUpTime, duration = 450, 50, 300 * time.Millisecond, 2500 * time.Millisecond
	for name, test := range outageCases {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			c := startClusterWithThreeSeparateShards(t)
			c.sentCalls = map[uint64]*sentCall{}
			for range 4 {
				c.loadClients = append(c.loadClients, c.addClient(1<<20))
			}
			(&indexAdministration{simulation: c.simulation, pageSize: 4}).runToCompletion("the build", &wire.IndexRequest{Create: slotIndex.CloneVT()})
			if err := c.runTransaction(c.servers[9:], hotTimeout, c.putValue("0", 2)); err != nil { // so that the coordinator has the catalog
				t.Fatal(err)
			}
			loads := []depotLoad{{c, c.findKeyWithPrefix("updated", 0), false}, {c, c.findKeyWithPrefix("called", 0), true}}
			drawHealthy := func() func(*txn.Tx) error { return c.drawSlotCreation(drawElement[uint32](c.random, 0, 2)) }
			drawFailing := func() func(*txn.Tx) error { return test.draw(c) }
			for _, load := range loads {
				load.startTransactions(healthyRate, warmUpTime, drawHealthy)
				load.startTransactions(failingRate, warmUpTime/2, drawFailing)
			}
			c.advance(warmUpTime)
			if c.pauseMajority(time.Hour); test.hasPendingAttempt {
				c.startRawCommit(c.servers[9], nil, map[int]string{1: "1", 2: "1"})
				c.advance(20 * time.Millisecond)
				c.killServer(c.servers[9], false, time.Hour)
			}
			var healthy, failing []*stream
			for _, load := range loads {
				healthy = append(healthy, load.startTransactions(healthyRate, duration, drawHealthy))
				failing = append(failing, load.startTransactions(failingRate, duration, drawFailing))
			}
			c.advance(duration)
			for _, result := range healthy {
				if expected := int(0.9 * healthyRate * duration.Seconds()); len(result.latencies) < expected {
					t.Errorf("%s: %d commits in %v, expected at least %d", result.name, len(result.latencies), duration, expected)
				}
			}
			// A healthy update would meet the depot's lock if it had to show by a commit that it needs no lost partition.
			if count := c.sumCounter("lock_refusals"); count > healthyRate && !test.hasPendingAttempt {
				t.Errorf("%d commits met a lock, expected at most %d", count, healthyRate)
			}
			c.advance(hotTimeout)
			for i, result := range healthy {
				if len(failing[i].latencies) > 0 || !errors.Is(failing[i].lastError, txn.ErrUnavailable) {
					t.Errorf("%s: %d commits that need shard 1, and the last error %v; expected only errors, and ErrUnavailable",
						result.name, len(failing[i].latencies), failing[i].lastError)
				}
				if err := checkLatencies(result, 500*time.Millisecond); err != nil {
					t.Error(err)
				}
			}
		})
	}
}

// No transaction needs shard 1, although it has a partition of the index on the depot, and the directory of another written object.
func TestOutageThatNoTransactionMeetsRefusesNoLock(t *testing.T) {
	t.Parallel()
	const rate, duration = 400, time.Second
	c := startClusterWithThreeSeparateShards(t)
	c.addLoadClients(2)
	(&indexAdministration{simulation: c.simulation, pageSize: 4}).runToCompletion("the build", &wire.IndexRequest{Create: slotIndex.CloneVT()})
	depot, indexed, moved := c.findKey(0), c.findKeyWithPrefix("slot/", 0), c.findKey(1)
	update := func(tx *txn.Tx) error {
		return errors.Join(rewriteObjects([]string{depot, moved})(tx), putSlot(tx, indexed, 1))
	}
	c.mustCommit(t, func(tx *txn.Tx) error { return errors.Join(update(tx), tx.SetGroup(moved, c.findGroup(0))) })
	countRefusals := func() uint64 {
		count := c.sumCounter("lock_refusals") + c.sumCounter("stale_refusals")
		updates := c.startStream("updates", rate, duration, func() func(*txn.Tx) error { return update })
		c.advance(duration + 300*time.Millisecond)
		c.expectCommits(updates, time.Second)
		return c.sumCounter("lock_refusals") + c.sumCounter("stale_refusals") - count
	}
	countRefusals()
	c.pauseMajority(time.Hour)
	c.startOnce("lost", rewriteObjects([]string{c.findKeyWithPrefix("other", 1)}))
	c.advance(time.Second)
	if count := countRefusals(); count > rate/4 {
		t.Errorf("%d of about %d updates met a conflict, expected at most %d", count, rate, rate/4)
	}
}
