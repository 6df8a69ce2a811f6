package server

import (
	"context"

	"github.com/dalmoor-freight/qgraph/internal/base/wire"
	"github.com/dalmoor-freight/qgraph/internal/net/transport"
)

// fetchRoles takes the layout of the server at address during the catch-up of revocations after a start or pause.
// Roles may have changed meanwhile, and the node learns that only once it already serves.
func (s *Server) fetchRoles(ctx context.Context, address string) error {
	if !s.config.Authenticator.NeedsRoles() {
		return nil
	}
	response, err := transport.CallAdmin(ctx, address, "", s.getPeerOptions(), &wire.AdminRequest{GetLayout: true})
	for fetched := response.GetLayout(); fetched != nil && fetched.ClusterId == s.GetLayout().GetClusterId(); {
		if known := s.peerLayout.Load(); fetched.Version <= known.GetVersion() || s.peerLayout.CompareAndSwap(known, fetched) {
			break
		}
	}
	return err
}

// listRoles returns the roles of the newest known layout.
func (s *Server) listRoles() []*wire.Role {
	layout := s.GetLayout()
	if fetched := s.peerLayout.Load(); fetched.GetVersion() > layout.GetVersion() {
		layout = fetched
	}
	return layout.GetRoles()
}
