package server

import (
	"context"

	"github.com/dalmoor-freight/qgraph/internal/base/wire"
	"github.com/dalmoor-freight/qgraph/internal/storage"
)

// estimateShardBytes returns the size on disk of the replicas in status. It runs as one of the
// instance's workers, so the store stays open.
func (s *Server) estimateShardBytes(ctx context.Context, status *wire.NodeStatus) map[uint32]uint64 {
	current, result := s.instance.Load(), make(chan map[uint32]uint64, 1)
	if current == nil {
		return nil
	}
	sizes := map[uint32]uint64{}
	estimate := func() (err error) {
		for _, replica := range status.GetReplicas() {
			keys := storage.KeyRange{Start: storage.EncodePartitionPrefix(replica.Shard, 0), End: storage.EncodePartitionPrefix(replica.Shard+1, 0)}
			if sizes[replica.Shard], err = current.store.EstimateBytes(keys); err != nil {
				return err
			}
		}
		return nil
	}
	current.call(ctx, func() { current.RunAsync(estimate, func() { result <- sizes }) })
	select {
	case estimated := <-result:
		return estimated
	case <-current.ctx.Done():
		return nil
	}
}

// handleDigestRequest handles AdminRequest.start_digest and get_digest.
func (s *Server) handleDigestRequest(ctx context.Context, request *wire.AdminRequest) (*wire.Digest, *wire.Failure) {
	current := s.instance.Load()
	var digest *wire.Digest
	isAccepted := true
	if current == nil || !current.call(ctx, func() {
		if request.StartDigest != nil {
			isAccepted = current.node.StartDigest(request.StartDigest)
		} else {
			digest = current.node.GetDigest(request.GetDigest)
		}
	}) {
		return nil, s.newNotRunningFailure()
	}
	if !isAccepted {
		return nil, wire.NewFailure(wire.Code_CODE_RETRY, "server %s does not lead shard %d", s.config.Name, request.StartDigest.Shard)
	}
	return digest, nil
}
