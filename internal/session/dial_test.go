package session

import (
	"context"
	"errors"
	"fmt"
	"net"
	"runtime"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/dalmoor-freight/qgraph/internal/transport"
	"github.com/dalmoor-freight/qgraph/internal/txn"
	"github.com/dalmoor-freight/qgraph/internal/wire"
)

func TestCallsFailFastWhileEveryServerIsSilent(t *testing.T) {
	defer emptyCallPool()
	synctest.Test(t, func(t *testing.T) {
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
		if _, err := s.GetHome(t.Context()); err != nil {
			t.Errorf("GetHome after the servers returned: %v", err)
		}
	})
}

func TestShortLivedConnectionDoesNotRestartTheWait(t *testing.T) {
	defer emptyCallPool()
	synctest.Test(t, func(t *testing.T) {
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

func requireFastFailure(t *testing.T, s *Session) {
	t.Helper()
	start := time.Now()
	err := s.Engine.Run(t.Context(), txn.Options{}, func(tx *txn.Tx) error { _, err := tx.Get("key"); return err })
	if duration := time.Since(start); !errors.Is(err, txn.ErrUnavailable) || duration > 3*time.Second {
		t.Fatalf("the transaction returned %v after %v, expected ErrUnavailable within 3s", err, duration)
	}
}

// emptyCallPool drops the pooled channels, which cannot be used outside their synctest bubble.
func emptyCallPool() {
	runtime.GC()
	runtime.GC()
}
