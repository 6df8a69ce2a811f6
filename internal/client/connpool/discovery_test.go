package connpool

import (
	"io"
	"slices"
	"testing"
	"time"

	"github.com/dalmoor-freight/qgraph/internal/base/wire"
	"github.com/dalmoor-freight/qgraph/internal/testing/bubble"
)

// runWithSessionServer calls test in a bubble, with an open session server connection to "old:7400".
func runWithSessionServer(t *testing.T, test func(t *testing.T, c *Connection)) {
	defer emptyCallPool()
	bubble.Run(t, func(t *testing.T) {
		p := New(Config{Addresses: []string{"old:7400"}}, stubEnvironment{})
		defer p.Close()
		p.mutex.Lock()
		p.startSearchLocked(nil)
		c := p.connections[0]
		p.mutex.Unlock()
		c.HandleWelcome(&wire.Welcome{ClusterId: 1, ShardCount: 1, Server: 1, Addresses: []string{"old:7400"}}, 0)
		test(t, c)
	})
}

func listConnectedAddresses(p *Pool) (addresses []string) {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	for _, c := range p.connections {
		addresses = append(addresses, c.address)
	}
	return addresses
}

func TestIdleClientReconnectsToAnAnnouncedServer(t *testing.T) {
	runWithSessionServer(t, func(t *testing.T, c *Connection) {
		if err := c.HandleBatch(wire.Encode(&wire.ResponseBatch{Addresses: []string{"new:7400"}})); err != nil {
			t.Fatal(err)
		}
		c.HandleClose(io.EOF)
		time.Sleep(rediscoveryInterval + time.Second)
		if addresses := listConnectedAddresses(c.pool); !slices.Contains(addresses, "new:7400") {
			t.Errorf("the client has dialed %v, expected new:7400", addresses)
		}
	})
}
