package server

import (
	"net"
	"slices"
	"testing"

	"github.com/dalmoor-freight/qgraph/internal/base/wire"
)

// The controller and the expiry collector write through these addresses.
func TestOwnAddressesOmitAReplacedAddress(t *testing.T) {
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	if err != nil {
		t.Fatal(err)
	}
	defer listener.Close()
	s := &Server{listener: listener, config: Config{AdvertisedAddress: "new:7400"}, directory: &dataDirectory{}}
	s.directory.identity.Store(&identity{server: 1, layout: &wire.Layout{Servers: []*wire.ServerInfo{{Id: 1, Address: "old:7400"}}}})
	if addresses := s.listOwnAddresses(); !slices.Equal(addresses, []string{"new:7400"}) {
		t.Errorf("listOwnAddresses() = %q, expected only the advertised address", addresses)
	}
}

// A peer with an empty data directory dials this address, and would otherwise reach its own host.
func TestPeerAddressOfAWildcardListenerIsThatOfTheLayout(t *testing.T) {
	s := &Server{listener: wildcardListener{}, directory: &dataDirectory{}}
	layout := &wire.Layout{Servers: []*wire.ServerInfo{{Id: 1, Address: "s1.example.com:7400"}}}
	s.directory.identity.Store(&identity{server: 1, layout: layout})
	if address := s.getPeerAddress(); address != "s1.example.com:7400" {
		t.Errorf("getPeerAddress() = %q, expected the address in the layout", address)
	}
}

type wildcardListener struct{ net.Listener }

func (wildcardListener) Addr() net.Addr { return &net.TCPAddr{IP: net.IPv6unspecified, Port: 7400} }
