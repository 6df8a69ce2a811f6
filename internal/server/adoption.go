package server

import (
	"context"
	"errors"
	"sync"
	"sync/atomic"
	"time"

	"github.com/dalmoor-freight/qgraph/internal/base/wire"
	"github.com/dalmoor-freight/qgraph/internal/net/transport"
)

// adoptionTimeout is below transport.HandshakeTimeout, so that the dialling peer gets an answer.
const adoptionTimeout = 3 * time.Second

const layoutPollInterval = 2 * time.Millisecond

// newIdentity returns this server's identity in a layout that came from the network.
func (s *Server) newIdentity(layout *wire.Layout) (*identity, *wire.Failure) {
	if err := checkLayout(layout); err != nil {
		return nil, wire.NewFailure(wire.Code_CODE_INVALID, "%v", err)
	}
	self := layout.FindServerByName(s.config.Name)
	if self == nil || layout.IsForgotten(self.Id) {
		return nil, wire.NewFailure(wire.Code_CODE_INVALID, "cluster %016x has no server named %q", layout.ClusterId, s.config.Name)
	}
	return &identity{server: self.Id, name: s.config.Name, layout: layout}, nil
}

// adoptLayout makes layout's cluster this server's if it has none, which starts the node. It
// fails if the server belongs to another cluster. isRunning says that layout came from a running member.
func (s *Server) adoptLayout(layout *wire.Layout, isRunning bool) *wire.Failure {
	if err := checkLayout(layout); err != nil {
		return wire.NewFailure(wire.Code_CODE_INVALID, "%v", err)
	}
	if s.GetLayout() == nil {
		created, failure := s.newIdentity(layout)
		if failure != nil {
			return failure
		}
		isCreated, err := s.directory.createIdentity(created, isRunning)
		if errors.Is(err, errSuperseded) {
			return wire.NewFailure(wire.Code_CODE_STALE, "%v", err)
		} else if err != nil {
			s.fail(err)
			return wire.NewFailure(wire.Code_CODE_UNAVAILABLE, "%v", err)
		}
		if isCreated {
			close(s.adopted)
		}
	}
	if own := s.GetLayout(); own.ClusterId != layout.ClusterId || len(own.Shards) != len(layout.Shards) {
		return wire.NewFailure(wire.Code_CODE_INVALID, "server %s belongs to cluster %016x with %d shards, not %016x with %d",
			s.config.Name, own.ClusterId, len(own.Shards), layout.ClusterId, len(layout.Shards))
	}
	return nil
}

// mergeLayoutOnceStarted waits until the node runs, and gives it layout.
func (s *Server) mergeLayoutOnceStarted(ctx context.Context, layout *wire.Layout) {
	select {
	case <-s.started:
		s.MergeLayout(layout)
	case <-ctx.Done():
	}
}

// waitForFirstStart delays a peer's handshake while this server starts in a cluster that it has just adopted. A
// refusal would count as a failure, and the first server of a new cluster would take the leadership of every shard.
func (s *Server) waitForFirstStart(ctx context.Context) {
	if !s.isNew || s.GetLayout() == nil {
		return
	}
	select {
	case <-s.started:
	case <-time.After(adoptionTimeout):
	case <-ctx.Done():
	}
}

// mergeLayoutDurably handles AdminRequest.merge_layout. It returns once the identity file has layout's version and fence.
func (s *Server) mergeLayoutDurably(ctx context.Context, layout *wire.Layout) *wire.Failure {
	if failure := s.adoptLayout(layout, false); failure != nil {
		return failure
	}
	if wire.Equal(s.directory.getIdentity().layout, layout) {
		return nil // so `qgraph init` starts the other servers while this one starts
	}
	ctx, cancel := context.WithTimeout(ctx, adoptionTimeout)
	defer cancel()
	s.mergeLayoutOnceStarted(ctx, layout)
	isSaved := func(saved *wire.Layout) bool {
		return saved.Version >= layout.Version && saved.Fence.GetTerm() >= layout.Fence.GetTerm()
	}
	for !isSaved(s.directory.getIdentity().layout) {
		select {
		case <-time.After(layoutPollInterval):
		case <-ctx.Done():
			return wire.NewFailure(wire.Code_CODE_UNAVAILABLE, "server %s has not saved the layout yet", s.config.Name)
		}
	}
	return nil
}

// adoptPeerLayout joins the cluster of a peer that has dialled this server. The server's disk was
// wiped, or the cluster is being created.
func (s *Server) adoptPeerLayout(ctx context.Context, hello *wire.PeerHello) *wire.Failure {
	if !s.isFetching.CompareAndSwap(false, true) {
		return s.newNotRunningFailure()
	}
	defer s.isFetching.Store(false)
	ctx, cancel := context.WithTimeout(ctx, adoptionTimeout)
	defer cancel()
	response, err := transport.CallAdmin(ctx, hello.Address, "", s.getPeerOptions(), &wire.AdminRequest{GetLayout: true})
	if err != nil {
		return wire.NewFailure(wire.Code_CODE_UNAVAILABLE, "server %s has no layout, and cannot fetch one: %v", s.config.Name, err)
	}
	layout := response.Layout
	if layout == nil || layout.ClusterId != hello.ClusterId || layout.FindServer(hello.TargetServer).GetName() != s.config.Name {
		return wire.NewFailure(wire.Code_CODE_INVALID, "this server is named %q, which is not server %d of cluster %016x", s.config.Name, hello.TargetServer, hello.ClusterId)
	}
	if s.isRemovedAtJoinAddress(ctx, hello) {
		s.logger.Warn("refused a peer that does not know that this name's former server was removed", "peer_address", hello.Address)
		return wire.NewFailure(wire.Code_CODE_INVALID, "server %d of cluster %016x has been removed", hello.TargetServer, hello.ClusterId)
	}
	return s.adoptLayout(layout, true)
}

// isRemovedAtJoinAddress reports whether a server at Config.JoinAddresses knows that the ID which a peer has dialled is
// removed. That peer has missed the removal, and this server has to join with a new ID.
func (s *Server) isRemovedAtJoinAddress(ctx context.Context, hello *wire.PeerHello) bool {
	ctx, cancel := context.WithTimeout(ctx, adoptionTimeout/3)
	defer cancel()
	var isRemoved atomic.Bool
	var calls sync.WaitGroup
	for _, address := range s.config.JoinAddresses {
		calls.Go(func() {
			response, _ := s.callAdmin(ctx, address, &wire.AdminRequest{GetLayout: true}) // a silent server knows nothing
			if layout := response.GetLayout(); layout.GetClusterId() == hello.ClusterId && layout.IsRemoved(hello.TargetServer) {
				isRemoved.Store(true)
			}
		})
	}
	calls.Wait()
	return isRemoved.Load()
}
