package session

import (
	"context"
	"errors"
	"fmt"
	"net"
	"runtime"
	"sync/atomic"
	"testing"
	"time"

	"github.com/dalmoor-freight/qgraph/internal/base/wire"
	"github.com/dalmoor-freight/qgraph/internal/client/txn"
	"github.com/dalmoor-freight/qgraph/internal/net/transport"
	"github.com/dalmoor-freight/qgraph/internal/testing/bubble"
)

func TestCallsFailFastWhileEveryServerIsSilent(t *testing.T) {
	defer emptyCallPool()
	bubble.Run(t, func(t *testing.T) {
		var isSilent atomic.Bool
		config := Config{Dial: func(ctx context.Context) (*transport.Conn, *wire.Welcome, error) {
			if isSilent.Load() {
				ctx, cancel := context.WithTimeout(ctx, transport.HandshakeTimeout)
				defer cancel()
				<-ctx.Done()
				return nil, nil, ctx.Err()
			}
			clientEnd, serverEnd := net.Pipe()
			go func() { // reads requests and answers none
				server := transport.NewConn(serverEnd, transport.Options{})
				defer server.Close()
				for server.Receive(new(wire.RequestBatch)) == nil {
				}
			}()
			return transport.NewConn(clientEnd, transport.Options{}), &wire.Welcome{ClusterId: 1, ShardCount: 1}, nil
		}}
		for index := range 120 {
			config.Addresses = append(config.Addresses, fmt.Sprintf("server%d:7400", index))
		}
		s, err := Connect(t.Context(), config)
		if err != nil {
			t.Fatal(err)
		}
		defer s.Close()

		isSilent.Store(true)
		for outageStart := time.Now(); time.Since(outageStart) < 3*time.Minute; time.Sleep(time.Second) {
			requireFastFailure(t, s)
		}

		isSilent.Store(false)
		time.Sleep(time.Second)
		if _, err := s.GetSessionServer(t.Context()); err != nil {
			t.Errorf("GetSessionServer after the servers returned: %v", err)
		}
	})
}

func TestShortLivedConnectionDoesNotRestartTheWait(t *testing.T) {
	defer emptyCallPool()
	bubble.Run(t, func(t *testing.T) {
		// The server dies at 3 s, and is up again only from 4.7 s to 5.1 s.
		origin := time.Now()
		s, err := Connect(t.Context(), Config{Addresses: []string{"server:7400"}, Dial: func(context.Context) (*transport.Conn, *wire.Welcome, error) {
			now, failureTime := time.Since(origin), 3*time.Second
			if now >= 4700*time.Millisecond {
				failureTime = 5100 * time.Millisecond
			}
			if now >= failureTime {
				return nil, nil, errors.New("connection refused")
			}
			clientEnd, serverEnd := net.Pipe()
			time.AfterFunc(failureTime-now, func() { serverEnd.Close() })
			return transport.NewConn(clientEnd, transport.Options{}), &wire.Welcome{ClusterId: 1, ShardCount: 1}, nil
		}})
		if err != nil {
			t.Fatal(err)
		}
		defer s.Close()
		time.Sleep(3*time.Second + time.Millisecond)
		requireFastFailure(t, s)
	})
}

// The servers are down from 3 s to 4.9 s. They then answer pings but have no leaders, and at 6.8 s they
// fall silent, as after a second power loss.
func TestWaitsForSuccessiveOutagesHaveOneLimit(t *testing.T) {
	defer emptyCallPool()
	bubble.Run(t, func(t *testing.T) {
		const firstOutage, restart, secondOutage = 3 * time.Second, 4900 * time.Millisecond, 6800 * time.Millisecond
		origin := time.Now()
		s, err := Connect(t.Context(), Config{Addresses: []string{"server:7400"}, Dial: func(context.Context) (*transport.Conn, *wire.Welcome, error) {
			now := time.Since(origin)
			if now >= firstOutage && now < restart || now >= secondOutage {
				return nil, nil, errors.New("no route to host")
			}
			clientEnd, serverEnd := net.Pipe()
			if now < firstOutage {
				time.AfterFunc(firstOutage-now, func() { serverEnd.Close() })
			}
			go func() {
				server := transport.NewConn(serverEnd, transport.Options{})
				defer server.Close()
				for batch := new(wire.RequestBatch); server.Receive(batch) == nil; batch = new(wire.RequestBatch) {
					if batch.Ping && time.Since(origin) < secondOutage {
						_ = server.Send(&wire.ResponseBatch{}) // an error ends the next Receive
					}
				}
			}()
			return transport.NewConn(clientEnd, transport.Options{}), &wire.Welcome{ClusterId: 1, ShardCount: 1}, nil
		}})
		if err != nil {
			t.Fatal(err)
		}
		defer s.Close()
		time.Sleep(firstOutage + time.Millisecond)
		requireFailureWithin(t, s, 4100*time.Millisecond)
	})
}

func requireFastFailure(t *testing.T, s *Session) {
	t.Helper()
	requireFailureWithin(t, s, 3*time.Second)
}

func requireFailureWithin(t *testing.T, s *Session, limit time.Duration) {
	t.Helper()
	start := time.Now()
	err := s.Engine.Run(t.Context(), txn.Options{}, func(tx *txn.Tx) error { _, err := tx.Get("key"); return err })
	if duration := time.Since(start); !errors.Is(err, txn.ErrUnavailable) || duration > limit {
		t.Fatalf("the transaction returned %v after %v, expected ErrUnavailable within %v", err, duration, limit)
	}
}

// emptyCallPool drops the pooled channels, which cannot be used outside their synctest bubble.
func emptyCallPool() {
	runtime.GC()
	runtime.GC()
}
