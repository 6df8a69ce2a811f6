package connpool

import (
	"errors"
	"testing"

	"github.com/dalmoor-freight/qgraph/internal/base/wire"
	"github.com/dalmoor-freight/qgraph/internal/client/txn"
)

// The server answers pings, so it is not silent, and keeps the request for a leader that it cannot reach.
func TestCallOnADirectConnectionEndsWhenItsServerIsCutOff(t *testing.T) {
	runWithConnection(t, func(t *testing.T, c *Connection) {
		started, err := c.startCall(newRead(), nil)
		if err := errors.Join(err, c.HandleBatch(wire.Encode(&wire.ResponseBatch{IsUnhealthySessionServer: true}))); err != nil {
			t.Fatal(err)
		}
		if len(started.done) == 0 {
			t.Fatal("the call is still pending")
		}
		if _, err := started.wait(t.Context()); !errors.Is(err, txn.ErrConnectionLost) {
			t.Errorf("got %v, expected %v", err, txn.ErrConnectionLost)
		}
	})
}

func TestCloseSendsTheAcknowledgementsOfADirectConnection(t *testing.T) {
	runWithConnection(t, func(t *testing.T, c *Connection) {
		c.pool.directCommits.addConnection(7, c, 0)
		c.pool.PostAcknowledgement(&wire.Acknowledge{AttemptNonce: 7})
		c.pool.Close()
		if len(c.stream.(stubStream)) != 1 || len(receiveBatch(t, c).Acknowledgements) != 1 {
			t.Error("Close returned before it had sent the acknowledgement")
		}
	})
}
