package controller

import (
	"slices"
	"time"

	"github.com/dalmoor-freight/qgraph/internal/base/placement"
	"github.com/dalmoor-freight/qgraph/internal/base/shardview"
	"github.com/dalmoor-freight/qgraph/internal/base/wire"
)

// observation is what one step of the rebalancer knows of the cluster.
type observation struct {
	layout    *wire.Layout
	reports   map[uint32]*wire.AdminResponse // of the servers that answer, by ID
	shards    []shardview.Shard
	states    []placement.ShardState // by shard
	downtimes map[uint32]time.Duration
	cluster   placement.Cluster
}

// isReleased reports whether no shard needs the server, or will. That is known only from leaders that
// follow this version of the layout and have a chosen, final configuration. A live server first deletes its
// replicas; one that is down or partitioned cannot learn that it should.
func (o *observation) isReleased(id uint32) bool {
	isLive := o.cluster.Health[id] == placement.Live
	for number, shard := range o.shards {
		state := o.states[number]
		if state.Leader == 0 || state.IsChanging || o.reports[state.Leader].Status.LayoutVersion < o.layout.Version {
			return false
		}
		if slices.Contains(state.Voters, id) || slices.Contains(shard.Desired, id) || !shard.IsIntactWithout(id) ||
			isLive && slices.Contains(shard.Holders, id) {
			return false
		}
	}
	return true
}
