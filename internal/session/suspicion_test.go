package session

import (
	"context"
	"errors"
	"net"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/dalmoor-freight/qgraph/internal/transport"
	"github.com/dalmoor-freight/qgraph/internal/txn"
	"github.com/dalmoor-freight/qgraph/internal/wire"
)

func TestLateHomeServerIsLeftEarlyOnlyIfAnotherReportsIt(t *testing.T) {
	for name, test := range map[string]struct {
		homeDelay, maxDuration time.Duration
		isReported, isLeft     bool
	}{
		"failed":                 {homeDelay: time.Hour, isReported: true, isLeft: true, maxDuration: 100 * time.Millisecond},
		"lost packet":            {homeDelay: 200 * time.Millisecond, maxDuration: 200 * time.Millisecond},
		"silent for this client": {homeDelay: time.Hour, isLeft: true, maxDuration: 320 * time.Millisecond},
	} {
		t.Run(name, func(t *testing.T) {
			defer emptyCallPool()
			synctest.Test(t, func(t *testing.T) {
				var dialCount atomic.Uint32
				s, err := Connect(t.Context(), Config{Addresses: []string{"a:1", "b:1"}, Dial: func(context.Context) (*transport.Conn, *wire.Welcome, error) {
					server, delay, reported := dialCount.Add(1), time.Duration(0), []uint32(nil)
					if server == 1 {
						delay = test.homeDelay
					} else if test.isReported {
						reported = []uint32{1}
					}
					return startReadServer(t.Context(), delay, reported), &wire.Welcome{ClusterId: 1, ShardCount: 1, Server: server}, nil
				}})
				if err != nil {
					t.Fatal(err)
				}
				defer s.Close()
				home, start := s.GetAddress(), time.Now()
				err = s.Engine.Run(t.Context(), txn.Options{}, func(tx *txn.Tx) error { _, err := tx.GetMany("key"); return err })
				if duration, isLeft := time.Since(start), s.GetAddress() != home; err != nil || duration > test.maxDuration || isLeft != test.isLeft {
					t.Errorf("got %v after %v with isLeft %t, expected success within %v with isLeft %t", err, duration, isLeft, test.maxDuration, test.isLeft)
				}
			})
		})
	}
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
				for _, key := range request.Read.GetKeys() {
					response.Items = append(response.Items, &wire.Item{Key: key, Absent: true})
				}
				reply.Responses = append(reply.Responses, response)
			}
			_ = server.Send(reply) // an error ends the next Receive
		}
	}()
	return transport.NewConn(clientEnd, transport.Options{})
}

// The server answers pings, so it is not silent, and keeps the request for a leader that it cannot reach.
func TestCallOnADirectConnectionEndsWhenItsServerIsCutOff(t *testing.T) {
	defer emptyCallPool()
	synctest.Test(t, func(t *testing.T) {
		s, err := Connect(t.Context(), Config{Addresses: []string{"home:1"}, Dial: func(context.Context) (*transport.Conn, *wire.Welcome, error) {
			clientEnd, serverEnd := net.Pipe()
			go func() {
				server := transport.NewConn(serverEnd, transport.Options{})
				defer server.Close()
				for server.Receive(new(wire.RequestBatch)) == nil && server.Send(&wire.ResponseBatch{IsUnhealthyHome: true}) == nil {
				}
			}()
			return transport.NewConn(clientEnd, transport.Options{}), &wire.Welcome{ClusterId: 1, ShardCount: 1}, nil
		}})
		if err != nil {
			t.Fatal(err)
		}
		defer s.Close()
		ctx, cancel := context.WithTimeout(t.Context(), time.Second)
		defer cancel()
		request := &wire.Request{Read: &wire.ReadRequest{Keys: []string{"key"}}}
		if _, _, err := s.getDirectConnection(ctx, "direct:1", 1).call(ctx, request, nil); !errors.Is(err, txn.ErrConnectionLost) {
			t.Errorf("got %v, expected %v", err, txn.ErrConnectionLost)
		}
	})
}
