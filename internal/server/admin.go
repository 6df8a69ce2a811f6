package server

import (
	"context"
	"slices"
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
	case request.Fence != nil:
		failure := s.saveFence(ctx, request.Fence)
		response.Layout = s.GetLayout()
		return response, failure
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
			response.Layout = s.addMetadataToLayout(s.GetLayout())
			response.DeclaredAddresses = s.collectDeclaredAddresses(response.Layout)
		}
		if request.GetStatus {
			response.Status, response.Rebalancing = s.GetStatus(ctx), s.controller.Load().GetStatus()
			response.ForgetState = s.controller.Load().GetForgetState()
		}
		if request.WithShardBytes {
			response.ShardBytes = s.estimateShardBytes(ctx, response.Status)
		}
	case request.ChangeRole != nil:
		return response, s.changeRole(ctx, request, response)
	case request.SetChangeRetention != nil:
		return response, s.setChangeRetention(ctx, request, response)
	case request.ChangeRevocation != nil:
		return response, s.changeRevocation(ctx, request, response)
	case request.FindFileRevocation != "":
		response.HasFileRevocation = slices.Contains(s.listFileRevocations(), request.FindFileRevocation)
	case request.GetMetadataVersion || request.PublishMetadata:
		return response, s.handleMetadataRead(ctx, request, response)
	case request.ExchangeMetadata != nil:
		var failure *wire.Failure
		response.Metadata, failure = s.metadata.HandleExchange(request.ExchangeMetadata)
		return response, failure
	case request.ExchangeRevocations != nil:
		var failure *wire.Failure
		response.Revocations, failure = s.legacyRights.HandleExchange(request.ExchangeRevocations)
		return response, failure
	case request.Functions != nil:
		return response, s.functions.HandleRequest(ctx, request, response)
	case request.ForgetProposal != nil:
		return response, s.handleForgetProposal(request.ForgetProposal, response)
	case request.Promote != nil:
		var failure *wire.Failure
		response.Layout, failure = s.promoteRestoredCluster(ctx, request)
		return response, failure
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

// addMetadataToLayout returns layout with the current metadata in the fields that had it below cluster version 3. They are
// stale in the stored layout, and commands display them.
func (s *Server) addMetadataToLayout(layout *wire.Layout) *wire.Layout {
	if layout == nil || s.metadata.GetVersion() == 0 {
		return layout
	}
	layout = layout.CloneVT()
	layout.Roles, layout.ChangeRetention = s.listRoles(), s.getChangeRetention()
	return layout
}
