package connpool

import (
	"testing"

	"github.com/dalmoor-freight/qgraph/internal/base/wire"
)

// A stream closes asynchronously, so it can still report a handshake and frames after the pool has cancelled its dial.
func TestFrameOfACancelledDialIsIgnored(t *testing.T) {
	runWithSessionServer(t, func(t *testing.T, c *Connection) {
		p := c.pool
		p.mutex.Lock()
		cancelled := p.dialLocked("other:7400", dialTarget{})
		p.cancelSearchDialsLocked()
		p.mutex.Unlock()
		cancelled.HandleWelcome(&wire.Welcome{ClusterId: 1, ShardCount: 1, Server: 2}, 0)
		cancelled.HandleProgress()
		if err := cancelled.HandleBatch(wire.Encode(&wire.ResponseBatch{Addresses: []string{"new:7400"}})); err != nil {
			t.Fatal(err)
		}
		if address := p.GetAddress(); address != "old:7400" {
			t.Errorf("the session server is %q, expected old:7400", address)
		}
	})
}
