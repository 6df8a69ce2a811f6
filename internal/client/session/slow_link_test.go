package session

import (
	"context"
	"errors"
	"net"
	"strings"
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

// pausingConn stops for 40 ms after each 1,000 bytes, as a starved server does within a batch.
type pausingConn struct{ net.Conn }

func (c pausingConn) Read(buffer []byte) (int, error) {
	count, err := c.Conn.Read(buffer[:min(len(buffer), 1000)])
	if count == 1000 {
		time.Sleep(40 * time.Millisecond)
	}
	return count, err
}

// refuseReadsLate answers pings at once, and each read after 1 s with a refusal of 3 kB.
func refuseReadsLate(conn *transport.Conn) {
	defer conn.Close()
	refusal := &wire.Failure{Code: wire.Code_CODE_RETRY, LacksLeader: true, Message: strings.Repeat("x", 3000)}
	for batch := new(wire.RequestBatch); conn.Receive(batch) == nil; batch = new(wire.RequestBatch) {
		for _, request := range batch.Requests {
			if request.GetRead() != nil {
				time.AfterFunc(time.Second, func() {
					_ = conn.Send(&wire.ResponseBatch{Responses: []*wire.Response{{Id: request.Id, Failure: refusal}}})
				})
			}
		}
		_ = conn.Send(new(wire.ResponseBatch)) // an error ends the next Receive
	}
}

func TestShortDownloadDoesNotExcuseTheWaitBeforeIt(t *testing.T) {
	defer emptyCallPool()
	bubble.Run(t, func(t *testing.T) {
		dial := func(context.Context) (*transport.Conn, *wire.Welcome, error) {
			clientEnd, serverEnd := net.Pipe()
			go refuseReadsLate(transport.NewConn(serverEnd, transport.Options{}))
			return transport.NewConn(pausingConn{clientEnd}, transport.Options{}), &wire.Welcome{ClusterId: 1, ShardCount: 1, Server: 1}, nil
		}
		s, err := Connect(t.Context(), Config{Addresses: []string{"a:1"}, Dial: dial})
		if err != nil {
			t.Fatal(err)
		}
		defer time.Sleep(2 * time.Second) // until the last refusal has been sent
		defer s.Close()
		const timeout = 6 * time.Second
		ctx, cancel := context.WithTimeout(t.Context(), timeout)
		defer cancel()
		if err = s.Engine.Run(ctx, txn.Options{}, func(tx *txn.Tx) error { _, err := tx.Get("key"); return err }); !errors.Is(err, txn.ErrUnavailable) {
			t.Errorf("got %v, expected %v within %v", err, txn.ErrUnavailable, timeout)
		}
	})
}
