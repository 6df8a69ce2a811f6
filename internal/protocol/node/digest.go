package node

import "github.com/dalmoor-freight/qgraph/internal/base/wire"

// StartDigest makes every replica of a shard digest its state at one log index. It returns false if
// this server does not lead the shard.
func (n *Node) StartDigest(request *wire.DigestRequest) bool {
	n.joinExecutors()
	return int(request.Shard) < len(n.replicas) && n.shards.StartDigest(request)
}

// GetDigest returns this server's result of a StartDigest, or nil if it has not applied that entry.
func (n *Node) GetDigest(request *wire.DigestRequest) *wire.Digest {
	n.joinExecutors()
	if int(request.Shard) >= len(n.replicas) {
		return nil
	}
	return n.shards.GetDigest(request)
}
