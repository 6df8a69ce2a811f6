package session

import (
	"context"
	"net"
	"sync/atomic"
	"testing"
	"time"

	"github.com/dalmoor-freight/qgraph/internal/base/wire"
	"github.com/dalmoor-freight/qgraph/internal/client/txn"
	"github.com/dalmoor-freight/qgraph/internal/net/transport"
	"github.com/dalmoor-freight/qgraph/internal/testing/bubble"
)

func TestLateSessionServerIsLeftEarlyOnlyIfAnotherReportsIt(t *testing.T) {
	for name, test := range map[string]struct {
		sessionServerDelay, maxDuration time.Duration
		isReported, isLeft              bool
	}{
		"failed":                 {sessionServerDelay: time.Hour, isReported: true, isLeft: true, maxDuration: 100 * time.Millisecond},
		"lost packet":            {sessionServerDelay: 200 * time.Millisecond, maxDuration: 200 * time.Millisecond},
		"silent for this client": {sessionServerDelay: time.Hour, isLeft: true, maxDuration: 320 * time.Millisecond},
	} {
		t.Run(name, func(t *testing.T) {
			defer emptyCallPool()
			bubble.Run(t, func(t *testing.T) {
				var dialCount atomic.Uint32
				s, err := Connect(t.Context(), Config{Addresses: []string{"a:1", "b:1"}, Dial: func(context.Context) (*transport.Conn, *wire.Welcome, error) {
					server, delay, reported := dialCount.Add(1), time.Duration(0), []uint32(nil)
					if server == 1 {
						delay = test.sessionServerDelay
					} else if test.isReported {
						reported = []uint32{1}
					}
					return startReadServer(t.Context(), delay, reported), &wire.Welcome{ClusterId: 1, ShardCount: 1, Server: server}, nil
				}})
				if err != nil {
					t.Fatal(err)
				}
				defer s.Close()
				sessionServer, start := s.GetAddress(), time.Now()
				err = s.Engine.Run(t.Context(), txn.Options{}, func(tx *txn.Tx) error { _, err := tx.GetMany("key"); return err })
				if duration, isLeft := time.Since(start), s.GetAddress() != sessionServer; err != nil || duration > test.maxDuration || isLeft != test.isLeft {
					t.Errorf("got %v after %v with isLeft %t, expected success within %v with isLeft %t", err, duration, isLeft, test.maxDuration, test.isLeft)
				}
			})
		})
	}
}

// The load balancer's first three connections lead to two paused servers.
func TestClientBehindOneAddressLeavesAPausedServer(t *testing.T) {
	defer emptyCallPool()
	bubble.Run(t, func(t *testing.T) {
		var dialCount atomic.Uint32
		dial := func(ctx context.Context) (*transport.Conn, *wire.Welcome, error) {
			welcome := &wire.Welcome{ClusterId: 1, ShardCount: 1, Server: dialCount.Add(1)}
			switch welcome.Server {
			case 1:
				return startReadServer(t.Context(), time.Hour, nil), welcome, nil
			case 2, 3:
				<-ctx.Done()
				return nil, nil, ctx.Err()
			}
			return startReadServer(t.Context(), 0, []uint32{1, 2}), welcome, nil
		}
		s, err := Connect(t.Context(), Config{Addresses: []string{"192.0.2.1:1"}, DisableDiscovery: true, Dial: dial})
		if err != nil {
			t.Fatal(err)
		}
		defer s.Close()
		start := time.Now()
		err = s.Engine.Run(t.Context(), txn.Options{}, func(tx *txn.Tx) error { _, err := tx.GetMany("key"); return err })
		if duration := time.Since(start); err != nil || duration > 200*time.Millisecond {
			t.Errorf("got %v after %v, expected success within 200ms", err, duration)
		}
	})
}

// startReadServer starts a server without objects, which delays its first reply.
func startReadServer(ctx context.Context, delay time.Duration, unresponsiveServers []uint32) *transport.Conn {
	clientEnd, serverEnd := net.Pipe()
	go func() {
		server := transport.NewConn(serverEnd, transport.Options{})
		defer server.Close()
		for batch := new(wire.RequestBatch); server.Receive(batch) == nil; batch, delay = new(wire.RequestBatch), 0 {
			select {
			case <-time.After(delay):
			case <-ctx.Done():
				return
			}
			reply := &wire.ResponseBatch{UnresponsiveServers: unresponsiveServers}
			for _, request := range batch.Requests {
				response := &wire.Response{Id: request.Id}
				for _, key := range request.GetRead().GetKeys() {
					response.Items = append(response.Items, &wire.Item{Key: key, Absent: true})
				}
				reply.Responses = append(reply.Responses, response)
			}
			_ = server.Send(reply) // an error ends the next Receive
		}
	}()
	return transport.NewConn(clientEnd, transport.Options{})
}
