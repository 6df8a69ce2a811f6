package metadatacache

import (
	"context"
	"io"
	"log/slog"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/dalmoor-freight/qgraph/internal/testing/bubble"
)

// startFreshness returns a Freshness of which each catch-up waits for its result.
func startFreshness(t *testing.T) (*Freshness, chan<- error) {
	freshness, results := new(Freshness), make(chan error)
	go freshness.Run(t.Context(), func(context.Context) error { return <-results }, func() bool { return false }, slog.New(slog.DiscardHandler))
	return freshness, results
}

func TestRightsAreOutdatedAfterStartAndPause(t *testing.T) {
	bubble.Run(t, func(t *testing.T) {
		freshness, results := startFreshness(t)
		defer close(results)
		expectEpoch := func(state string, expected uint64) {
			if synctest.Wait(); freshness.GetEpoch() != expected {
				t.Fatalf("%s, the epoch is %d, expected %d", state, freshness.GetEpoch(), expected)
			}
		}
		simulatePause := func() {
			lastTickTime := time.Now().Add(-maxPause)
			freshness.lastTickTime.Store(&lastTickTime)
			expectEpoch("before the first tick after a pause", 0)
			time.Sleep(2 * freshnessInterval)
			expectEpoch("after a pause", 0)
		}
		results <- io.EOF
		expectEpoch("after a failed fetch", 0)
		results <- nil
		time.Sleep(2 * maxPause)
		expectEpoch("after a fetch", 1)
		simulatePause()
		simulatePause()
		results <- nil
		expectEpoch("after a fetch that began before the last pause", 0)
		results <- nil
		expectEpoch("after the next fetch", 3)
	})
}

func TestRightsAreOutdatedAfterASuspendOfTheHost(t *testing.T) {
	bubble.Run(t, func(t *testing.T) {
		freshness, results := startFreshness(t)
		defer close(results)
		results <- nil
		synctest.Wait()
		wasCurrent := freshness.IsCurrent()
		freshness.lastTickWallNs.Add(-int64(maxPause)) // only the wall clock has advanced
		isCurrentAtOnce := freshness.IsCurrent()
		if time.Sleep(2 * freshnessInterval); !wasCurrent || isCurrentAtOnce || freshness.IsCurrent() {
			t.Errorf("IsCurrent was %v before the suspend, %v after it and %v after a tick, expected true, false, false",
				wasCurrent, isCurrentAtOnce, freshness.IsCurrent())
		}
	})
}

func TestRightsOfAnIsolatedServerExpire(t *testing.T) {
	bubble.Run(t, func(t *testing.T) {
		var freshness Freshness
		var isUnhealthy, isCutOff atomic.Bool
		catchUp := func(context.Context) error {
			if isCutOff.Load() {
				return io.EOF
			}
			return nil
		}
		go freshness.Run(t.Context(), catchUp, isUnhealthy.Load, slog.New(slog.DiscardHandler))
		expectEpochAfter := func(duration time.Duration, state string, expected uint64) {
			if time.Sleep(duration); freshness.GetEpoch() != expected {
				t.Fatalf("%s, the epoch is %d, expected %d", state, freshness.GetEpoch(), expected)
			}
		}
		isUnhealthy.Store(true)
		expectEpochAfter(3*maxIsolation+time.Second, "while the server is only slow", 1)
		isCutOff.Store(true)
		expectEpochAfter(maxIsolation/2, "soon after it is cut off", 1)
		expectEpochAfter(maxIsolation/2, "after maxIsolation", 0)
		isCutOff.Store(false)
		expectEpochAfter(time.Second, "after its return", 2)
	})
}
