package sim

import (
	"errors"
	"fmt"
	"testing"
	"time"

	"github.com/dalmoor-freight/qgraph/internal/base/keyspace"
	"github.com/dalmoor-freight/qgraph/internal/base/wire"
	"github.com/dalmoor-freight/qgraph/internal/client/txn"
)

// Every commit keeps the invariant "itemKey exists if and only if flagKey is 1". A view must see it hold.
func TestAbsentReadIsInvalidAfterFailover(t *testing.T) {
	t.Parallel()
	scenario{configure: func(c *config) {
		configureSize(11, 1, 3)(c)
		c.transactionCount, c.watcherCount, c.takesSnapshots = 1, 0, false
	}, script: func(s *simulation) {
		s.changeLayout(func(layout *wire.Layout) {
			for shard := range uint32(3) {
				layout.Shards[shard].Servers = []uint32{3*shard + 1, 3*shard + 2, 3*shard + 3}
			}
		})
		s.waitForConvergence()
		s.runFor(3 * time.Second)
		itemKey, flagKey, otherKey := s.findKey(0), s.findKey(1), ""
		getBucket := func(key string) uint64 { return keyspace.HashKey(key) >> 40 % 512 }
		for i := 0; otherKey == ""; i++ {
			if key := fmt.Sprint("other/", i); keyspace.FindShard(key, 3) == 0 && getBucket(key) == getBucket(itemKey) {
				otherKey = key
			}
		}
		commitVia := func(sessionServer uint32, function func(*txn.Tx) error) {
			if err := s.runTransaction([]*server{s.getServer(sessionServer)}, 2*time.Second, function); err != nil {
				s.failf("set-up commit failed: %w", err)
			}
		}
		commitVia(10, func(tx *txn.Tx) error { return tx.Put(flagKey, []byte("0")) })
		commitVia(10, func(tx *txn.Tx) error { return errors.Join(tx.Delete(otherKey), tx.Put(s.findKey(2), nil)) })

		var step int
		var item, flag []txn.Object
		var viewErr error
		viewer := s.addClient(0)
		viewer.sessionServers = []*server{s.getServer(11)}
		view := s.startTask(func(t *task) {
			waitForStep := func(next int) {
				for step = max(step, next-1); step < next; {
					_ = t.sleep(time.Millisecond)
				}
			}
			viewErr = viewer.engine.Run(t, txn.Options{ReadOnly: true}, func(tx *txn.Tx) (err error) {
				if item, err = tx.GetMany(itemKey); err != nil {
					return err
				}
				waitForStep(2)
				flag, err = tx.GetMany(flagKey)
				waitForStep(4)
				return err
			})
		})
		runUntilStep := func(expected int) {
			for step < expected {
				s.runFor(time.Millisecond)
			}
		}
		runUntilStep(1)
		// The delete's commit entry is lost with its leader, and its recovery is delayed.
		s.killProcess(s.waitForLeader(0), false, 3*time.Second)
		s.killServer(s.getServer(10), false, 3*time.Second)
		for _, v := range s.listReplicaServers(2) {
			v.processes[0].pause(600 * time.Millisecond)
		}
		commitVia(4, func(tx *txn.Tx) error { return errors.Join(tx.Put(itemKey, nil), tx.Put(flagKey, []byte("1"))) })
		step = 2
		runUntilStep(3)
		// The validation of flagKey arrives at once, and that of itemKey is delayed.
		for _, v := range s.listReplicaServers(0) {
			s.blockLink(11, v.id, 1500*time.Millisecond, true)
		}
		step = 4
		s.runFor(30 * time.Millisecond)
		s.partitionServers(viewer.sessionServers, false, 1470*time.Millisecond)
		commitVia(4, func(tx *txn.Tx) error { return errors.Join(tx.Delete(itemKey), tx.Put(flagKey, []byte("0"))) })
		for !view.isFinished {
			s.runFor(10 * time.Millisecond)
		}
		if viewErr == nil && item[0].Exists != (string(flag[0].Value) == "1") {
			s.failf("the view returned exists=%t and flag=%s, which is no committed state", item[0].Exists, flag[0].Value)
		}
	}}.run(t)
}
