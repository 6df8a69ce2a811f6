package session

import (
	"context"
	"fmt"
	"sync/atomic"

	"github.com/dalmoor-freight/qgraph/internal/base/wire"
	"github.com/dalmoor-freight/qgraph/internal/client/connpool"
	"github.com/dalmoor-freight/qgraph/internal/net/transport"
)

const (
	// maxQueueBytes is generous, because the callers hold the queued requests in memory anyway.
	maxQueueBytes = 1 << 30
	// maxDirectConnections bounds the direct connections of all clients in a process.
	maxDirectConnections = 16384
)

var (
	directConnectionCount atomic.Int64
	directConnectionLimit = getDirectConnectionLimit()
)

// stream implements connpool.Stream.
type stream struct {
	handshake transport.Handshake // set before Connection.HandleWelcome
	cancel    context.CancelFunc
}

func (s *stream) Send(batch *transport.Frame) {
	_ = s.handshake.Conn.SendFrame(batch) // an error closes the connection, which runStream reports
}

func (s *stream) Close() { s.cancel() }

func (s *stream) FlushAndClose() { s.handshake.Conn.FlushAndClose() }

// runStream dials the server of c, and passes its frames to c until the connection fails or ctx ends.
func (s *Session) runStream(ctx context.Context, opened *stream, c *connpool.Connection) error {
	if c.IsDirect() {
		defer directConnectionCount.Add(-1)
		if directConnectionCount.Add(1) > directConnectionLimit {
			return fmt.Errorf("this process has %d direct connections", directConnectionLimit)
		}
	}
	handshake, err := s.dialAddress(ctx, c.GetAddress(), c.CheckWelcome)
	if err != nil {
		return err
	}
	conn := handshake.Conn
	defer conn.Close()
	defer context.AfterFunc(ctx, conn.Close)()
	opened.handshake = handshake
	if c.IsDirect() {
		opened.handshake.Welcome = nil // it lists every server
	}
	conn.SetProgressHandler(c.HandleProgress)
	c.HandleWelcome(handshake.Welcome, handshake.Duration)
	s.startTokenRenewal(ctx, c, handshake.Welcome.CredentialLifetimeMs)
	for {
		payload, err := conn.ReceivePayload()
		if err == nil {
			err = c.HandleBatch(payload)
		}
		if err != nil {
			return err
		}
	}
}

func (s *Session) newDialer(ctx context.Context) (transport.Dialer, error) {
	config := s.config.TLS
	if s.config.ReloadTLS != nil {
		if reloaded, err := s.config.ReloadTLS(); err == nil { // a file may be half written, or have been a pipe
			config = reloaded
		}
	}
	token, err := s.getToken(ctx)
	return transport.Dialer{
		Token: token, IsMaintenance: s.config.IsMaintenance,
		Options: transport.Options{TLS: config, MaxQueueBytes: maxQueueBytes, OnDial: s.config.OnDial},
	}, err
}

// dialAddress returns a connection to a server that checkWelcome accepts.
func (s *Session) dialAddress(
	ctx context.Context, address string, checkWelcome func(*wire.Welcome) error,
) (transport.Handshake, error) {
	if s.config.Dial == nil {
		dialer, err := s.newDialer(ctx)
		if err != nil {
			return transport.Handshake{}, err
		}
		dialer.CheckWelcome = checkWelcome
		return dialer.Dial(ctx, address)
	}
	conn, welcome, err := s.config.Dial(ctx)
	if err != nil {
		return transport.Handshake{}, err
	}
	if err := checkWelcome(welcome); err != nil {
		conn.Close()
		return transport.Handshake{}, err
	}
	return transport.Handshake{Conn: conn, Welcome: welcome, Address: address}, nil
}
