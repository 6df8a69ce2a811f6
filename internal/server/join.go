package server

import (
	"context"
	"errors"
	"fmt"
	"time"

	"github.com/dalmoor-freight/qgraph/internal/base/wire"
	"github.com/dalmoor-freight/qgraph/internal/net/transport"
)

const (
	joinRetryDelay    = 500 * time.Millisecond
	maxJoinRetryDelay = 5 * time.Second
)

// errJoinRefused marks a join that fails again if it is repeated.
var errJoinRefused = errors.New("cannot join")

// joinCluster asks the servers at Config.JoinAddresses to admit this server, until one does or
// refuses. A server that is a member already only fetches their layout.
func (s *Server) joinCluster(ctx context.Context) error {
	if !isDialable(s.GetAddress()) {
		return fmt.Errorf("other servers cannot dial the address %s: set --advertise", s.GetAddress())
	}
	for delay := joinRetryDelay; ctx.Err() == nil; delay = min(delay+joinRetryDelay, maxJoinRetryDelay) {
		for _, address := range s.config.JoinAddresses {
			if s.GetLayout() != nil {
				s.refreshLayout(ctx)
				return nil
			}
			err := s.joinThrough(ctx, address)
			if err == nil || errors.Is(err, errJoinRefused) {
				return err
			}
			s.logger.Warn("cannot join the cluster; retrying", "error", err)
		}
		select {
		case <-ctx.Done():
		case <-time.After(delay):
		}
	}
	return nil
}

// refreshLayout merges the layout of the first server at Config.JoinAddresses that is in this server's cluster.
func (s *Server) refreshLayout(ctx context.Context) {
	for _, address := range s.config.JoinAddresses {
		response, err := s.callAdmin(ctx, address, &wire.AdminRequest{GetLayout: true})
		if response.GetLayout() != nil {
			s.MergeLayout(response.Layout)
			return
		}
		s.logger.Warn("a --join address has no server of this cluster", "address", address, "error", err)
	}
}

func (s *Server) joinThrough(ctx context.Context, address string) error {
	response, err := s.callAdmin(ctx, address, &wire.AdminRequest{Join: s.describeSelf(), BinaryVersion: wire.BinaryVersion})
	if refused, isRefused := errors.AsType[*transport.RefusedError](err); isRefused {
		if s.GetLayout() != nil {
			return err // a peer has dialled meanwhile, so the member that the refusal names is this process
		}
		if code := refused.Failure.Code; code == wire.Code_CODE_INVALID || code == wire.Code_CODE_PERMISSION_DENIED {
			return fmt.Errorf("%w: %w", errJoinRefused, err)
		}
	}
	layout := response.GetLayout()
	if layout == nil {
		layout = s.fetchLayoutAsAbsentMember(ctx, address)
	}
	if layout == nil {
		return fmt.Errorf("join through %s: %w", address, err)
	}
	if failure := s.adoptLayout(layout, true); failure != nil {
		return fmt.Errorf("%w the cluster of %s: %s", errJoinRefused, address, failure.Message)
	}
	s.mergeLayoutOnceStarted(ctx, layout)
	return nil
}

// fetchLayoutAsAbsentMember returns the layout of the server at address if it lists this server's name and no
// process answers as that member, and otherwise nil. A join needs shard 0, which may be waiting for this very
// member after it has lost its disk and its address.
func (s *Server) fetchLayoutAsAbsentMember(ctx context.Context, address string) *wire.Layout {
	response, err := s.callAdmin(ctx, address, &wire.AdminRequest{GetLayout: true})
	if err != nil || response.Layout == nil {
		return nil
	}
	member := response.Layout.FindServerByName(s.config.Name)
	if member == nil || response.Layout.IsForgotten(member.Id) || s.mayMemberBeRunning(ctx, response.Layout, member) {
		return nil
	}
	return response.Layout
}

// mayMemberBeRunning reports whether another process at member's address is that member of layout's cluster, or
// is starting and may become it.
func (s *Server) mayMemberBeRunning(ctx context.Context, layout *wire.Layout, member *wire.ServerInfo) bool {
	response, err := s.callAdmin(ctx, member.Address, &wire.AdminRequest{GetLayout: true})
	if refused, isRefused := errors.AsType[*transport.RefusedError](err); isRefused {
		return refused.Failure.Code == wire.Code_CODE_UNAVAILABLE
	}
	if response.GetServerName() != member.Name {
		return false
	}
	// This process answers without a layout, unless it advertises the address of another.
	return response.Layout == nil && member.Address != s.GetAddress() || response.Layout.GetClusterId() == layout.ClusterId
}

func (s *Server) callAdmin(ctx context.Context, address string, request *wire.AdminRequest) (*wire.AdminResponse, error) {
	ctx, cancel := context.WithTimeout(ctx, membershipTimeout)
	defer cancel()
	return transport.CallAdmin(ctx, address, "", s.getPeerOptions(), request)
}
