package legacyrights

import (
	"context"
	"fmt"
	"maps"
	"net"
	"slices"
	"testing"

	"github.com/dalmoor-freight/qgraph/internal/base/wire"
	"github.com/dalmoor-freight/qgraph/internal/server/metadatacache"
)

// testServer is Rights with its file and its CA file.
type testServer struct {
	*Rights
	saved           []byte
	fileRevocations []string
}

// newTestCluster returns three servers by name. One that is deleted from the result is down.
func newTestCluster() map[string]*testServer {
	servers, layout := map[string]*testServer{}, &wire.Layout{ClusterId: 1, ClusterVersion: wire.Version2}
	callAdmin := func(_ context.Context, target string, request *wire.AdminRequest) (*wire.AdminResponse, error) {
		if servers[target] == nil {
			return nil, net.ErrClosed
		}
		list, _ := servers[target].HandleExchange(request.ExchangeRevocations)
		return &wire.AdminResponse{ServerName: target, Revocations: list}, nil
	}
	for id := range uint32(3) {
		name, server := fmt.Sprint("s", id+1), new(testServer)
		layout.Servers = append(layout.Servers, &wire.ServerInfo{Id: id + 1, Name: name, Address: name})
		server.Rights = New(Config{
			Peers: metadatacache.Peers{
				ServerName: name, GetLayout: func() *wire.Layout { return layout }, CallAdmin: callAdmin,
				GetDeclaredAddress: func(uint32) string { return "" },
			},
			ListFileRevocations: func() []string { return server.fileRevocations },
			Save:                func(encoded []byte) error { server.saved = encoded; return nil },
		})
		servers[name] = server
	}
	return servers
}

// receive delivers the exchange of a server that has not been upgraded.
func (s *testServer) receive(t *testing.T, generations, reservations map[string]uint64) *wire.Revocations {
	response, failure := s.HandleExchange(&wire.Revocations{ClusterId: 1, Generations: generations, Reservations: reservations})
	if failure != nil {
		t.Fatal(failure)
	}
	return response
}

func TestCollectionMergesTheListsOfAllServers(t *testing.T) {
	servers := newTestCluster()
	servers["s1"].receive(t, map[string]uint64{"alice": 1, "bob": 2}, nil)
	servers["s2"].receive(t, map[string]uint64{"alice": 2, "bob": 3, "dave": 2}, nil)
	servers["s3"].receive(t, map[string]uint64{"carol": 1}, nil)
	servers["s3"].fileRevocations = []string{"erin"}
	revoked, err := servers["s1"].CollectRevocations(t.Context(), nil)
	if names := slices.Sorted(maps.Keys(revoked)); err != nil || !slices.Equal(names, []string{"bob", "carol", "erin"}) {
		t.Errorf("got %q and %v, expected bob, carol and erin", names, err)
	}
	delete(servers, "s3")
	if _, err := servers["s1"].CollectRevocations(t.Context(), nil); err == nil {
		t.Error("the collection succeeded while a server was down")
	}
}

func TestListOfAnotherClusterIsRefused(t *testing.T) {
	server := newTestCluster()["s1"]
	_, failure := server.HandleExchange(&wire.Revocations{ClusterId: 2, Generations: map[string]uint64{"alice": 1}})
	if failure == nil || server.IsRevoked("alice") {
		t.Errorf("got %v, expected a refusal without effect", failure)
	}
}

func TestReservationSurvivesRestart(t *testing.T) {
	servers := newTestCluster()
	servers["s1"].receive(t, nil, map[string]uint64{"alice": 4})
	if err := servers["s2"].Load(servers["s1"].saved); err != nil {
		t.Fatal(err)
	}
	if list := servers["s2"].receive(t, nil, nil); list.Reservations["alice"] != 4 {
		t.Errorf("the list is %v, expected the reservation 4", list)
	}
}

func TestDamagedListNeverLoadsWithoutItsRevocation(t *testing.T) {
	server := newTestCluster()["s1"]
	server.receive(t, map[string]uint64{"alice": 1}, nil)
	for index := range 8 * len(server.saved) {
		flipped := slices.Clone(server.saved)
		flipped[index/8] ^= 1 << (index % 8)
		for _, damaged := range [][]byte{flipped, server.saved[:index/8]} {
			if loaded := New(Config{}); loaded.Load(damaged) == nil && !loaded.IsRevoked("alice") {
				t.Errorf("%x loads without the revocation", damaged)
			}
		}
	}
}
