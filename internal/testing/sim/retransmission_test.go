package sim

import (
	"fmt"
	"testing"
	"time"

	"github.com/dalmoor-freight/qgraph/internal/client/txn"
	"github.com/dalmoor-freight/qgraph/internal/testing/knownbug"
)

func TestOnePercentPacketLossFailsNoneOf2000UpdatesPerSecond(t *testing.T) {
	t.Parallel()
	if err := runUpdatesWithPacketLoss(t, 2000, 4*time.Second, 1); err != nil {
		t.Error(err)
	}
}

func TestOnePercentPacketLossFailsNoTransaction(t *testing.T) {
	t.Parallel()
	knownbug.ExpectFailure(t, runUpdatesWithPacketLoss(t, 4000, 6*time.Second, 4)) // about one round in five has no failure
}

// Each loss stalls its link for retransmissionTimeout. That is an upper bound, since TCP repairs a busy link sooner.
func runUpdatesWithPacketLoss(t *testing.T, rate float64, roundDuration time.Duration, roundCount int) (violation error) {
	c := startDepotClusterWith(t, hotRoundTrip, 5, 1)
	drawUpdate := func() func(*txn.Tx) error {
		keys := []string{fmt.Sprint(c.random.Uint64()), fmt.Sprint(c.random.Uint64())}
		return applyToKeys(keys, func(tx *txn.Tx, key string) error {
			if _, err := tx.GetMany(key); err != nil {
				return err
			}
			return tx.Put(key, nil)
		})
	}
	runUpdates := func(duration time.Duration) error {
		updates := c.startStream("updates", rate, duration, drawUpdate)
		if c.advance(duration + hotTimeout); updates.lastError == nil {
			return nil
		}
		return fmt.Errorf("%d updates committed and %d failed: %w", len(updates.latencies), len(updates.errorLatencies), updates.lastError)
	}
	c.advance(time.Second)
	if err := runUpdates(time.Second); err != nil {
		t.Fatalf("without packet loss: %v", err)
	}
	c.noise.retransmission = 0.01
	for round := 0; round < roundCount && violation == nil; round++ {
		violation = runUpdates(roundDuration)
	}
	return violation
}
