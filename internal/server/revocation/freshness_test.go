package revocation

import (
	"context"
	"fmt"
	"net"
	"testing"
	"testing/synctest"
	"time"

	"github.com/dalmoor-freight/qgraph/internal/base/wire"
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

func TestRightsAreOutdatedAfterASuspendOfTheHost(t *testing.T) {
	bubble.Run(t, func(t *testing.T) {
		freshness, results := new(Freshness), make(chan bool)
		defer close(results)
		go freshness.Run(t.Context(), func(context.Context) bool { return <-results })
		results <- true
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

func TestServerThatCannotDialWaitsForAPeersList(t *testing.T) {
	bubble.Run(t, func(t *testing.T) {
		c := newTestCluster()
		replicator, peer := c.replicators["s1"], c.replicators["s2"]
		replicator.GetLayout().FaultTolerance = 2
		replicator.CallAdmin = func(context.Context, string, *wire.AdminRequest) (*wire.AdminResponse, error) {
			return nil, net.ErrClosed
		}
		if err := peer.List.setRevoked(true, "alice"); err != nil {
			t.Fatal(err)
		}
		if replicator.ExchangeWithAnyPeer(t.Context()) {
			t.Error("the fetch succeeded without any exchange")
		}
		time.AfterFunc(gossipInterval/2, func() { peer.CatchUp(t.Context()) })
		peer.CallAdmin = func(_ context.Context, target string, request *wire.AdminRequest) (*wire.AdminResponse, error) {
			if target != "s1" {
				return nil, net.ErrClosed
			}
			return c.deliverRequest(target, request)
		}
		if isFetched := replicator.ExchangeWithAnyPeer(t.Context()); !isFetched || !replicator.List.IsRevoked("alice") {
			t.Errorf("after a peer's exchange, the fetch returned %v, expected true and the peer's revocation", isFetched)
		}
	})
}

func TestFetchCountsPeersOfAnOlderRelease(t *testing.T) {
	bubble.Run(t, func(t *testing.T) {
		c := newTestCluster()
		replicator := c.replicators["s1"]
		replicator.GetLayout().FaultTolerance = 2
		if clear(c.replicators); !replicator.FetchChanges(t.Context()) {
			t.Error("the fetch failed, although every peer has answered that it knows no exchange")
		}
	})
}

func TestFetchReachesPeersAtTheirDeclaredAddresses(t *testing.T) {
	bubble.Run(t, func(t *testing.T) {
		c := newTestCluster()
		replicator := c.replicators["s1"]
		replicator.GetLayout().FaultTolerance = 2
		replicator.GetDeclaredAddress = func(server uint32) string { return fmt.Sprint("s", server) }
		for _, server := range replicator.GetLayout().Servers {
			server.Address = "obsolete"
		}
		c.isolatedNames.Store("obsolete", true)
		if start := time.Now(); !replicator.FetchChanges(t.Context()) || time.Since(start) > 0 {
			t.Errorf("the fetch failed or waited for the obsolete addresses, after %v", time.Since(start))
		}
	})
}
