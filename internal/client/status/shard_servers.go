package status

import (
	"context"

	"github.com/dalmoor-freight/qgraph/internal/base/wire"
)

// ShardServers names the servers of one shard.
type ShardServers struct {
	// Replicas are the leader's voters or, without a leader, the layout's replica set.
	Replicas []string `json:"replicas"`
	// Leader and LeaderAddress are empty if no server leads the shard.
	Leader        string `json:"leader"`
	LeaderAddress string `json:"leader_address"`
}

// FetchShardServers returns the servers of shard, in the cluster of the first server among addresses that answers.
func (c Caller) FetchShardServers(ctx context.Context, shard uint32, addresses ...string) (servers ShardServers, err error) {
	layout, err := c.FetchLayout(ctx, addresses...)
	if err != nil {
		return servers, err
	}
	answers, serverIDs := c.FetchStatuses(ctx, layout), layout.Shards[shard].Servers
	var leader *wire.ReplicaStatus
	for _, server := range layout.Servers {
		for _, replica := range answers[server.Id].Status.GetReplicas() {
			if replica.Shard == shard && replica.IsLeader && replica.AppliedIndex >= leader.GetAppliedIndex() {
				leader, servers.Leader, servers.LeaderAddress, serverIDs = replica, server.Name, server.Address, nil
			}
		}
	}
	for _, voter := range leader.GetConfiguration().GetVoters() {
		serverIDs = append(serverIDs, voter.Server)
	}
	for _, id := range serverIDs {
		servers.Replicas = append(servers.Replicas, layout.FindServer(id).GetName())
	}
	return servers, nil
}
