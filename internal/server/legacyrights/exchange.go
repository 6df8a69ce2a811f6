package legacyrights

import (
	"context"
	"errors"
	"math/rand/v2"
	"slices"
	"time"

	"github.com/dalmoor-freight/qgraph/internal/base/wire"
	"github.com/dalmoor-freight/qgraph/internal/server/metadatacache"
)

const (
	gossipInterval  = time.Second
	gossipPeerCount = 2
)

// HandleExchange answers AdminRequest.exchange_revocations.
func (r *Rights) HandleExchange(request *wire.Revocations) (*wire.Revocations, *wire.Failure) {
	if clusterID := r.GetLayout().GetClusterId(); clusterID == 0 || clusterID != request.ClusterId {
		return nil, wire.NewFailure(wire.Code_CODE_UNAVAILABLE, "server %s is not a member of cluster %016x", r.ServerName, request.ClusterId)
	}
	if err := r.merge(request); err != nil {
		return nil, wire.NewFailure(wire.Code_CODE_INVALID, "%v", err)
	}
	list := r.list.Load()
	if slices.Equal(list.Digest, request.Digest) {
		return &wire.Revocations{Digest: list.Digest}, nil
	}
	return list, nil
}

// Exchange fetches the roles and revocations of peer.
func (r *Rights) Exchange(ctx context.Context, peer *wire.ServerInfo) error {
	response, err := r.CallPeer(ctx, peer, &wire.AdminRequest{GetLayout: true})
	if err != nil {
		return err
	}
	for fetched := response.Layout; fetched.GetClusterId() == r.GetLayout().ClusterId; {
		known := r.peerLayout.Load()
		if fetched.Version <= known.GetVersion() || r.peerLayout.CompareAndSwap(known, fetched) {
			break
		}
	}
	return r.fetchRevocations(ctx, peer)
}

func (r *Rights) fetchRevocations(ctx context.Context, peer *wire.ServerInfo) error {
	request := &wire.Revocations{ClusterId: r.GetLayout().ClusterId, Digest: r.list.Load().Digest}
	response, err := r.CallPeer(ctx, peer, &wire.AdminRequest{ExchangeRevocations: request})
	if err != nil {
		return err
	}
	return r.merge(response.Revocations)
}

// Run fetches the revocations of random peers, which this server may have missed while it was cut off. It returns when
// the cluster has version 3, or ctx ends. The server must have a cluster.
func (r *Rights) Run(ctx context.Context) {
	for !r.GetLayout().HasVersion(wire.Version3) {
		peers := r.ListPeers()
		rand.Shuffle(len(peers), func(i, j int) { peers[i], peers[j] = peers[j], peers[i] })
		peers = peers[:min(len(peers), gossipPeerCount)]
		metadatacache.RunForPeers(ctx, metadatacache.ExchangeTimeout, peers, len(peers), r.fetchRevocations)
		select {
		case <-ctx.Done():
			return
		case <-time.After(gossipInterval):
		}
	}
}

// CollectRevocations returns the entities of wire.RevocationKind. It fails unless every server gives its list.
func (r *Rights) CollectRevocations(ctx context.Context, _ *wire.Layout) (map[string][]byte, error) {
	peers := r.ListPeers()
	failures := metadatacache.RunForPeers(ctx, metadatacache.ExchangeTimeout, peers, len(peers), r.fetchRevocations)
	if err := errors.Join(failures...); err != nil {
		return nil, err
	}
	valueByName := map[string][]byte{}
	for name, generation := range r.list.Load().Generations {
		if generation%2 == 1 {
			valueByName[name] = nil
		}
	}
	return valueByName, nil
}

// CollectRoles returns the entities of wire.RoleKind.
func CollectRoles(_ context.Context, layout *wire.Layout) (map[string][]byte, error) {
	valueByName := map[string][]byte{}
	for _, role := range layout.Roles {
		valueByName[role.Name] = wire.Encode(role)
	}
	return valueByName, nil
}
