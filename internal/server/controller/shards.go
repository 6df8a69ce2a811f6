package controller

import (
	"slices"

	"github.com/dalmoor-freight/qgraph/internal/base/placement"
	"github.com/dalmoor-freight/qgraph/internal/base/shardview"
	"github.com/dalmoor-freight/qgraph/internal/base/wire"
)

// collectShards returns the view of each shard that follows from reports, which are keyed by server ID.
func collectShards(layout *wire.Layout, reports map[uint32]*wire.AdminResponse) []shardview.Shard {
	statuses := shardview.Statuses{}
	for id, report := range reports {
		if isRunning(reports, id) {
			statuses[id] = report.Status
		}
	}
	return shardview.Collect(layout, statuses)
}

// isRunning reports whether the server has answered as a member with the given ID.
func isRunning(reports map[uint32]*wire.AdminResponse, id uint32) bool {
	return reports[id].GetStatus().GetServer() == id
}

// getShardState returns the shard as its leader sees it.
func getShardState(shard shardview.Shard) placement.ShardState {
	if shard.Leader == 0 {
		return placement.ShardState{}
	}
	configuration := shard.Latest.GetConfiguration()
	voters, isChanging := configuration.GetVoters(), !shard.Latest.ConfigurationChosen
	if outgoing := configuration.GetOutgoing(); len(outgoing) > 0 {
		voters, isChanging = outgoing, true
	}
	return placement.ShardState{Leader: shard.Leader, Voters: shardview.ListServers(voters), IsChanging: isChanging}
}

// estimateShardBytes returns the median size of each shard's replicas, which is insensitive to one
// that awaits a compaction or is still being copied.
func estimateShardBytes(shardCount int, reports map[uint32]*wire.AdminResponse) []uint64 {
	sizes := make([][]uint64, shardCount)
	for _, report := range reports {
		for shard, size := range report.ShardBytes {
			if int(shard) < shardCount {
				sizes[shard] = append(sizes[shard], size)
			}
		}
	}
	medians := make([]uint64, shardCount)
	for shard, replicaSizes := range sizes {
		if slices.Sort(replicaSizes); len(replicaSizes) > 0 {
			medians[shard] = replicaSizes[len(replicaSizes)/2]
		}
	}
	return medians
}
