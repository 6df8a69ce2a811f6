package server

import (
	"context"
	"errors"
	"fmt"
	"net"
	"time"

	"github.com/dalmoor-freight/qgraph/internal/auth"
	"github.com/dalmoor-freight/qgraph/internal/transport"
	"github.com/dalmoor-freight/qgraph/internal/wire"
)

const (
	// maxHandshakeCount bounds the connections that have not sent a Hello. Past it the oldest is closed,
	// so silent connections cannot lock others out.
	maxHandshakeCount = 4096
	acceptRetryDelay  = 50 * time.Millisecond
	// maxClientQueueBytes is how much output may wait for a client before it is disconnected.
	maxClientQueueBytes = 32 << 20
	// minFrameBudgetBytes lets the largest frame pass, however little memory the server has.
	minFrameBudgetBytes = 128 << 20
)

func (s *Server) getPeerOptions() transport.Options {
	return transport.Options{TLS: s.config.Authenticator.GetDialerTLS(), Counters: &s.metrics.traffic, Injector: s.injector}
}

func (s *Server) acceptConnections(ctx context.Context) {
	options := transport.Options{
		TLS: s.config.Authenticator.GetListenerTLS(), MaxQueueBytes: maxClientQueueBytes, FrameTimeout: s.config.FrameTimeout,
		Counters: &s.metrics.traffic, Injector: s.injector,
	}
	var cancelHandshakes [maxHandshakeCount]context.CancelFunc
	for index := 0; ; index = (index + 1) % maxHandshakeCount {
		socket, err := s.listener.Accept()
		if errors.Is(err, net.ErrClosed) {
			return
		}
		if err != nil {
			s.logger.Warn("cannot accept a connection", "error", err)
			time.Sleep(acceptRetryDelay)
			continue
		}
		if cancelOldest := cancelHandshakes[index]; cancelOldest != nil {
			cancelOldest()
		}
		handshakeCtx, cancel := context.WithCancel(ctx)
		cancelHandshakes[index] = cancel
		s.tasks.Go(func() {
			conn, hello, err := transport.Accept(handshakeCtx, socket, options)
			if cancel(); err != nil {
				s.logger.Debug("handshake failed", "error", err)
			} else if failure := s.serveConnection(ctx, conn, hello); failure != nil {
				conn.Refuse(failure)
			}
		})
	}
}

// serveConnection answers hello and takes over conn, unless it returns a failure.
func (s *Server) serveConnection(ctx context.Context, conn *transport.Conn, hello *wire.Hello) *wire.Failure {
	principal, err := s.config.Authenticator.Authenticate(conn.GetTLSState(), hello.Token)
	if err != nil {
		return wire.NewFailure(wire.Code_CODE_PERMISSION_DENIED, "%v", err)
	}
	if failure := principal.CheckHello(hello); failure != nil {
		return failure
	}
	if hello.Peer != nil {
		return s.acceptPeer(ctx, conn, hello.Peer)
	}
	return s.serveClient(ctx, conn, principal)
}

func (s *Server) serveClient(ctx context.Context, conn *transport.Conn, principal *auth.Principal) *wire.Failure {
	defer s.metrics.connections.Add(-1)
	if s.metrics.connections.Add(1) > int64(s.config.MaxConnections) {
		s.metrics.refusedConnections.Add(1)
		return wire.NewFailure(wire.Code_CODE_OVERLOADED, "server %s is at its limit of %d connections", s.config.Name, s.config.MaxConnections)
	}
	current := s.instance.Load()
	if current == nil && s.GetLayout() != nil || current != nil && current.isRefusing.Load() {
		return s.newNotRunningFailure()
	}
	if reason := s.describeForeignDirectory(); reason != "" {
		return wire.NewFailure(wire.Code_CODE_UNAVAILABLE, "server %s: %s", s.config.Name, reason)
	}
	defer s.config.Authenticator.WatchValidity(principal, func(error) { conn.Close() })()
	conn.GuardClient(&s.metrics.frameBudget)
	session := &session{server: s, instance: current, conn: conn, principal: principal}
	switch err := session.run(ctx); {
	case errors.Is(err, transport.ErrQueueFull):
		s.metrics.slowClients.Add(1)
		s.logger.Warn("disconnected a client that does not read its responses", "error", err)
	case err != nil:
		s.logger.Debug("session ended", "client", conn.RemoteAddr().String(), "error", err)
	}
	return nil
}

// describeForeignDirectory returns "" unless the data directory seems to be another cluster's: only
// servers of some other cluster have been heard. The server keeps running, because those servers may
// be the misplaced ones.
func (s *Server) describeForeignDirectory() string {
	foreignCluster, layout := s.foreignCluster.Load(), s.GetLayout()
	if foreignCluster == 0 || s.hasHeardPeer.Load() || len(layout.Servers) == 1 {
		return ""
	}
	return fmt.Sprintf("the data directory belongs to cluster %016x, but only servers of cluster %016x have connected", layout.ClusterId, foreignCluster)
}

func (s *Server) newNotRunningFailure() *wire.Failure {
	return wire.NewFailure(wire.Code_CODE_UNAVAILABLE, "server %s is starting or stopping", s.config.Name)
}

func (s *Server) acceptPeer(ctx context.Context, conn *transport.Conn, hello *wire.PeerHello) *wire.Failure {
	if s.GetLayout() == nil {
		if failure := s.adoptPeerLayout(ctx, hello); failure != nil {
			return failure
		}
	}
	current := s.instance.Load()
	if current == nil {
		return s.newNotRunningFailure()
	}
	if own := current.layout.Load().ClusterId; hello.ClusterId != own && s.foreignCluster.Swap(hello.ClusterId) != hello.ClusterId {
		s.logger.Error("refused a server of another cluster; if that is the intended cluster, this data directory is the wrong one",
			"peer_address", hello.Address, "peer_cluster", fmt.Sprintf("%016x", hello.ClusterId), "own_cluster", fmt.Sprintf("%016x", own))
	}
	current.mesh.AcceptPeer(conn, hello)
	return nil
}
