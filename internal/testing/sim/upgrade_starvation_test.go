package sim

import (
	"errors"
	"fmt"
	"testing"
	"time"

	"github.com/dalmoor-freight/qgraph/internal/base/wire"
	"github.com/dalmoor-freight/qgraph/internal/client/txn"
	"github.com/dalmoor-freight/qgraph/internal/protocol/node"
)

func startClusterOfVersion1(t *testing.T) *depotCluster {
	s := newSimulation(*firstSeed, nil)
	s.config = config{
		serverCount: 3, faultTolerance: 1, shardCount: 8, limits: node.DefaultLimits(1 << 30), segmentBytes: 1 << 20, firstClusterVersion: wire.Version1,
		networkLatency: 5 * time.Millisecond, clientLatency: 5 * time.Millisecond, diskLatency: dataCenterSync, flushDelay: hotRoundTrip / 40,
	}
	t.Cleanup(s.stopTasks)
	s.startCluster()
	return &depotCluster{simulation: s, t: t, loadClients: []*client{s.addClient(0), s.addClient(0)}}
}

func TestWideTransactionsFinishBesideWritersDuringAnUpgrade(t *testing.T) {
	const keyCount, duration = 200, 3 * time.Second
	c := startClusterOfVersion1(t)
	keys := make([]string, keyCount)
	for index := range keys {
		keys[index] = fmt.Sprint("object/", index)
	}
	c.advance(time.Second)
	writes := c.startStream("writes", 500, duration, func() func(*txn.Tx) error {
		key := drawElement(c.random, keys...)
		return func(tx *txn.Tx) error { return tx.Put(key, nil) }
	})
	for _, isReadOnly := range []bool{true, false} {
		c.advance(duration / 10)
		wide := c.startOnce(fmt.Sprint("read-only ", isReadOnly), func(tx *txn.Tx) error {
			if _, err := tx.GetMany(keys...); err != nil || isReadOnly {
				return err
			}
			return tx.Put("sum", nil)
		})
		wide.options.ReadOnly = isReadOnly
		c.advance(duration / 3)
		c.expectCommits(wide, duration/3)
	}
	c.advance(duration)
	c.expectCommits(writes, time.Second)
}

// The run with the hold reads nothing, so no validation ends the hold.
func TestFinishedViewKeepsNoHold(t *testing.T) {
	c := startClusterOfVersion1(t)
	c.advance(time.Second)
	runCount, putKey := 0, func(tx *txn.Tx) error { return tx.Put("held", nil) }
	c.startTask(func(running *task) {
		err := (&caller{c.loadClients[0], running, hotTimeout}).Run(txn.Options{ReadOnly: true}, func(tx *txn.Tx) error {
			if runCount++; runCount > 3 {
				return nil
			}
			_, err := tx.GetMany("held", "other")
			c.startOnce("conflict", putKey)
			return errors.Join(err, running.sleep(400*time.Millisecond))
		})
		if err != nil {
			t.Error(err)
		}
	})
	for start := c.now; runCount <= 3 && c.now < start+10*time.Second; {
		c.advance(time.Millisecond)
	}
	write := c.startOnce("write", putKey)
	c.advance(2 * time.Second)
	if c.expectCommits(write, 100*time.Millisecond); runCount != 4 {
		t.Errorf("the view ran %d times, expected 4", runCount)
	}
}
