package server

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"time"

	"github.com/dalmoor-freight/qgraph/internal/base/wire"
	"github.com/dalmoor-freight/qgraph/internal/net/auth"
)

// A server that was down, paused or cut off may have missed a change of roles or revocations. Until it has caught up, it cannot
// tell a valid credential from a revoked one, so it serves only other servers, with whose help it catches up.

// rightsTimeout is how long an authentication or an administrative request waits for the server to catch up.
const rightsTimeout = time.Second

const outdatedRightsMessage = "has not fetched the current roles and revocations from the other servers yet"

// outdatedRightsError refuses a credential that may be valid.
type outdatedRightsError struct{ serverName string }

func (e outdatedRightsError) Error() string {
	return fmt.Sprintf("server %s %s, and accepts only a server's certificate until then", e.serverName, outdatedRightsMessage)
}

// Unwrap makes the refusal one that is worth a retry.
func (outdatedRightsError) Unwrap() error { return auth.ErrProviderUnavailable }

// startRightsTasks precedes the first instance of a server with TLS.
func (s *Server) startRightsTasks(ctx, lifetime context.Context) {
	_ = s.metadata.FetchFromPeers(ctx) // so that the instance refuses a revoked server; CatchUp repeats it
	s.config.Authenticator.SetRoleSource(s.listRoles, s.hasCurrentRights)
	s.tasks.Go(func() { s.rightsFreshness.Run(lifetime, s.catchUpRights, s.mayBeIsolated, s.logger) })
	s.tasks.Go(func() { s.legacyRights.Run(lifetime) })
	s.tasks.Go(func() { s.runFileRevocations(lifetime) })
}

// catchUpRights fails while no instance runs: the server then refuses connections, so it would miss the next change.
func (s *Server) catchUpRights(ctx context.Context) error {
	if s.instance.Load() == nil {
		return errors.New("the server is starting or stopping")
	}
	return s.metadata.CatchUp(ctx)
}

func (s *Server) mayBeIsolated() bool {
	current := s.instance.Load()
	return current != nil && current.isUnhealthySessionServer.Load()
}

func (s *Server) hasCurrentRights() bool {
	return s.config.Authenticator == nil || s.rightsFreshness.IsCurrent()
}

// hasOutdatedRights is false for a server without a cluster, which has no rights to learn and no data to protect.
func (s *Server) hasOutdatedRights() bool { return !s.hasCurrentRights() && s.GetLayout() != nil }

// waitForCurrentRights reports whether the rights are no longer outdated within rightsTimeout.
func (s *Server) waitForCurrentRights() bool {
	for deadline := time.Now().Add(rightsTimeout); s.hasOutdatedRights(); time.Sleep(healthPollInterval) {
		if time.Now().After(deadline) {
			return false
		}
	}
	return true
}

// authenticateWithCurrentRights calls authenticate, which depends on the server's roles and revocations. It accepts
// no client, and refuses none permanently by them, unless they were current before that call.
func (s *Server) authenticateWithCurrentRights(authenticate func() (*auth.Principal, error)) (*auth.Principal, error) {
	wasOutdated := s.hasOutdatedRights()
	principal, err := authenticate()
	isRevoked := isRevokedInCluster(err)
	switch {
	case !wasOutdated || err == nil && principal.IsServer || err != nil && !isRevoked && !errors.Is(err, auth.ErrProviderUnavailable):
		return principal, err
	case s.waitForCurrentRights():
		return authenticate()
	case isRevoked:
		return nil, fmt.Errorf("%w; by its copy, which may be outdated, the %w", outdatedRightsError{s.config.Name}, err)
	}
	return nil, outdatedRightsError{s.config.Name}
}

func isRevokedInCluster(err error) bool {
	_, isRevoked := errors.AsType[auth.ClusterRevocationError](err)
	return isRevoked
}

// checkCurrentRights refuses request if the session's rights may have changed while the server was paused.
func (s *session) checkCurrentRights(request *wire.Request) *wire.Failure {
	if s.server.config.Authenticator == nil || s.principal.IsServer || s.instance == nil && s.server.GetLayout() == nil {
		return nil
	}
	if mayBlock(request) {
		s.server.waitForCurrentRights()
	}
	freshness := &s.server.rightsFreshness
	epoch := freshness.GetEpoch()
	if epoch == 0 {
		code := wire.Code_CODE_RETRY
		if mayBlock(request) || s.instance == nil || freshness.IsFailing() && s.instance.isUnhealthySessionServer.Load() {
			code = wire.Code_CODE_UNAVAILABLE
		}
		return wire.NewFailure(code, "%v", outdatedRightsError{s.server.config.Name})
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
	if s.server.config.Authenticator == nil || s.principal.IsServer || len(batch.WatchFrames) == 0 && !slices.ContainsFunc(batch.Responses, hasFeedPage) {
		return true
	}
	epoch := s.server.rightsFreshness.GetEpoch()
	return epoch != 0 && s.recheckPrincipal(epoch) == nil
}
