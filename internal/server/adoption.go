package server

import (
	"context"
	"time"

	"github.com/dalmoor-freight/qgraph/internal/transport"
	"github.com/dalmoor-freight/qgraph/internal/wire"
)

// adoptionTimeout is below transport.HandshakeTimeout, so that the dialling peer gets an answer.
const adoptionTimeout = 3 * time.Second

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

// adoptLayout makes layout's cluster this server's if it has none, and waits until the node runs. It
// fails if the server belongs to another cluster.
func (s *Server) adoptLayout(ctx context.Context, layout *wire.Layout) *wire.Failure {
	if err := checkLayout(layout); err != nil {
		return wire.NewFailure(wire.Code_CODE_INVALID, "%v", err)
	}
	if s.GetLayout() == nil {
		created, failure := s.newIdentity(layout)
		if failure != nil {
			return failure
		}
		isCreated, err := s.directory.createIdentity(created)
		if err != nil {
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
	select {
	case <-s.started:
		return nil
	case <-ctx.Done():
		return s.newNotRunningFailure()
	}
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
	return s.adoptLayout(ctx, layout)
}
