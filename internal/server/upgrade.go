package server

import "github.com/dalmoor-freight/qgraph/internal/base/wire"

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
