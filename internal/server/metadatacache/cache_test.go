package metadatacache

import (
	"context"
	"fmt"
	"io"
	"log/slog"
	"net"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/dalmoor-freight/qgraph/internal/base/wire"
	"github.com/dalmoor-freight/qgraph/internal/net/transport"
	"github.com/dalmoor-freight/qgraph/internal/testing/bubble"
)

// testCluster has five servers and F=2. The first leads the metadata's shard.
type testCluster struct {
	layout        *wire.Layout
	caches        map[string]*Cache // by name, which is also the address
	isolatedNames sync.Map
	stored        atomic.Pointer[wire.Metadata] // nil while the shard is down
}

type testStore struct {
	cluster    *testCluster
	serverName string
}

func (s testStore) Read(ctx context.Context) (*wire.Metadata, error) {
	if !s.IsReachable(ctx) {
		<-ctx.Done()
		return nil, ctx.Err()
	}
	return s.cluster.stored.Load(), nil
}

func (s testStore) ReadVersion(ctx context.Context) (uint64, error) {
	stored, err := s.Read(ctx)
	return stored.GetVersion(), err
}

func (s testStore) IsLeader() bool { return s.serverName == "s1" }

func (s testStore) IsReachable(context.Context) bool {
	return s.cluster.stored.Load() != nil && !s.cluster.isIsolated(s.serverName)
}

func newTestCluster() *testCluster {
	c := &testCluster{caches: map[string]*Cache{}, layout: &wire.Layout{ClusterId: 1, ClusterVersion: wire.Version3, FaultTolerance: 2}}
	for id := range uint32(5) {
		name := fmt.Sprint("s", id+1)
		c.layout.Servers = append(c.layout.Servers, &wire.ServerInfo{Id: id + 1, Name: name, Address: name})
		peers := Peers{
			ServerName: name, GetLayout: func() *wire.Layout { return c.layout }, GetDeclaredAddress: func(uint32) string { return "" },
			CallAdmin: func(ctx context.Context, target string, request *wire.AdminRequest) (*wire.AdminResponse, error) {
				if c.isIsolated(name) || c.isIsolated(target) {
					<-ctx.Done()
					return nil, ctx.Err()
				}
				return c.deliverRequest(target, request)
			},
		}
		c.caches[name] = New(Config{
			Peers: peers, Store: testStore{c, name}, Save: func(*wire.Metadata) error { return nil }, Logger: slog.New(slog.DiscardHandler),
		}, nil)
	}
	return c
}

func (c *testCluster) isIsolated(name string) bool {
	_, found := c.isolatedNames.Load(name)
	return found
}

// deliverRequest answers like an older release if target has no cache.
func (c *testCluster) deliverRequest(target string, request *wire.AdminRequest) (*wire.AdminResponse, error) {
	response, failure := &wire.AdminResponse{ServerName: target}, wire.NewFailure(wire.Code_CODE_INVALID, "no operation")
	if cache := c.caches[target]; cache != nil {
		response.Metadata, failure = cache.HandleExchange(request.ExchangeMetadata)
	}
	if failure != nil {
		return nil, &transport.RefusedError{Address: target, Failure: failure}
	}
	return response, nil
}

func (c *testCluster) install(t *testing.T, version uint64, names ...string) {
	for _, name := range names {
		if err := c.caches[name].Install(&wire.Metadata{Version: version}); err != nil {
			t.Fatal(err)
		}
	}
}

func (c *testCluster) expectVersions(t *testing.T, expected string) {
	t.Helper()
	var versions []uint64
	for _, server := range c.layout.Servers {
		versions = append(versions, c.caches[server.Name].GetVersion())
	}
	if actual := fmt.Sprint(versions); actual != expected {
		t.Errorf("the servers have the versions %s, expected %s", actual, expected)
	}
}

func TestCopyNeverGoesBackAndTakesEffectOnlyOnceSaved(t *testing.T) {
	c := newTestCluster()
	cache := c.caches["s1"]
	var applied []uint64
	cache.Subscribe(func(current *wire.Metadata) { applied = append(applied, current.Version) })
	for _, version := range []uint64{2, 1, 2, 4} {
		c.install(t, version, "s1")
	}
	cache.Save = func(*wire.Metadata) error { return io.ErrShortWrite }
	if err := cache.Install(&wire.Metadata{Version: 5}); err == nil || cache.GetVersion() != 4 || fmt.Sprint(applied) != "[0 2 4]" {
		t.Errorf("got the error %v, version %d and the notifications %v, expected an error, 4 and [0 2 4]", err, cache.GetVersion(), applied)
	}
}

func TestCopyOfAnotherClusterIsRefused(t *testing.T) {
	c := newTestCluster()
	c.install(t, 1, "s1")
	response, failure := c.caches["s1"].HandleExchange(&wire.MetadataExchange{ClusterId: 2, Pushed: &wire.Metadata{Version: 9}})
	if response != nil || failure == nil {
		t.Errorf("got %v and %v, expected only a failure", response, failure)
	}
	c.expectVersions(t, "[1 0 0 0 0]")
}

func TestPublishNamesTheServersThatDoNotAnswer(t *testing.T) {
	bubble.Run(t, func(t *testing.T) {
		c := newTestCluster()
		c.isolatedNames.Store("s4", true)
		c.install(t, 1, "s2")
		if unconfirmed := c.caches["s2"].Publish(t.Context()); len(unconfirmed) != 1 || !strings.HasPrefix(unconfirmed[0], "s4: ") {
			t.Errorf("the unconfirmed servers are %q, expected only s4", unconfirmed)
		}
		c.expectVersions(t, "[1 1 1 0 1]")
	})
}

func TestLeaderDistributesAChangeThatNoServerHasPublished(t *testing.T) {
	bubble.Run(t, func(t *testing.T) {
		c := newTestCluster()
		c.stored.Store(&wire.Metadata{Version: 3})
		c.isolatedNames.Store("s4", true)
		go c.caches["s1"].Run(t.Context())
		time.Sleep(pollInterval / 2)
		c.expectVersions(t, "[3 3 3 0 3]")
		c.isolatedNames.Clear()
		time.Sleep(pollInterval + ExchangeTimeout)
		c.expectVersions(t, "[3 3 3 3 3]")
	})
}

func TestAnnouncedVersionIsFetchedWhileTheShardIsDown(t *testing.T) {
	for _, isAnnouncerIsolated := range []bool{false, true} {
		bubble.Run(t, func(t *testing.T) {
			c := newTestCluster()
			c.install(t, 2, "s1", "s2", "s3", "s4")
			if isAnnouncerIsolated {
				c.isolatedNames.Store("s2", true)
			}
			cache := c.caches["s5"]
			cache.ObserveVersion(2, 2)
			wasBehind := cache.IsBehind()
			go cache.Run(t.Context())
			ctx, cancel := context.WithTimeout(t.Context(), 5*time.Minute)
			defer cancel()
			if err := cache.WaitForVersion(ctx, 2); err != nil || !wasBehind || cache.IsBehind() {
				t.Errorf("the wait gave %v, and IsBehind was %v before it and %v after it", err, wasBehind, cache.IsBehind())
			}
		})
	}
}

func TestCatchUpWithoutTheShardNeedsAsManyPeersAsTheFaultTolerance(t *testing.T) {
	bubble.Run(t, func(t *testing.T) {
		c := newTestCluster()
		c.install(t, 1, "s1", "s2", "s3") // s4 and s5 have missed the change
		for index, name := range []string{"s1", "s2", "s3"} {
			c.isolatedNames.Store(name, true)
			if err := c.caches["s5"].CatchUp(t.Context()); (err == nil) != (index < 2) || c.caches["s5"].GetVersion() != 1 {
				t.Errorf("with %d of 4 peers isolated, CatchUp returned %v and version %d", index+1, err, c.caches["s5"].GetVersion())
			}
		}
	})
}

func TestCatchUpFindsAChangeThatMoreThanFServersMissed(t *testing.T) {
	bubble.Run(t, func(t *testing.T) {
		c := newTestCluster()
		c.stored.Store(&wire.Metadata{Version: 1})
		if err := c.caches["s5"].CatchUp(t.Context()); err != nil {
			t.Error(err)
		}
		c.expectVersions(t, "[0 0 0 0 1]")
	})
}

func TestServerThatCannotDialCatchesUpFromTheShard(t *testing.T) {
	bubble.Run(t, func(t *testing.T) {
		c := newTestCluster()
		cache := c.caches["s5"]
		cache.CallAdmin = func(context.Context, string, *wire.AdminRequest) (*wire.AdminResponse, error) {
			return nil, net.ErrClosed
		}
		if cache.CatchUp(t.Context()) == nil {
			t.Error("the catch-up succeeded without a peer or the shard")
		}
		c.stored.Store(&wire.Metadata{Version: 1})
		if err := cache.CatchUp(t.Context()); err != nil {
			t.Error(err)
		}
		c.expectVersions(t, "[0 0 0 0 1]")
	})
}

func TestCatchUpDuringAnUpgradeNeedsTheLegacyRightsOfFPeers(t *testing.T) {
	bubble.Run(t, func(t *testing.T) {
		c := newTestCluster()
		cache := c.caches["s5"]
		clear(c.caches)
		c.layout.ClusterVersion = wire.Version2
		c.stored.Store(new(wire.Metadata)) // the shard knows nothing of those rights
		for _, answerCount := range []uint32{1, 2} {
			cache.FetchLegacyRights = func(_ context.Context, peer *wire.ServerInfo) error {
				if peer.Id > answerCount {
					return net.ErrClosed
				}
				return nil
			}
			if err := cache.CatchUp(t.Context()); (err == nil) != (answerCount == 2) {
				t.Errorf("with %d peers of an older release, CatchUp returned %v", answerCount, err)
			}
		}
	})
}

func TestFetchReachesPeersAtTheirDeclaredAddresses(t *testing.T) {
	bubble.Run(t, func(t *testing.T) {
		c := newTestCluster()
		cache := c.caches["s1"]
		cache.GetDeclaredAddress = func(server uint32) string { return fmt.Sprint("s", server) }
		for _, server := range c.layout.Servers {
			server.Address = "obsolete"
		}
		c.isolatedNames.Store("obsolete", true)
		start := time.Now()
		if err := cache.FetchFromPeers(t.Context()); err != nil || time.Since(start) > 0 {
			t.Errorf("the fetch gave %v after %v, expected it not to wait for the obsolete addresses", err, time.Since(start))
		}
	})
}
