package session

import (
	"context"
	"net"
	"sync/atomic"
	"testing"
	"time"

	"github.com/dalmoor-freight/qgraph/internal/base/wire"
	"github.com/dalmoor-freight/qgraph/internal/net/transport"
	"github.com/dalmoor-freight/qgraph/internal/testing/bubble"
)

// serveUntilTokenExpires closes conn once it has received no token for lifetime.
func serveUntilTokenExpires(conn *transport.Conn, lifetime time.Duration) {
	expiry := time.AfterFunc(lifetime, conn.Close)
	defer expiry.Stop()
	defer conn.Close()
	for batch := new(wire.RequestBatch); conn.Receive(batch) == nil; batch = new(wire.RequestBatch) {
		reply := new(wire.ResponseBatch)
		for _, request := range batch.Requests {
			response := &wire.Response{Id: request.Id}
			if request.GetRenewToken() != "" {
				expiry.Reset(lifetime)
				response.CredentialLifetimeMs = uint64(lifetime.Milliseconds())
			}
			reply.Responses = append(reply.Responses, response)
		}
		_ = conn.Send(reply) // an error ends the next Receive
	}
}

func TestTokenSourceKeepsTheConnection(t *testing.T) {
	const lifetime = 6 * time.Second
	defer emptyCallPool()
	bubble.Run(t, func(t *testing.T) {
		var dialCount atomic.Int32
		s, err := Connect(t.Context(), Config{
			Addresses:   []string{"server:7400"},
			TokenSource: func(context.Context) (string, error) { return "token", nil },
			Dial: func(context.Context) (*transport.Conn, *wire.Welcome, error) {
				dialCount.Add(1)
				clientEnd, serverEnd := net.Pipe()
				go serveUntilTokenExpires(transport.NewConn(serverEnd, transport.Options{}), lifetime)
				welcome := &wire.Welcome{ClusterId: 1, ShardCount: 1, CredentialLifetimeMs: uint64(lifetime.Milliseconds())}
				return transport.NewConn(clientEnd, transport.Options{}), welcome, nil
			},
		})
		if err != nil {
			t.Fatal(err)
		}
		defer s.Close()
		time.Sleep(10 * lifetime)
		if _, err := s.GetSessionServer(t.Context()); err != nil || dialCount.Load() != 1 {
			t.Errorf("after ten lifetimes of a token, got %v and %d connections, expected one connection", err, dialCount.Load())
		}
	})
}
