package revocation

import (
	"context"
	"fmt"
	"slices"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/dalmoor-freight/qgraph/internal/base/wire"
	"github.com/dalmoor-freight/qgraph/internal/net/transport"
	"github.com/dalmoor-freight/qgraph/internal/testing/bubble"
)

type testCluster struct {
	replicators   map[string]*Replicator // by name, which is also the address
	isolatedNames sync.Map
}

func newTestCluster() *testCluster {
	c, layout := &testCluster{replicators: map[string]*Replicator{}}, &wire.Layout{ClusterId: 1, ClusterVersion: wire.Version2}
	for id := range uint32(5) {
		name := fmt.Sprint("s", id+1)
		layout.Servers = append(layout.Servers, &wire.ServerInfo{Id: id + 1, Name: name, Address: name})
		c.replicators[name] = &Replicator{
			List: NewList(func([]byte) error { return nil }), ServerName: name,
			GetLayout: func() *wire.Layout { return layout }, ListFileNames: func() []string { return nil },
			CallAdmin: func(ctx context.Context, target string, request *wire.AdminRequest) (*wire.AdminResponse, error) {
				if c.isIsolated(name) || c.isIsolated(target) {
					<-ctx.Done()
					return nil, ctx.Err()
				}
				return c.deliverRequest(target, request)
			},
		}
	}
	return c
}

func (c *testCluster) isIsolated(name string) bool {
	_, found := c.isolatedNames.Load(name)
	return found
}

// deliverRequest answers like an older release if target has no replicator.
func (c *testCluster) deliverRequest(target string, request *wire.AdminRequest) (*wire.AdminResponse, error) {
	response, failure := &wire.AdminResponse{ServerName: target}, wire.NewFailure(wire.Code_CODE_INVALID, "no operation")
	if replicator := c.replicators[target]; replicator != nil {
		response.Revocations, failure = replicator.HandleExchange(request.ExchangeRevocations)
	}
	if failure != nil {
		return nil, &transport.RefusedError{Address: target, Failure: failure}
	}
	return response, nil
}

func TestLastConfirmedChangeWinsThroughServerThatMissedEarlierOnes(t *testing.T) {
	bubble.Run(t, func(t *testing.T) {
		c := newTestCluster()
		for _, step := range []struct {
			server, isolatedServer string
			isRevoked              bool
		}{{"s1", "s5", true}, {"s2", "s5", false}, {"s5", "s1", true}} {
			c.isolatedNames.Store(step.isolatedServer, true)
			change := &wire.RevocationChange{Name: "alice", IsRevoked: step.isRevoked}
			unconfirmed, failure := c.replicators[step.server].HandleChange(t.Context(), change)
			if failure != nil || len(unconfirmed) != 1 || !strings.HasPrefix(unconfirmed[0], step.isolatedServer) {
				t.Fatalf("%+v: got %q and %v, expected only the isolated server to be unconfirmed", step, unconfirmed, failure)
			}
			c.isolatedNames.Clear()
		}
		go c.replicators["s1"].Run(t.Context())
		time.Sleep(2 * gossipInterval)
		for name, replicator := range c.replicators {
			if !replicator.List.IsRevoked("alice") {
				t.Errorf("%s accepts the revoked name", name)
			}
		}
	})
}

func TestChangeFailsIfServerOfOlderReleaseIgnoresIt(t *testing.T) {
	c := newTestCluster()
	delete(c.replicators, "s5")
	_, failure := c.replicators["s1"].HandleChange(t.Context(), &wire.RevocationChange{Name: "alice", IsRevoked: true})
	if !strings.Contains(failure.GetMessage(), "s5") || !c.replicators["s2"].List.IsRevoked("alice") {
		t.Errorf("failure is %v, expected one that names s5, and the revocation on the other servers", failure)
	}
}

func TestListOfAnotherClusterIsRefused(t *testing.T) {
	replicator := newTestCluster().replicators["s1"]
	_, failure := replicator.HandleExchange(&wire.Revocations{ClusterId: 2, Generations: map[string]uint64{"alice": 1}})
	if failure == nil || replicator.List.IsRevoked("alice") {
		t.Error("the server merged another cluster's list")
	}
}

func TestDamagedListNeverLoadsWithoutItsRevocation(t *testing.T) {
	var saved []byte
	list := NewList(func(encoded []byte) error { saved = encoded; return nil })
	if err := list.setRevoked(true, "alice"); err != nil || len(saved) == 0 {
		t.Fatalf("saved %d bytes, with error %v", len(saved), err)
	}
	for bitIndex := range 8 * len(saved) {
		flipped := slices.Clone(saved)
		flipped[bitIndex/8] ^= 1 << (bitIndex % 8)
		for _, damaged := range [][]byte{flipped, saved[:bitIndex/8]} {
			if list.Load(damaged) == nil && !list.IsRevoked("alice") {
				t.Fatalf("%x loaded without the revocation", damaged)
			}
		}
	}
}
