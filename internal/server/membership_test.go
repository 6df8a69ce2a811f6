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
