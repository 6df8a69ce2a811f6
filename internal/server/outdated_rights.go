package server

import (
	"context"
	"errors"
	"time"

	"github.com/dalmoor-freight/qgraph/internal/base/wire"
	"github.com/dalmoor-freight/qgraph/internal/net/auth"
)

// rightsTimeout is how long an administrative request waits for the server to fetch roles and revocations.
const rightsTimeout = time.Second

const outdatedRightsMessage = "has not fetched the current roles and revocations from the other servers yet"

// fetchRights reports whether the server now has the current roles and revocations. It also succeeds if the server
// reaches a shard, although its peers refuse the exchange: they may run an older release, or accept no new connection.
func (s *Server) fetchRights(ctx context.Context) bool {
	isShardReachable := func() bool { return s.GetStatus(ctx).GetRoutableShardCount() > 0 }
	wasShardReachable := s.rightsFreshness.IsFailing() && isShardReachable()
	return s.revocations.FetchChanges(ctx) || wasShardReachable && isShardReachable()
}

func (s *Server) hasCurrentRights() bool {
	return s.revocations == nil || s.rightsFreshness.IsCurrent()
}

// needsCurrentRights is false for the requests with which an operator creates, inspects and repairs a cluster.
func (s *session) needsCurrentRights(request *wire.Request) bool {
	if s.server.revocations == nil || s.instance == nil || s.principal.IsServer {
		return false
	}
	admin := request.GetAdmin()
	return admin == nil || admin.ChangeRole != nil || admin.Functions != nil || admin.Restore != nil ||
		admin.SetChangeRetention != nil || admin.Join != nil || len(admin.Drain)+len(admin.Undrain) > 0 ||
		admin.ChangeRevocation != nil && !admin.ChangeRevocation.IsRevoked ||
		admin.MergeLayout.GetVersion() > s.server.GetLayout().GetVersion()
}

// checkCurrentRights refuses request if the session's rights may have changed while the server was down or paused.
func (s *session) checkCurrentRights(request *wire.Request) *wire.Failure {
	if !s.needsCurrentRights(request) {
		return nil
	}
	freshness := &s.server.rightsFreshness
	if mayBlock(request) {
		for deadline := time.Now().Add(rightsTimeout); !freshness.IsCurrent() && time.Now().Before(deadline); {
			time.Sleep(healthPollInterval)
		}
	}
	switch epoch := freshness.GetEpoch(); epoch {
	case 0:
		code := wire.Code_CODE_RETRY
		if mayBlock(request) || freshness.IsFailing() && s.instance.isUnhealthySessionServer.Load() {
			code = wire.Code_CODE_UNAVAILABLE
		}
		return wire.NewFailure(code, "server %s %s", s.server.config.Name, outdatedRightsMessage)
	case s.rightsEpoch.Load():
	default:
		principal := *s.principal
		principal.Expiry = time.Time{} // the token may have been renewed
		if err := s.server.config.Authenticator.CheckValidity(&principal); errors.Is(err, auth.ErrRolesChanged) {
			return wire.NewFailure(wire.Code_CODE_RETRY, "%v", err) // until watchCredential closes the connection
		} else if err != nil {
			return auth.ConvertRefusal(err)
		}
		s.rightsEpoch.Store(epoch)
	}
	return nil
}
