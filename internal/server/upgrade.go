package server

import (
	"context"
	"errors"
	"fmt"
	"sync"

	"github.com/dalmoor-freight/qgraph/internal/base/wire"
	"github.com/dalmoor-freight/qgraph/internal/net/transport"
)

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
	if own.layout.HasVersion(wire.Version2) || own.version >= wire.Version3 {
		return nil
	}
	responses, errs := make([]*wire.AdminResponse, len(own.layout.Servers)), make([]error, len(own.layout.Servers))
	var calls sync.WaitGroup
	for index, member := range own.layout.Servers {
		if member.Id != own.server && !own.layout.IsRemoved(member.Id) {
			calls.Go(func() {
				responses[index], errs[index] = s.callAdmin(ctx, member.Address, &wire.AdminRequest{GetLayout: true})
			})
		}
	}
	calls.Wait()
	for _, response := range responses {
		if layout := response.GetLayout(); layout.GetClusterId() == own.layout.ClusterId && layout.HasVersion(wire.Version2) {
			// The directory is an old copy, or its server has missed the new version.
			s.tasks.Go(func() { s.mergeLayoutOnceStarted(ctx, layout) })
			return s.directory.raiseVersion(layout.ClusterVersion)
		}
	}
	for _, err := range errs {
		if outdated, isOutdated := errors.AsType[*transport.Version1Error](err); isOutdated && outdated.ClusterID == own.layout.ClusterId {
			return fmt.Errorf("cannot migrate the data directory %s: %w", s.directory.path, outdated)
		}
	}
	return s.directory.raiseVersion(wire.Version3)
}
