package sim

import (
	"fmt"
	"testing"
	"time"

	"github.com/dalmoor-freight/qgraph/internal/client/txn"
	"github.com/dalmoor-freight/qgraph/internal/testing/knownbug"
)

// Each loss stalls its link for retransmissionTimeout. That is an upper bound, since TCP repairs a busy link sooner.
func TestOnePercentPacketLossFailsNoTransaction(t *testing.T) {
	t.Parallel()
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
		updates := c.startStream("updates", 4000, duration, drawUpdate)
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
	var violation error
	for round := 0; round < 4 && violation == nil; round++ { // about one round in five has no failure
		violation = runUpdates(6 * time.Second)
	}
	knownbug.ExpectFailure(t, violation)
}
