package revocation

import (
	"context"
	"testing"
	"testing/synctest"
	"time"

	"github.com/dalmoor-freight/qgraph/internal/testing/bubble"
)

func TestRightsAreOutdatedAfterStartAndPause(t *testing.T) {
	bubble.Run(t, func(t *testing.T) {
		freshness, results := new(Freshness), make(chan bool)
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
		go freshness.Run(t.Context(), func(context.Context) bool { return <-results })
		results <- false
		expectEpoch("after a failed fetch", 0)
		results <- true
		time.Sleep(2 * maxPause)
		expectEpoch("after a fetch", 1)
		simulatePause()
		simulatePause()
		results <- true
		expectEpoch("after a fetch that began before the last pause", 0)
		results <- true
		expectEpoch("after the next fetch", 3)
	})
}

func TestFetchNeedsAsManyPeersAsTheFaultTolerance(t *testing.T) {
	bubble.Run(t, func(t *testing.T) {
		c := newTestCluster()
		replicator := c.replicators["s1"]
		replicator.GetLayout().FaultTolerance = 2
		for index, name := range []string{"s2", "s3", "s4"} {
			c.isolatedNames.Store(name, true)
			if isFetched := replicator.FetchChanges(t.Context()); isFetched != (index < 2) {
				t.Errorf("with %d of 4 peers isolated, FetchChanges returned %v", index+1, isFetched)
			}
		}
	})
}
