package server

import (
	"context"
	"errors"
	"slices"
	"time"

	"github.com/dalmoor-freight/qgraph/internal/base/wire"
	"github.com/dalmoor-freight/qgraph/internal/net/auth"
)

const (
	// rightsTimeout is how long an administrative request waits for the server to fetch roles and revocations.
	rightsTimeout = time.Second
	// repairRightsTimeout replaces it for the requests of an outage, in which a fetch may wait for silent servers.
	repairRightsTimeout = 3 * time.Second
)

const outdatedRightsMessage = "has not fetched the current roles and revocations from the other servers yet"

// fetchRights reports whether the server now has the current roles and revocations. A server that reaches a shard through
// a partial partition may be unable to dial F peers. One exchange then suffices, which a peer may start.
func (s *Server) fetchRights(ctx context.Context) bool {
	isShardReachable := func() bool { return s.GetStatus(ctx).GetRoutableShardCount() > 0 }
	if s.rightsFreshness.IsFailing() && isShardReachable() {
		return s.revocations.ExchangeWithAnyPeer(ctx) && isShardReachable()
	}
	return s.revocations.FetchChanges(ctx)
}

func (s *Server) hasCurrentRights() bool {
	return s.revocations == nil || s.rightsFreshness.IsCurrent()
}

// needsCurrentRights is false for the requests with which an operator creates or inspects a cluster.
func (s *session) needsCurrentRights(request *wire.Request) bool {
	if s.server.revocations == nil || s.principal.IsServer {
		return false
	}
	admin, layout := request.GetAdmin(), s.server.GetLayout()
	if admin == nil || layout == nil {
		return s.instance != nil
	}
	remainder := admin.CloneVT()
	remainder.GetLayout, remainder.GetStatus, remainder.WithShardBytes, remainder.GetWallTime, remainder.Init = false, false, false, false, nil
	if merged := admin.MergeLayout; merged.GetVersion() <= layout.Version && len(merged.GetForgotten()) == 0 {
		remainder.MergeLayout = nil // the second step of `qgraph init`, at a server that has adopted the layout
	}
	return remainder.SizeVT() > 0
}

// checkCurrentRights refuses request if the session's rights may have changed while the server was down or paused.
func (s *session) checkCurrentRights(request *wire.Request) *wire.Failure {
	if !s.needsCurrentRights(request) {
		return nil
	}
	freshness := &s.server.rightsFreshness
	if mayBlock(request) {
		timeout := rightsTimeout
		if admin := request.GetAdmin(); admin.GetForget() != "" || admin.GetChangeRevocation() != nil {
			timeout = repairRightsTimeout
		}
		for deadline := time.Now().Add(timeout); !freshness.IsCurrent() && time.Now().Before(deadline); {
			time.Sleep(healthPollInterval)
		}
	}
	epoch := freshness.GetEpoch()
	if epoch == 0 {
		code := wire.Code_CODE_RETRY
		if mayBlock(request) || freshness.IsFailing() && s.instance.isUnhealthySessionServer.Load() {
			code = wire.Code_CODE_UNAVAILABLE
		}
		return wire.NewFailure(code, "server %s %s", s.server.config.Name, outdatedRightsMessage)
	}
	if err := s.recheckPrincipal(epoch); errors.Is(err, auth.ErrRolesChanged) {
		return wire.NewFailure(wire.Code_CODE_RETRY, "%v", err) // until watchCredential closes the connection
	} else if err != nil {
		return auth.ConvertRefusal(err)
	}
	return nil
}

// recheckPrincipal checks the session's rights once in each epoch of Server.rightsFreshness. epoch must not be 0.
func (s *session) recheckPrincipal(epoch uint64) error {
	if epoch == s.rightsEpoch.Load() {
		return nil
	}
	principal := *s.credential.Load()
	principal.Expiry = time.Time{} // a renewal may be waiting behind this request
	err := s.server.config.Authenticator.CheckValidity(&principal)
	if err == nil {
		s.rightsEpoch.Store(epoch)
	}
	return err
}

// maySendBatch is false if batch has changes for a watch or a read of the feed, and the session's rights may have changed
// during a pause. Those changes need no new request, which checkCurrentRights would refuse.
func (s *session) maySendBatch(batch *wire.ResponseBatch) bool {
	hasFeedPage := func(response *wire.Response) bool { return len(response.Feed.GetPage()) > 0 }
	if s.server.revocations == nil || s.principal.IsServer || len(batch.WatchFrames) == 0 && !slices.ContainsFunc(batch.Responses, hasFeedPage) {
		return true
	}
	epoch := s.server.rightsFreshness.GetEpoch()
	return epoch != 0 && s.recheckPrincipal(epoch) == nil
}
