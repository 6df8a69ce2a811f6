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

// throttledConn receives 100 kB/s.
type throttledConn struct{ net.Conn }

func (c throttledConn) Read(buffer []byte) (int, error) {
	count, err := c.Conn.Read(buffer[:min(len(buffer), 1000)])
	time.Sleep(time.Duration(count) * 10 * time.Microsecond)
	return count, err
}

// serveLargeObjects answers every read with value, until conn ends.
func serveLargeObjects(conn *transport.Conn, value []byte) {
	defer conn.Close()
	for batch := new(wire.RequestBatch); conn.Receive(batch) == nil; batch = new(wire.RequestBatch) {
		reply := new(wire.ResponseBatch)
		for _, request := range batch.Requests {
			response := &wire.Response{Id: request.Id}
			for _, key := range request.GetRead().GetKeys() {
				response.Items = append(response.Items, &wire.Item{Key: key, Version: 1, Content: wire.Encode(&wire.Content{Value: value})})
			}
			reply.Responses = append(reply.Responses, response)
		}
		_ = conn.Send(reply) // an error ends the next Receive
	}
}

// readOverSlowLink reads an object for 10 s. Unless failureDelay is 0, the first connection breaks after it.
func readOverSlowLink(t *testing.T, failureDelay time.Duration, expectedDialCount uint32) {
	defer emptyCallPool()
	bubble.Run(t, func(t *testing.T) {
		var dialCount atomic.Uint32
		dial := func(context.Context) (*transport.Conn, *wire.Welcome, error) {
			clientEnd, serverEnd := net.Pipe()
			go serveLargeObjects(transport.NewConn(serverEnd, transport.Options{}), make([]byte, 1_000_000))
			welcome := &wire.Welcome{ClusterId: 1, ShardCount: 1, Server: dialCount.Add(1)}
			if welcome.Server == 1 && failureDelay > 0 {
				time.AfterFunc(failureDelay, func() { _ = serverEnd.Close() })
			}
			return transport.NewConn(throttledConn{clientEnd}, transport.Options{}), welcome, nil
		}
		s, err := Connect(t.Context(), Config{Addresses: []string{"a:1", "b:1"}, Dial: dial})
		if err != nil {
			t.Fatal(err)
		}
		defer time.Sleep(time.Second) // until the throttled readers have ended
		defer s.Close()
		err = s.Engine.Run(t.Context(), txn.Options{}, func(tx *txn.Tx) error { _, err := tx.Get("key"); return err })
		if err != nil || dialCount.Load() != expectedDialCount {
			t.Errorf("got %v after %d dials, expected success after %d", err, dialCount.Load(), expectedDialCount)
		}
	})
}

func TestResponseThatArrivesSlowlyIsNoSilence(t *testing.T) { readOverSlowLink(t, 0, 1) }

func TestSlowResponseAroundAFailoverIsNoOutage(t *testing.T) {
	readOverSlowLink(t, time.Millisecond, 2)
	readOverSlowLink(t, 8*time.Second, 2)
}
