package server

import (
	"context"
	"crypto/tls"
	"fmt"
	"log/slog"
	"net"
	"net/http"
	"net/http/pprof" //nolint:gosec // nothing serves http.DefaultServeMux
	"time"

	"github.com/prometheus/client_golang/prometheus/promhttp"

	"github.com/dalmoor-freight/qgraph/internal/net/connlimit"
	"github.com/dalmoor-freight/qgraph/internal/net/transport"
	"github.com/dalmoor-freight/qgraph/internal/server/gateway"
)

const (
	httpHeaderTimeout = 10 * time.Second
	httpIdleTimeout   = 2 * time.Minute
	// httpWriteStallTimeout closes an HTTP/2 connection whose socket is full. A stream's deadline cannot end that write.
	httpWriteStallTimeout = 30 * time.Second
	// httpShutdownTimeout is the time that a stopping server has to send the last message of each stream and call.
	httpShutdownTimeout = 2 * time.Second
)

func (s *Server) serveHTTP(ctx context.Context) {
	protocols := new(http.Protocols)
	protocols.SetHTTP1(true)
	protocols.SetUnencryptedHTTP2(true) // for gRPC
	protocols.SetHTTP2(true)
	publicAPI := gateway.New(s, s.config.Authenticator, s.logger, s.memory.httpBytes)
	server := &http.Server{
		Handler:           publicAPI.Protect(s.getOriginPolicy(), s.addHandlers(s.config.Mux)),
		ConnContext:       connlimit.AddSlotToContext,
		ConnState:         s.auditHTTPHandshake,
		Protocols:         protocols,
		HTTP2:             &http.HTTP2Config{WriteByteTimeout: httpWriteStallTimeout},
		ReadHeaderTimeout: httpHeaderTimeout,
		IdleTimeout:       httpIdleTimeout,
		ErrorLog:          slog.NewLogLogger(s.logger.Handler(), slog.LevelDebug),
	}
	listener := s.connections.WrapListener(s.httpListener.(*net.TCPListener))
	if config := s.config.Authenticator.GetHTTPTLS(); config != nil {
		listener = s.handshakes.WrapListener(listener, config)
	}
	err := server.Serve(listener)
	if ctx.Err() == nil {
		s.fail(fmt.Errorf("serve HTTP: %w", err))
	}
	ctx, cancel := context.WithTimeout(context.WithoutCancel(ctx), httpShutdownTimeout)
	defer cancel()
	publicAPI.Close(ctx)
	_ = server.Shutdown(ctx) // after a timeout, Close ends the remaining connections
	_ = server.Close()       // reports only that the listener is closed already
}

// auditHTTPHandshake logs a refused client certificate, which net/http reports only as text.
func (s *Server) auditHTTPHandshake(conn net.Conn, state http.ConnState) {
	if secured, hasTLS := conn.(*tls.Conn); hasTLS && state == http.StateClosed {
		s.audit.RecordHandshakeError(conn.RemoteAddr().String(), secured.Handshake()) // repeats the first result
	}
}

func (s *Server) addHandlers(mux *http.ServeMux) *http.ServeMux {
	s.addHealthHandlers(mux)
	mux.Handle("GET /metrics", promhttp.HandlerFor(s.newRegistry(), promhttp.HandlerOpts{}))
	if s.config.EnableFaults {
		mux.Handle(transport.FaultsPath, s.injector)
	}
	if s.config.EnableProfiling {
		mux.HandleFunc("GET /debug/pprof/", pprof.Index)
		mux.HandleFunc("GET /debug/pprof/profile", pprof.Profile)
		mux.HandleFunc("GET /debug/pprof/trace", pprof.Trace)
	}
	return mux
}
