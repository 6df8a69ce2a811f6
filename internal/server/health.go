package server

import (
	"context"
	"fmt"
	"net/http"
	"slices"
	"time"

	"github.com/dalmoor-freight/qgraph/internal/base/wire"
	"github.com/dalmoor-freight/qgraph/internal/protocol/node"
)

const (
	statusTimeout = 2 * time.Second
	// livenessTimeout is far longer than any iteration of the event loop, also under overload.
	livenessTimeout = 10 * time.Second
	// healthGracePeriod is how long a check waits for shards, so that it does not fail at every leadership transfer.
	healthGracePeriod  = 800 * time.Millisecond
	healthPollInterval = 20 * time.Millisecond
)

// addHealthHandlers adds the checks of this server. The gateway serves /restartz, which checks every shard.
func (s *Server) addHealthHandlers(mux *http.ServeMux) {
	mux.HandleFunc("GET /livez", s.serveLiveness)
	mux.Handle("GET /readyz", s.requireApplicationsServed(s.newReadinessHandler(describeMissingRoutes)))
	mux.Handle("GET /healthz", s.newReadinessHandler(s.describeUnfinishedCatchUp))
}

// serveLiveness fails only if the event loop is stuck. The state of other servers never matters.
func (s *Server) serveLiveness(writer http.ResponseWriter, request *http.Request) {
	// The status page of a failed server asks which others run. It learns only that there is a response.
	writer.Header().Set("Cross-Origin-Resource-Policy", "cross-origin")
	ctx, cancel := context.WithTimeout(request.Context(), livenessTimeout)
	defer cancel()
	if current := s.instance.Load(); current != nil && !current.call(ctx, func() {}) && ctx.Err() != nil {
		message := fmt.Sprintf("not live: the event loop has not responded for %s", livenessTimeout)
		http.Error(writer, message, http.StatusServiceUnavailable)
		return
	}
	_, _ = fmt.Fprintln(writer, "live") // fails only if the client has left
}

// shardCheck returns why the state of the shards makes a running server unready, or "" if it does not.
type shardCheck func(*wire.Layout, *wire.NodeStatus) string

func (s *Server) newReadinessHandler(check shardCheck) http.HandlerFunc {
	return func(writer http.ResponseWriter, request *http.Request) {
		ctx, cancel := context.WithTimeout(request.Context(), statusTimeout)
		defer cancel()
		if reason := s.findUnreadyReason(ctx, check); reason != "" {
			http.Error(writer, "not ready: "+reason, http.StatusServiceUnavailable)
			return
		}
		_, _ = fmt.Fprintln(writer, "ready") // fails only if the client has left
	}
}

// findUnreadyReason returns "" if the server runs, and passes check within healthGracePeriod.
func (s *Server) findUnreadyReason(ctx context.Context, check shardCheck) string {
	for deadline := time.Now().Add(healthGracePeriod); ; time.Sleep(healthPollInterval) {
		status, layout, current := s.GetStatus(ctx), s.GetLayout(), s.instance.Load()
		switch {
		case layout == nil:
			return "the server has no cluster yet"
		case layout.IsRestoring():
			return wire.UnfinishedRestoreMessage
		case status == nil || current == nil || current.isDraining.Load():
			return "the server is starting, stopping or not responding"
		}
		reason := check(layout, status)
		if reason == "" && !s.hasCurrentRights() {
			reason = "the server " + outdatedRightsMessage
		}
		if reason == "" {
			return ""
		}
		if foreignReason := s.describeForeignDirectory(); foreignReason != "" {
			return foreignReason
		}
		if time.Now().After(deadline) {
			return reason
		}
	}
}

// requireApplicationsServed keeps load balancers away from a standby and from a fenced cluster.
func (s *Server) requireApplicationsServed(next http.Handler) http.HandlerFunc {
	return func(writer http.ResponseWriter, request *http.Request) {
		if layout := s.GetLayout(); layout.RefusesApplications() {
			http.Error(writer, "not ready: "+layout.DescribeRefusal(), http.StatusServiceUnavailable)
			return
		}
		next.ServeHTTP(writer, request)
	}
}

// describeMissingRoutes passes a server that can serve at least one shard.
func describeMissingRoutes(_ *wire.Layout, status *wire.NodeStatus) string {
	if status.RoutableShardCount == 0 {
		return "the server reaches no shard's leader"
	}
	return ""
}

// describeMissingVotes also requires that the server has caught up: it is a voter of each of its shards, with
// or without a leader.
func describeMissingVotes(layout *wire.Layout, status *wire.NodeStatus) string {
	isVoter := make([]bool, len(layout.Shards))
	for _, replica := range status.Replicas {
		isVoter[replica.Shard] = replica.IsVoter
	}
	for shard, set := range layout.Shards {
		if !isVoter[shard] && slices.Contains(set.Servers, status.Server) {
			return "the server does not vote in all its shards yet"
		}
	}
	return describeMissingRoutes(layout, status)
}

// describeUnfinishedCatchUp also requires the deployed functions, so that a rolling restart leaves servers to run them.
func (s *Server) describeUnfinishedCatchUp(layout *wire.Layout, status *wire.NodeStatus) string {
	if err := s.checkCertificate(); err != nil {
		return "the server's certificate is invalid: " + err.Error()
	}
	if status.GetDiskStallTime() != 0 {
		return "the server's disk has stalled, so it acknowledges no commit in time"
	}
	if s.functions.IsLoading() {
		return "the server is loading the deployed functions"
	}
	if reason := s.describeUnrecordedAddress(layout); reason != "" {
		return reason
	}
	if reason := describeMissingVotes(layout, status); reason != "" {
		return reason
	}
	if status.Gauges[node.LaggingVoterGauge] > 0 {
		return "the server has fallen behind, and is still copying some of its shards"
	}
	return s.describeAwaitingShards(layout, status)
}
