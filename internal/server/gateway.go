package server

import (
	"context"
	"net"

	"github.com/dalmoor-freight/qgraph/internal/base/wire"
	"github.com/dalmoor-freight/qgraph/internal/client/status"
	"github.com/dalmoor-freight/qgraph/internal/net/auth"
	"github.com/dalmoor-freight/qgraph/internal/net/transport"
)

// DialLocal implements gateway.Backend. The connection is served, limited and checked like a remote client's.
func (s *Server) DialLocal(ctx context.Context, principal *auth.Principal) (*transport.Conn, *wire.Welcome, error) {
	clientSide, serverSide := net.Pipe()
	go func() { // ends with the connection, which the gateway closes before the server stops
		conn := transport.NewConn(serverSide, transport.Options{MaxQueueBytes: maxClientQueueBytes})
		if s.config.Conditions.Latency > 0 { // HTTP and WebSocket connections are not delayed themselves
			s.injector.AttachClient(conn)
		}
		if failure := s.serveClient(context.WithoutCancel(ctx), conn, principal, false); failure != nil {
			conn.Refuse(failure)
		}
	}()
	conn, welcome := transport.NewConn(clientSide, transport.Options{}), new(wire.Welcome)
	conn.ChargeRelayedFrames(&s.output.OutputAccount) // a WebSocket's reader may be slow
	err := conn.Receive(welcome)
	if err == nil && welcome.Failure != nil {
		err = &transport.RefusedError{Address: s.GetAddress(), Failure: welcome.Failure}
	}
	if err != nil {
		conn.Close()
		return nil, nil, err
	}
	return conn, welcome, nil
}

// CollectStatus implements gateway.Backend.
func (s *Server) CollectStatus(ctx context.Context) (*status.Report, error) {
	layout := s.GetLayout()
	if layout == nil {
		return nil, status.ErrNoCluster
	}
	caller := status.Caller{Options: transport.Options{TLS: s.config.Authenticator.GetDialerTLS()}}
	return caller.BuildReport(ctx, layout, s.collectDeclaredAddresses(layout)), nil
}

// GetName implements gateway.Backend.
func (s *Server) GetName() string { return s.config.Name }

// getOriginPolicy adds the names under which this server is configured to Config.AllowedOrigins.
func (s *Server) getOriginPolicy() auth.OriginPolicy {
	policy := auth.OriginPolicy{AllowedOrigins: s.config.AllowedOrigins, HostNames: s.config.HTTPHostNames}
	for _, address := range []string{s.config.AdvertisedAddress, s.config.ListenAddress, s.config.HTTPAddress} {
		if host, _, err := net.SplitHostPort(address); err == nil && host != "" {
			policy.HostNames = append(policy.HostNames, host)
		}
	}
	return policy
}
