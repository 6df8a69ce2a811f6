package server

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"sync"
	"time"

	"github.com/dalmoor-freight/qgraph/internal/base/wire"
	"github.com/dalmoor-freight/qgraph/internal/net/transport"
)

// laterLayoutPollInterval is the period at which a server with a layout of cluster version 1 asks the members for theirs.
const laterLayoutPollInterval = time.Second

// prepareVersion handles AdminRequest.prepare_version, the first step of raising the cluster version.
func (s *Server) prepareVersion(version wire.ClusterVersion) *wire.Failure {
	switch {
	case version > wire.BinaryVersion:
		return wire.NewFailure(wire.Code_CODE_INVALID, "the binary of server %s has version %d, expected at least %d",
			s.config.Name, wire.BinaryVersion, version)
	case s.directory.getIdentity() == nil:
		return wire.NewFailure(wire.Code_CODE_UNAVAILABLE, "server %s has no cluster yet", s.config.Name)
	}
	if err := s.directory.raiseVersion(version); err != nil {
		s.fail(err)
		return wire.NewFailure(wire.Code_CODE_UNAVAILABLE, "%v", err)
	}
	return nil
}

// migrateVersion1 precedes the first start of a node on a layout of cluster version 1. The node will log commit times,
// which must never reach a server that runs by the rules of that version. So the directory is closed to older binaries
// first, and Layout.CheckBinaryVersion refuses them as peers. Those two rules give safety. Asking the members only keeps
// the directory usable if an operator has started this binary in a cluster that still runs.
func (s *Server) migrateVersion1(ctx context.Context) error {
	own := s.directory.getIdentity()
	if own.layout.HasVersion(wire.Version2) {
		return nil
	}
	var later *wire.Layout
	if own.version < wire.Version3 {
		var err error
		if later, err = s.fetchLaterLayout(ctx, own.layout); err != nil {
			return fmt.Errorf("cannot migrate the data directory %s: %w", s.directory.path, err)
		}
	}
	if err := s.directory.raiseVersion(cmp.Or(later.GetClusterVersion(), wire.Version3)); err != nil {
		return err
	}
	s.tasks.Go(func() { s.mergeLaterLayout(ctx, later) })
	return nil
}

// mergeLaterLayout merges later or, while that is nil, keeps asking the members. Those of version 2 are refused as peers
// until then, so no batch brings their layout, and their controller may be waiting for this server.
func (s *Server) mergeLaterLayout(ctx context.Context, later *wire.Layout) {
	for hasLoggedError := false; later == nil; {
		sleepUnlessCancelled(ctx, laterLayoutPollInterval)
		layout := s.GetLayout()
		if ctx.Err() != nil || layout.HasVersion(wire.Version2) {
			return
		}
		var err error
		if later, err = s.fetchLaterLayout(ctx, layout); err != nil && !hasLoggedError {
			hasLoggedError = true
			s.logger.Error("a member runs at cluster version 1, but this server's data directory is migrated; start every server "+
				"with this release, or empty this directory and start the former release on it", "error", err)
		}
	}
	s.mergeLayoutOnceStarted(ctx, later)
}

// fetchLaterLayout returns a member's layout above cluster version 1, which shows that own is an old copy or has missed
// that version. Without one it returns nil, and a *transport.Version1Error if a member runs at version 1.
func (s *Server) fetchLaterLayout(ctx context.Context, own *wire.Layout) (*wire.Layout, error) {
	responses, errs := make([]*wire.AdminResponse, len(own.Servers)), make([]error, len(own.Servers))
	var calls sync.WaitGroup
	for index, member := range own.Servers {
		if member.Id != s.GetID() && !own.IsRemoved(member.Id) {
			calls.Go(func() {
				responses[index], errs[index] = s.callAdmin(ctx, member.Address, &wire.AdminRequest{GetLayout: true})
			})
		}
	}
	calls.Wait()
	for _, response := range responses {
		if layout := response.GetLayout(); layout.GetClusterId() == own.ClusterId && layout.HasVersion(wire.Version2) {
			return layout, nil
		}
	}
	for _, err := range errs {
		if outdated, isOutdated := errors.AsType[*transport.Version1Error](err); isOutdated && outdated.ClusterID == own.ClusterId {
			return nil, outdated
		}
	}
	return nil, nil
}
