package controller

import (
	"slices"

	"github.com/dalmoor-freight/qgraph/internal/placement"
	"github.com/dalmoor-freight/qgraph/internal/wire"
)

// shardView is what the servers report about one shard.
type shardView struct {
	holders       []uint32              // servers with a replica
	replicas      []*wire.ReplicaStatus // parallel to holders
	leader        uint32
	leaderReplica *wire.ReplicaStatus // nil if leader is 0
}

// collectShards sorts the reports, which are keyed by server ID, by shard.
func collectShards(layout *wire.Layout, reports map[uint32]*wire.AdminResponse) []shardView {
	views := make([]shardView, len(layout.Shards))
	for _, server := range layout.Servers {
		for _, replica := range reports[server.Id].GetStatus().GetReplicas() {
			if int(replica.Shard) >= len(views) {
				continue
			}
			view := &views[replica.Shard]
			view.holders, view.replicas = append(view.holders, server.Id), append(view.replicas, replica)
			// Reports differ in age, so two servers may claim to lead.
			if replica.IsLeader && replica.AppliedIndex >= view.leaderReplica.GetAppliedIndex() {
				view.leader, view.leaderReplica = server.Id, replica
			}
		}
	}
	return views
}

func listVoterServers(voters []*wire.Voter) (servers []uint32) {
	for _, voter := range voters {
		servers = append(servers, voter.Server)
	}
	return servers
}

// getState returns the shard as its leader sees it.
func (v shardView) getState() placement.ShardState {
	configuration := v.leaderReplica.GetConfiguration()
	state := placement.ShardState{Leader: v.leader, Voters: listVoterServers(configuration.GetVoters()), IsChanging: !v.leaderReplica.GetConfigurationChosen()}
	if outgoing := configuration.GetOutgoing(); len(outgoing) > 0 {
		state.Voters, state.IsChanging = listVoterServers(outgoing), true
	}
	return state
}

// listReplicaSets returns the sets of servers whose quorum the shard may need: both sides of its
// leader's configuration, or else of any replica's, or else desired.
func (v shardView) listReplicaSets(desired *wire.ReplicaSet) (sets [][]uint32) {
	replicas := v.replicas
	if v.leader != 0 {
		replicas = []*wire.ReplicaStatus{v.leaderReplica}
	}
	for _, replica := range replicas {
		sets = append(sets, listVoterServers(replica.Configuration.GetVoters()), listVoterServers(replica.Configuration.GetOutgoing()))
	}
	if len(sets) == 0 {
		return [][]uint32{desired.Servers}
	}
	return sets
}

// isReleased reports whether no shard of layout needs the server, or will. That is known only from
// leaders that follow this version of the layout and have a chosen, final configuration.
func isReleased(layout *wire.Layout, id uint32, views []shardView, reports map[uint32]*wire.AdminResponse) bool {
	for shard, view := range views {
		state := view.getState()
		if state.Leader == 0 || state.IsChanging || reports[state.Leader].Status.LayoutVersion < layout.Version ||
			slices.Contains(slices.Concat(state.Voters, view.holders, layout.Shards[shard].Servers), id) {
			return false
		}
	}
	return true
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
