package session

import (
	"context"
	"errors"
	"net"
	"testing"
	"time"

	"github.com/dalmoor-freight/qgraph/internal/base/wire"
	"github.com/dalmoor-freight/qgraph/internal/client/txn"
	"github.com/dalmoor-freight/qgraph/internal/net/transport"
	"github.com/dalmoor-freight/qgraph/internal/testing/bubble"
)

// serveDelayedAdminResponses answers each admin request after delay, until conn ends.
func serveDelayedAdminResponses(conn *transport.Conn, delay time.Duration) {
	defer conn.Close()
	for batch := new(wire.RequestBatch); conn.Receive(batch) == nil; batch = new(wire.RequestBatch) {
		reply := new(wire.ResponseBatch)
		for _, request := range batch.Requests {
			if request.GetAdmin() != nil {
				time.Sleep(delay)
			}
			reply.Responses = append(reply.Responses, &wire.Response{Id: request.Id})
		}
		_ = conn.Send(reply) // an error ends the next Receive
	}
}

func TestOnlyRequestsWithAModuleOutlastTheAdminTimeout(t *testing.T) {
	const delay = 2 * adminTimeout
	defer emptyCallPool()
	bubble.Run(t, func(t *testing.T) {
		dial := func(context.Context) (*transport.Conn, *wire.Welcome, error) {
			clientEnd, serverEnd := net.Pipe()
			go serveDelayedAdminResponses(transport.NewConn(serverEnd, transport.Options{}), delay)
			return transport.NewConn(clientEnd, transport.Options{}), &wire.Welcome{ClusterId: 1, ShardCount: 1, Server: 1}, nil
		}
		s, err := Connect(t.Context(), Config{Addresses: []string{"a:1"}, Dial: dial})
		if err != nil {
			t.Fatal(err)
		}
		defer time.Sleep(delay) // until the servers have ended
		defer s.Close()
		for _, test := range []struct {
			request  *wire.FunctionRequest
			expected error
		}{
			{&wire.FunctionRequest{Operation: &wire.FunctionRequest_FindModule{FindModule: "digest"}}, nil},
			{&wire.FunctionRequest{Operation: &wire.FunctionRequest_Deploy{Deploy: &wire.FunctionDeployment{}}}, nil},
			{&wire.FunctionRequest{Operation: &wire.FunctionRequest_List{List: true}}, txn.ErrUnavailable},
		} {
			if _, err := s.CallAdmin(t.Context(), &wire.AdminRequest{Functions: test.request}); !errors.Is(err, test.expected) {
				t.Errorf("%v: got %v, expected %v", test.request, err, test.expected)
			}
		}
	})
}

func TestModuleTransferEndsSoonAfterItsServerPauses(t *testing.T) {
	defer emptyCallPool()
	bubble.Run(t, func(t *testing.T) {
		startedAt := time.Now()
		dial := func(ctx context.Context) (*transport.Conn, *wire.Welcome, error) {
			if time.Since(startedAt) > time.Second {
				<-ctx.Done()
				return nil, nil, ctx.Err()
			}
			clientEnd, serverEnd := net.Pipe()
			go serveDelayedAdminResponses(transport.NewConn(serverEnd, transport.Options{}), 2*moduleTimeout)
			return transport.NewConn(clientEnd, transport.Options{}), &wire.Welcome{ClusterId: 1, ShardCount: 1, Server: 1}, nil
		}
		s, err := Connect(t.Context(), Config{Addresses: []string{"a:1"}, Dial: dial})
		if err != nil {
			t.Fatal(err)
		}
		defer time.Sleep(2 * moduleTimeout) // until the servers have ended
		defer s.Close()
		request := &wire.FunctionRequest{Operation: &wire.FunctionRequest_FindModule{FindModule: "digest"}}
		_, err = s.CallAdmin(t.Context(), &wire.AdminRequest{Functions: request})
		if elapsed := time.Since(startedAt); !errors.Is(err, txn.ErrUnavailable) || elapsed > 2*adminTimeout {
			t.Errorf("got %v after %v, expected ErrUnavailable within %v", err, elapsed, 2*adminTimeout)
		}
	})
}
