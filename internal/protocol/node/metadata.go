package node

import "github.com/dalmoor-freight/qgraph/internal/base/wire"

// MetadataCache is the server's copy of the cluster's metadata. Every batch carries its version, so a server that has
// missed a change learns that from the first batch of one that has not.
type MetadataCache interface {
	GetVersion() uint64
	ObserveVersion(server uint32, version uint64)
}

// SetMetadataCache precedes Start.
func (n *Node) SetMetadataCache(cache MetadataCache) { n.metadata = cache }

func (n *Node) writeMetadataVersion(batch *wire.PeerBatch) {
	if n.metadata != nil && !batch.PathProbe {
		batch.MetadataVersion = n.metadata.GetVersion()
	}
}

func (n *Node) readMetadataVersion(from uint32, batch *wire.PeerBatch) {
	if batch.MetadataVersion != 0 && n.metadata != nil {
		n.metadata.ObserveVersion(from, batch.MetadataVersion)
	}
}
