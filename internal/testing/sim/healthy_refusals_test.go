package sim

import (
	"errors"
	"fmt"
	"testing"
	"time"

	"github.com/dalmoor-freight/qgraph/internal/client/txn"
	"github.com/dalmoor-freight/qgraph/internal/testing/knownbug"
)

// drawRewrites returns a source of transactions that each read and write a new object on shard.
func (c *depotCluster) drawRewrites(shard uint32) func() func(*txn.Tx) error {
	return func() func(*txn.Tx) error {
		key := c.findKeyWithPrefix(fmt.Sprint(c.random.Uint64()), shard)
		return func(tx *txn.Tx) error {
			_, err := tx.GetMany(key)
			return errors.Join(err, tx.Put(key, nil))
		}
	}
}

// One client runs both streams. The requests for the lost shard wait 1.5 s for a failover.
func TestRequestsForALostShardCauseNoRefusalOnAHealthyShard(t *testing.T) {
	t.Parallel()
	checkHealthyShard := func(t *testing.T, lostShardRate float64) error {
		const duration = 2500 * time.Millisecond
		c := startClusterWithSeparateShards(t)
		c.addLoadClients(1)
		healthy := c.startStream("healthy", 200, duration, c.drawRewrites(0))
		c.startStream("lost", lostShardRate, duration, c.drawRewrites(1))
		c.advance(500 * time.Millisecond)
		c.pauseMajority(time.Hour)
		if c.advance(duration + hotTimeout); len(healthy.latencies) == 0 {
			t.Fatalf("no transaction committed on the healthy shard; the last error is %v", healthy.lastError)
		}
		if healthy.lastError != nil {
			return fmt.Errorf("%d transactions failed on the healthy shard, expected none: %w", len(healthy.errorLatencies), healthy.lastError)
		}
		return nil
	}
	for _, rate := range []float64{1000, 6000} {
		t.Run(fmt.Sprint(rate, " per second"), func(t *testing.T) {
			if err := checkHealthyShard(t, rate); err != nil {
				t.Error(err)
			}
		})
	}
}

// The load is four times the capacity, from clients that are too small to limit themselves.
func TestRefusalsAreFastAtTheStartOfAnOverload(t *testing.T) {
	t.Parallel()
	if err := checkFirstRefusals(t, interactiveQueueDelay); err != nil {
		t.Error(err)
	}
}

func TestFirstRefusalsAreFastByDefault(t *testing.T) {
	t.Parallel()
	knownbug.ExpectFailure(t, checkFirstRefusals(t, 0))
}

func checkFirstRefusals(t *testing.T, maxQueueDelay time.Duration) error {
	const maxRefusalMs = 100
	excess := runSaturable(t, 3, func(c *saturableCluster) {
		c.maxQueueDelay = maxQueueDelay
		c.offerTransfers("excess", c.addClients(600, nil), 4, 0, time.Second)
	})["excess"]
	if excess.ErrorP99 > maxRefusalMs {
		return fmt.Errorf("the p99 of the errors %v is %v ms, expected at most %d", excess.Errors, excess.ErrorP99, maxRefusalMs)
	}
	return nil
}
