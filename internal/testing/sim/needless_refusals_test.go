package sim

import (
	"errors"
	"fmt"
	"testing"
	"time"

	"github.com/dalmoor-freight/qgraph/internal/base/queuedelay"
	"github.com/dalmoor-freight/qgraph/internal/base/wire"
	"github.com/dalmoor-freight/qgraph/internal/client/txn"
	"github.com/dalmoor-freight/qgraph/internal/testing/mixedload"
)

// The burst needs 20 s, which exceeds wire.MaxCallTime. That of the control needs 1 s.
func TestBurstOfCallsThatFitsItsTimeoutIsNotRefused(t *testing.T) {
	t.Parallel()
	const timeout, runTime = 100 * time.Second, 20 * time.Millisecond
	if err := checkAfterControl(t, func(isLong bool) (violation error) {
		c := startDepotClusterWith(t, hotRoundTrip, 5, 1)
		c.sentCalls = map[uint64]*sentCall{}
		start, callCount, finishedCount := c.now, 50, 0
		if isLong {
			callCount = 1000
		}
		for range callCount {
			c.startTask(func(running *task) {
				options := txn.Options{MaxQueueDelay: queuedelay.Unlimited}
				_, err := (&caller{c.loadClients[0], running, timeout}).Call(options, "{depot}", func(tx *txn.Tx, _ mixedload.Client, _ wire.AttemptID) ([]byte, error) {
					result, err := incrementKeys(tx, "{depot}")
					return result, errors.Join(err, c.runningTask.sleep(runTime))
				})
				if finishedCount++; err != nil && violation == nil {
					violation = fmt.Errorf("one of %d calls failed after %v of its timeout of %v: %w", callCount, c.now-start, timeout, err)
				}
			})
		}
		for finishedCount < callCount && violation == nil {
			c.advance(pollInterval)
		}
		return violation
	}); err != nil {
		t.Error(err)
	}
}

// The writes wait for shard 1 in the session server of both streams. Those of the control are as many, but small.
func TestLargeCommitsForALostShardCauseNoRefusalOnAHealthyShard(t *testing.T) {
	t.Parallel()
	const duration = 2 * time.Second
	if err := checkAfterControl(t, func(isLarge bool) error {
		c := startClusterWithSeparateShards(t, func(c *config) { c.limits.RequestBytes = 16 << 20 })
		c.addLoadClients(2)
		value := make([]byte, 100)
		if isLarge {
			value = make([]byte, 100<<10)
		}
		c.pauseMajority(time.Hour)
		healthy := c.startClientStream("healthy", c.loadClients[:1], 200, duration, c.drawRewrites(0))
		c.startClientStream("lost", c.loadClients[1:], 500, duration, func() func(*txn.Tx) error {
			key := c.findKeyWithPrefix(fmt.Sprint(c.random.Uint64()), 1)
			return func(tx *txn.Tx) error { return tx.Put(key, value) }
		})
		c.advance(duration + hotTimeout)
		return checkLatencies(healthy, 100*time.Millisecond)
	}); err != nil {
		t.Error(err)
	}
}
