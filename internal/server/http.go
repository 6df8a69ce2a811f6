package server

import (
	"context"
	"crypto/tls"
	"fmt"
	"log/slog"
	"net/http"
	"net/http/pprof" //nolint:gosec // nothing serves http.DefaultServeMux
	"time"

	"github.com/prometheus/client_golang/prometheus/promhttp"

	"github.com/dalmoor-freight/qgraph/internal/gateway"
	"github.com/dalmoor-freight/qgraph/internal/transport"
)

const (
	statusTimeout = 2 * time.Second
	// healthGracePeriod is how long /healthz waits for a shard's leader, so that it does not fail at every handover.
	healthGracePeriod  = 800 * time.Millisecond
	healthPollInterval = 20 * time.Millisecond
	httpHeaderTimeout  = 10 * time.Second
	httpIdleTimeout    = 2 * time.Minute
)

const shardsUnreadyReason = "the server does not vote in all its shards yet, or one of them has no leader"

func (s *Server) serveHTTP(ctx context.Context) {
	protocols := new(http.Protocols)
	protocols.SetHTTP1(true)
	protocols.SetUnencryptedHTTP2(true) // for gRPC
	protocols.SetHTTP2(true)
	publicAPI := gateway.New(s, s.config.Authenticator)
	defer publicAPI.Close()
	server := &http.Server{
		Handler:           publicAPI.Protect(s.getOriginPolicy(), s.addHandlers(s.config.Mux)),
		Protocols:         protocols,
		ReadHeaderTimeout: httpHeaderTimeout,
		IdleTimeout:       httpIdleTimeout,
		ErrorLog:          slog.NewLogLogger(s.logger.Handler(), slog.LevelDebug),
	}
	listener := s.httpListener
	if config := s.config.Authenticator.GetHTTPTLS(); config != nil {
		listener = tls.NewListener(listener, config)
	}
	err := server.Serve(listener)
	if ctx.Err() == nil {
		s.fail(fmt.Errorf("serve HTTP: %w", err))
	}
	_ = server.Close() // reports only that the listener is closed already
}

func (s *Server) addHandlers(mux *http.ServeMux) *http.ServeMux {
	mux.HandleFunc("GET /healthz", s.serveHealth)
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

func (s *Server) serveHealth(writer http.ResponseWriter, request *http.Request) {
	ctx, cancel := context.WithTimeout(request.Context(), statusTimeout)
	defer cancel()
	reason, deadline := s.findUnreadyReason(ctx), time.Now().Add(healthGracePeriod)
	for reason == shardsUnreadyReason && time.Now().Before(deadline) {
		time.Sleep(healthPollInterval)
		reason = s.findUnreadyReason(ctx)
	}
	if reason != "" {
		http.Error(writer, "not ready: "+reason, http.StatusServiceUnavailable)
		return
	}
	_, _ = fmt.Fprintln(writer, "ready") // fails only if the client has left
}

// findUnreadyReason returns "" if the server is ready.
func (s *Server) findUnreadyReason(ctx context.Context) string {
	status, layout := s.GetStatus(ctx), s.GetLayout()
	switch foreignReason := s.describeForeignDirectory(); {
	case layout == nil:
		return "the server has no cluster yet"
	case status == nil:
		return "the server is starting, stopping or not responding"
	case status.Ready:
		return ""
	case foreignReason != "":
		return foreignReason
	case status.Degraded:
		return "the server is stopping or slow"
	default:
		return shardsUnreadyReason
	}
}
