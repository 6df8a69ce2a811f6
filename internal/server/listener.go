package server

import (
	"context"
	"errors"
	"fmt"
	"net"
	"time"

	"github.com/dalmoor-freight/qgraph/internal/base/wire"
	"github.com/dalmoor-freight/qgraph/internal/net/auth"
	"github.com/dalmoor-freight/qgraph/internal/net/connlimit"
	"github.com/dalmoor-freight/qgraph/internal/net/transport"
	"github.com/dalmoor-freight/qgraph/internal/server/audit"
)

const (
	acceptRetryDelay = 50 * time.Millisecond
	// maxClientQueueBytes is how much output may wait for a client before it is disconnected.
	maxClientQueueBytes = 32 << 20
)

// getPeerOptions returns the options for dials. Once the server has a cluster, they refuse servers of any other.
func (s *Server) getPeerOptions() transport.Options {
	return transport.Options{
		TLS: s.config.Authenticator.GetDialerTLS(), ClusterID: s.GetLayout().GetClusterId(),
		Counters: &s.metrics.traffic, Injector: s.injector, OnDial: s.closeOnRevocation,
	}
}

func (s *Server) acceptConnections(ctx context.Context) {
	options := transport.Options{
		TLS: s.config.Authenticator.GetListenerTLS(), MaxQueueBytes: maxClientQueueBytes, FrameTimeout: s.config.FrameTimeout,
		Counters: &s.metrics.traffic, Injector: s.injector, Handshakes: s.handshakes,
	}
	for {
		socket, err := s.listener.Accept()
		if errors.Is(err, net.ErrClosed) {
			return
		}
		if err != nil {
			s.logger.Warn("cannot accept a connection", "error", err)
			time.Sleep(acceptRetryDelay)
			continue
		}
		slot := s.connections.Admit(socket)
		s.tasks.Go(func() {
			defer slot.Release()
			conn, hello, err := transport.Accept(ctx, socket, options)
			if err != nil {
				s.audit.RecordHandshakeError(socket.RemoteAddr().String(), err)
				s.logger.Debug("handshake failed", "error", err)
			} else if failure := s.serveConnection(ctx, conn, hello, slot); failure != nil {
				conn.Refuse(failure)
			}
		})
	}
}

// serveConnection answers hello and takes over conn, unless it returns a failure.
func (s *Server) serveConnection(
	ctx context.Context, conn *transport.Conn, hello *wire.Hello, slot *connlimit.Slot,
) *wire.Failure {
	principal, err := s.Authenticate(conn.RemoteAddr().String(), conn.GetTLSState(), hello.Token)
	if err != nil {
		return auth.ConvertRefusal(err)
	}
	if failure := principal.CheckHello(hello); failure != nil {
		s.audit.RecordDenial(audit.Actor{Principal: principal.Name, Address: conn.RemoteAddr().String()}, failure.Message)
		return failure
	}
	// A server that refused status requests at its limits would count as down, and be replaced.
	isMaintenance := hello.IsMaintenance && principal.Admin
	if hello.Peer != nil || principal.HasServerCertificate() {
		slot.Release() // maxInternalDescriptorCount covers it
	} else if err := slot.Pin(); err != nil && !isMaintenance { // an unpinned slot can be evicted
		s.metrics.refusedConnections.Add(1)
		return wire.NewFailure(wire.Code_CODE_OVERLOADED, "server %s: %v", s.config.Name, err)
	}
	if hello.Peer != nil {
		s.closeOnRevocation(conn)
		return s.acceptPeer(ctx, conn, hello.Peer)
	}
	return s.serveClient(ctx, conn, principal, isMaintenance)
}

func (s *Server) serveClient(
	ctx context.Context, conn *transport.Conn, principal *auth.Principal, isMaintenance bool,
) *wire.Failure {
	defer s.metrics.connections.Add(-1)
	isOverLimit := s.metrics.connections.Add(1) > int64(s.config.MaxConnections)
	if isOverLimit && !isMaintenance && !principal.HasServerCertificate() {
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
	conn.GuardClient(&s.metrics.frameBudget)
	conn.ChargeOutput(&s.output.OutputAccount)
	session := &session{server: s, instance: current, conn: conn, principal: principal, isMaintenance: isMaintenance}
	session.actor = audit.Actor{Principal: principal.Name, Address: conn.RemoteAddr().String()}
	session.watchCredential(principal)
	defer func() { session.stopWatchingCredential() }()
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
	if s.GetLayout() == nil && hello.TargetServer != 0 {
		if failure := s.adoptPeerLayout(ctx, hello); failure != nil {
			return failure
		}
	}
	s.waitForFirstStart(ctx)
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
