package session

import (
	"context"
	"errors"
	"fmt"
	"net"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/dalmoor-freight/qgraph/internal/transport"
	"github.com/dalmoor-freight/qgraph/internal/txn"
	"github.com/dalmoor-freight/qgraph/internal/wire"
)

func TestCallsFailFastWhileEveryServerIsSilent(t *testing.T) {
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
			start := time.Now()
			err := s.Engine.Run(t.Context(), txn.Options{}, func(tx *txn.Tx) error { _, err := tx.Get("key"); return err })
			if duration := time.Since(start); !errors.Is(err, txn.ErrUnavailable) || duration > 3*time.Second {
				t.Fatalf("View returned %v after %v, expected ErrUnavailable within 3s", err, duration)
			}
		}

		isSilent.Store(false)
		time.Sleep(time.Second)
		if _, err := s.GetHome(t.Context()); err != nil {
			t.Errorf("GetHome after the servers returned: %v", err)
		}
	})
}
