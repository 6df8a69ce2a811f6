package sim

import (
	"errors"
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/dalmoor-freight/qgraph/internal/base/keyspace"
	"github.com/dalmoor-freight/qgraph/internal/client/txn"
	"github.com/dalmoor-freight/qgraph/internal/protocol/node"
	"github.com/dalmoor-freight/qgraph/internal/testing/mixedload"
)

func newMovingWorkload(s *simulation) workload {
	return &mixedWorkload{Load: mixedload.New(mixedload.Config{
		Seed: s.random.Uint64(), ShardCount: s.config.shardCount, GetTime: s.getTime, Counters: s.counters, MovesObjects: true,
	}), simulation: s}
}

func TestWatchedObjectsMoveDuringFailoversAndRebalancing(t *testing.T) {
	t.Parallel()
	scenario{
		faults: []string{"deposition", "pause", "partition", "slow_link", "link_reset", "crash", "move"},
		configure: func(c *config) {
			configureSize(5, 1, 5)(c)
			c.newWorkload, c.watcherCount, c.transactionCount = newMovingWorkload, 6, 800
			c.limits.WatchBytes, c.maxFaultDuration = 1<<20, 400*time.Millisecond
		},
		counters: []string{"objects_moved", "sim_frames", "watch_reloads"},
	}.run(t)
}

func TestInvariantWorkloadsWithMoves(t *testing.T) {
	t.Parallel()
	scenario{
		faults: []string{"deposition", "pause", "partition", "lost_reply", "crash", "move"},
		configure: func(c *config) {
			c.newWorkload = func(s *simulation) workload {
				moving := newInvariantWorkload(s)
				moving.(*invariantWorkload).EnableMoves()
				return moving
			}
		},
		counters: []string{"redirects"},
	}.run(t)
}

// findRemoteGroup returns a group that is not on the directory shard of key.
func (s *simulation) findRemoteGroup(key string) string {
	shardCount := uint32(s.config.shardCount)
	for number := 0; ; number++ {
		if group := fmt.Sprint(number); keyspace.FindShard(group, shardCount) != keyspace.FindShard(key, shardCount) {
			return group
		}
	}
}

// The directory shard never has the object, only its forwarding record.
func TestAbsenceIsStaleAfterACreationInAGroupAndADeletion(t *testing.T) {
	t.Parallel()
	const key = "transient"
	runQuietScript(t, 4, func(*node.Limits) {}, func(s *simulation) {
		runCount, writer := 0, s.addClient(0)
		running := s.startTask(func(t *task) {
			other := &caller{writer, t, 5 * time.Second}
			err := (&caller{s.addClient(0), t, 5 * time.Second}).Run(txn.Options{}, func(tx *txn.Tx) error {
				_, err := tx.GetMany(key)
				if runCount++; runCount > 1 {
					return err
				}
				create := func(tx *txn.Tx) error { return errors.Join(tx.Put(key, nil), tx.SetGroup(key, s.findRemoteGroup(key))) }
				return errors.Join(err, other.Run(txn.Options{}, create),
					other.Run(txn.Options{}, func(tx *txn.Tx) error { return tx.Delete(key) }), tx.Put("result", nil))
			})
			if err != nil || runCount < 2 {
				s.failf("got %v after %d runs, expected a rerun", err, runCount)
			}
		})
		for !running.isFinished {
			s.runFor(pollInterval)
		}
	})
}

// startDispatcher returns a client that keeps consuming the frames of a watch of keys.
func (s *simulation) startDispatcher(keys []string, until time.Duration) *client {
	c := s.addClient(1 << 20)
	c.startTask(func(t *task) {
		t.deadline = until
		watch, err := c.engine.Watch(t, txn.WatchOptions{Keys: keys})
		if err != nil {
			s.failf("starting a watch: %w", err)
			return
		}
		defer watch.Close()
		for err == nil {
			_, err = watch.Next(t)
		}
	})
	return c
}

func TestDispatchersOfOneGroupNeedNoRead(t *testing.T) {
	t.Parallel()
	const keyCount, dispatcherCount, transactionCount, interval = 40, 5, 50, 300 * time.Millisecond
	runQuietScript(t, 8, func(*node.Limits) {}, func(s *simulation) {
		var keys []string
		for index := range keyCount {
			keys = append(keys, fmt.Sprint("truck/", index))
		}
		err := s.runTransaction(nil, time.Second, func(tx *txn.Tx) (err error) {
			for _, key := range keys {
				err = errors.Join(err, tx.Put(key, nil), tx.SetGroup(key, "depot"))
			}
			return err
		})
		var dispatchers []*client
		for range dispatcherCount {
			dispatchers = append(dispatchers, s.startDispatcher(keys, s.now+(transactionCount+10)*interval))
		}
		readingCount := 0
		running := s.startTask(func(t *task) {
			for range transactionCount {
				var stats txn.Stats
				first := s.random.IntN(keyCount - 3)
				t.deadline = never
				err = errors.Join(err, t.sleep(interval),
					(&caller{drawElement(s.random, dispatchers...), t, time.Second}).Run(txn.Options{Stats: &stats}, rewriteObjects(keys[first:first+4])))
				readingCount += min(stats.CacheMisses+stats.ClockRefreshes+stats.Attempts-1, 1)
			}
		})
		for !running.isFinished {
			s.runFor(pollInterval)
		}
		if err != nil || readingCount > 0 {
			s.failf("%d of %d transactions needed a read or a rerun; error: %v", readingCount, transactionCount, err)
		}
	})
}

func TestFailedTransactionKeepsLocationsOnHealthyShards(t *testing.T) {
	t.Parallel()
	scenario{configure: func(c *config) {
		configureSize(9, 2, 9)(c)
		c.transactionCount, c.watcherCount, c.takesSnapshots = 1, 0, false
	}, script: func(s *simulation) {
		failed, shardCount := s.listReplicaServers(0)[:3], uint32(s.config.shardCount)
		findName := func(prefix string, isAccepted func(shard uint32) bool) string {
			for number := 0; ; number++ {
				if name := fmt.Sprint(prefix, number); isAccepted(keyspace.FindShard(name, shardCount)) {
					return name
				}
			}
		}
		isShardZero := func(shard uint32) bool { return shard == 0 }
		moved, unavailable := findName("moved/", isShardZero), findName("unavailable/", isShardZero)
		group := findName("", func(shard uint32) bool {
			return slices.ContainsFunc(failed, func(v *server) bool { return !slices.Contains(s.layout.Shards[shard].Servers, v.id) })
		})
		c := s.addClient(1 << 20)
		c.sessionServers = s.listOtherServers(s.listReplicaServers(0)...)
		running := s.startTask(func(t *task) {
			update := func(function func(*txn.Tx) error) error {
				return (&caller{c, t, 20 * time.Second}).Run(txn.Options{}, function)
			}
			add := func(tx *txn.Tx) error { return tx.Add(moved, "n", 1) }
			if err := errors.Join(
				update(func(tx *txn.Tx) error { return errors.Join(tx.Put(moved, nil), tx.SetGroup(moved, group)) }), update(add),
			); err != nil {
				s.failf("the set-up failed: %w", err)
			}
			for _, v := range failed {
				s.killServer(v, true, time.Minute)
			}
			err := update(func(tx *txn.Tx) error {
				_, err := tx.GetMany(moved, unavailable)
				return err
			})
			if addErr := update(add); !errors.Is(err, txn.ErrUnavailable) || addErr != nil {
				s.failf("a read of shard 0 returned %v, and then the add %v; expected ErrUnavailable and nil", err, addErr)
			}
		})
		for !running.isFinished {
			s.runFor(pollInterval)
		}
	}}.run(t)
}
