package node

import (
	"github.com/dalmoor-freight/qgraph/internal/base/buffer"
	"github.com/dalmoor-freight/qgraph/internal/base/rwset"
	"github.com/dalmoor-freight/qgraph/internal/base/wire"
	"github.com/dalmoor-freight/qgraph/internal/protocol/scheduler"
)

// FunctionCatalog is the server's list of deployed functions in a cluster below version 3. Every batch carries its
// generation, so a server that has missed a deployment learns that before it can lead a shard again.
type FunctionCatalog interface {
	GetGeneration() uint64
	ObserveGeneration(server uint32, generation uint64)
}

// SetFunctionCatalog precedes Start.
func (n *Node) SetFunctionCatalog(catalog FunctionCatalog) { n.functions = catalog }

func (n *Node) writeCatalogGeneration(batch *wire.PeerBatch) {
	if n.functions != nil && !batch.PathProbe {
		batch.CatalogGeneration = n.functions.GetGeneration()
	}
}

func (n *Node) readCatalogGeneration(from uint32, batch *wire.PeerBatch) {
	if batch.CatalogGeneration != 0 && n.functions != nil {
		n.functions.ObserveGeneration(from, batch.CatalogGeneration)
	}
}

// ReadConcurrently implements callworker.Replicas. Unlike most methods, it may be called from any goroutine.
func (n *Node) ReadConcurrently(shard uint32, key string, keyHash, minVersion uint64, memory *buffer.Arena, item *wire.Item) (found bool) {
	return n.shards.ReadConcurrently(shard, key, keyHash, minVersion, memory, item)
}

// FindVotedVersion implements callworker.Replicas. It too may be called from any goroutine.
func (n *Node) FindVotedVersion(shard uint32, keyHash uint64) uint64 {
	return n.shards.FindVotedVersion(shard, keyHash)
}

// InspectCall implements callworker.Replicas. It too may be called from any goroutine.
func (n *Node) InspectCall(shard uint32, id wire.AttemptID) (isLeader, isRefused bool) {
	return n.shards.InspectCall(shard, id)
}

// IsBlockedByOutage implements callworker.Replicas. It too may be called from any goroutine.
func (n *Node) IsBlockedByOutage(accesses []rwset.Access) bool {
	return n.frontend.IsBlockedByOutage(accesses)
}

// GetCallLoad implements callworker.Replicas. It too may be called from any goroutine.
func (n *Node) GetCallLoad() scheduler.CallLoad { return n.process.Scheduler.GetCallLoad() }

// FlushClient handles the queued inputs, and passes one client's responses to Environment.SendToClient. A flush must
// follow. What a client inside the server sends in between joins that flush.
func (n *Node) FlushClient(client uint32) {
	n.readMetadata()
	n.handleQueuedInputs()
	n.frontend.FlushClient(client, n.sendToClient)
}
