package server

import (
	"context"

	"github.com/dalmoor-freight/qgraph/internal/controller"
	"github.com/dalmoor-freight/qgraph/internal/wire"
)

// handleAdminRequest runs on the session's goroutine, so a session has one such request at a time.
func (s *Server) handleAdminRequest(ctx context.Context, request *wire.AdminRequest) (*wire.AdminResponse, *wire.Failure) {
	response := &wire.AdminResponse{ServerName: s.config.Name, Zone: s.config.Zone, HttpAddress: s.GetHTTPAddress()}
	switch {
	case request.Init != nil:
		return response, s.prepareCluster(request.Init)
	case request.MergeLayout != nil:
		if failure := s.adoptLayout(ctx, request.MergeLayout); failure != nil {
			return nil, failure
		}
		s.MergeLayout(request.MergeLayout)
	case request.GetLayout || request.GetStatus:
		if request.GetLayout {
			response.Layout = s.GetLayout()
		}
		if request.GetStatus {
			response.Status, response.Rebalancing = s.GetStatus(ctx), s.controller.Load().GetStatus()
		}
		if request.WithShardBytes {
			response.ShardBytes = s.estimateShardBytes(ctx, response.Status)
		}
	case controller.IsMembershipRequest(request):
		var failure *wire.Failure
		response.Layout, failure = s.changeMembership(ctx, request)
		return response, failure
	case request.StartDigest != nil || request.GetDigest != nil:
		var failure *wire.Failure
		response.Digest, failure = s.handleDigestRequest(ctx, request)
		return response, failure
	default:
		return nil, wire.NewFailure(wire.Code_CODE_INVALID, "the admin request names no operation that this server knows")
	}
	return response, nil
}
