package node

import "github.com/dalmoor-freight/qgraph/internal/base/wire"

// MetadataCache is the server's copy of the cluster's metadata. Every batch carries its version, so a server that has
// missed a change learns that from the first batch of one that has not.
type MetadataCache interface {
	Get() *wire.Metadata
	ObserveVersion(server uint32, version uint64)
}

// SetMetadataCache precedes Start.
func (n *Node) SetMetadataCache(cache MetadataCache) { n.metadata = cache }

// readMetadata brings the state that the metadata determines up to date.
func (n *Node) readMetadata() {
	var cached *wire.Metadata
	if n.metadata != nil {
		cached = n.metadata.Get()
	}
	if version := cached.GetVersion(); version == 0 || version != n.process.MetadataVersion {
		n.process.MetadataVersion, n.process.ChangeRetention = version, cached.FindChangeRetention(n.process.Layout)
	}
}

func (n *Node) writeMetadataVersion(batch *wire.PeerBatch) {
	if n.metadata != nil && !batch.PathProbe {
		batch.MetadataVersion = n.metadata.Get().GetVersion()
	}
}

func (n *Node) readMetadataVersion(from uint32, batch *wire.PeerBatch) {
	if batch.MetadataVersion != 0 && n.metadata != nil {
		n.metadata.ObserveVersion(from, batch.MetadataVersion)
	}
}
