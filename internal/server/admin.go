package server

import (
	"context"
	"time"

	"github.com/dalmoor-freight/qgraph/internal/base/wire"
	"github.com/dalmoor-freight/qgraph/internal/server/controller"
)

// handleAdminRequest runs on the session's goroutine, so a session has one such request at a time.
func (s *Server) handleAdminRequest(ctx context.Context, request *wire.AdminRequest) (*wire.AdminResponse, *wire.Failure) {
	response := &wire.AdminResponse{ServerName: s.config.Name, Zone: s.config.Zone, HttpAddress: s.GetHTTPAddress()}
	switch {
	case request.Init != nil:
		return response, s.prepareCluster(request.Init)
	case request.MergeLayout != nil:
		return response, s.mergeLayoutDurably(ctx, request.MergeLayout)
	case request.PrepareVersion != 0:
		return response, s.prepareVersion(request.PrepareVersion)
	case request.GetWallTime:
		response.WallTimeMs = time.Now().UnixMilli()
	case request.GetLayout && request.IsLinearizable:
		var failure *wire.Failure
		response.Layout, failure = s.changeMembership(ctx, request)
		return response, failure
	case request.GetLayout || request.GetStatus:
		if request.GetLayout {
			response.InitState = s.describeInitState()
			response.Layout = s.GetLayout()
			response.DeclaredAddresses = s.collectDeclaredAddresses(response.Layout)
		}
		if request.GetStatus {
			response.Status, response.Rebalancing = s.GetStatus(ctx), s.controller.Load().GetStatus()
			response.ForgetState = s.controller.Load().GetForgetState()
		}
		if request.WithShardBytes {
			response.ShardBytes = s.estimateShardBytes(ctx, response.Status)
		}
	case request.ExchangeRevocations != nil || request.ChangeRevocation != nil:
		return response, s.handleRevocationRequest(ctx, request, response)
	case request.Functions.GetRestoreId() != 0 && !s.GetLayout().IsRestoringID(request.Functions.RestoreId):
		return response, wire.NewFailure(wire.Code_CODE_UNAVAILABLE, "server %s knows of no unfinished restore with this ID", s.config.Name)
	case request.Functions != nil:
		var failure *wire.Failure
		response.Functions, failure = s.functions.HandleRequest(ctx, request.Functions)
		return response, failure
	case request.ForgetProposal != nil:
		return response, s.handleForgetProposal(request.ForgetProposal, response)
	case controller.IsMembershipRequest(request):
		var failure *wire.Failure
		if response.Layout, failure = s.changeMembership(ctx, request); failure == outdatedChange {
			response.IsOutdated, failure = true, nil
		}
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
