package link

import (
	"slices"

	"github.com/dalmoor-freight/qgraph/internal/base/wire"
)

// A server without replicas monitors the replicas of shard 0, which do not monitor it. If only its own messages are lost, each of
// their batches seems to answer its pings, so it learns of its isolation only from their reports.

// replicaHolders caches the servers to which a layout gives a replica.
type replicaHolders struct {
	layout   *wire.Layout
	isHolder map[uint32]bool
}

// isMonitoredOneWay reports whether server monitors this one because it has no replica.
func (t *Table) isMonitoredOneWay(server uint32) bool {
	layout := t.process.Layout
	if len(layout.Shards) == 0 || !slices.Contains(layout.Shards[0].Servers, t.process.Server) {
		return false
	}
	if t.holders.layout != layout {
		t.holders = replicaHolders{layout, map[uint32]bool{}}
		for _, set := range layout.Shards {
			for _, holder := range set.Servers {
				t.holders.isHolder[holder] = true
			}
		}
	}
	return !t.holders.isHolder[server]
}
