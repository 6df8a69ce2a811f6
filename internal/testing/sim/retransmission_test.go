package sim

import (
	"fmt"
	"testing"
	"time"

	"github.com/dalmoor-freight/qgraph/internal/client/txn"
	"github.com/dalmoor-freight/qgraph/internal/testing/knownbug"
)

// About one cluster in five has a failure, and only in the first seconds of the loss.
func TestOnePercentPacketLossFailsNoneOf2000UpdatesPerSecond(t *testing.T) {
	t.Parallel()
	const maxClusterCount = 40
	var violation error
	for trial := time.Duration(0); trial < maxClusterCount && violation == nil; trial++ {
		violation = startClusterWithPacketLoss(t, 2000, trial*10*time.Millisecond)(4 * time.Second)
	}
	knownbug.ExpectFailure(t, violation)
}

func TestOnePercentPacketLossFailsNoTransaction(t *testing.T) {
	t.Parallel()
	runUpdates := startClusterWithPacketLoss(t, 4000, 0)
	var violation error
	for round := 0; round < 4 && violation == nil; round++ { // about one round in five has no failure
		violation = runUpdates(6 * time.Second)
	}
	knownbug.ExpectFailure(t, violation)
}

// startClusterWithPacketLoss takes idleTime to vary the schedule. Each loss stalls its link for retransmissionTimeout. That is
// an upper bound, since TCP repairs a busy link sooner.
func startClusterWithPacketLoss(t *testing.T, rate float64, idleTime time.Duration) (runUpdates func(time.Duration) error) {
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
	runUpdates = func(duration time.Duration) error {
		updates := c.startStream("updates", rate, duration, drawUpdate)
		if c.advance(duration + hotTimeout); updates.lastError == nil {
			return nil
		}
		return fmt.Errorf("%d updates committed and %d failed: %w", len(updates.latencies), len(updates.errorLatencies), updates.lastError)
	}
	c.advance(time.Second + idleTime)
	if err := runUpdates(time.Second); err != nil {
		t.Fatalf("without packet loss: %v", err)
	}
	c.noise.retransmission = 0.01
	return runUpdates
}
