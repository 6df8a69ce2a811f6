package node

import (
	"slices"
	"time"

	"github.com/dalmoor-freight/qgraph/internal/wire"
)

// A server whose log sync takes this long, and much longer than its peers', hands its leadership over,
// and takes none for a recoveryPeriod after the last such sync. So does one that is distant.
const syncStallTimeout = 400 * time.Millisecond

// health decides whether the server should lead.
type health struct {
	isDegradedByRequest bool
	recovery            recoveryPeriod
}

// SetDegraded makes the server hand over all leadership and take none, or ends that.
func (n *Node) SetDegraded(isDegraded bool) {
	n.drainInboxes()
	n.isDegradedByRequest = isDegraded
	n.checkHealth()
}

// CountDegradedPredecessors returns the number of live, degraded servers with a lower ID than this one.
func (n *Node) CountDegradedPredecessors() (count int) {
	for _, server := range n.process.Layout.Servers {
		if server.Id < n.process.Server && n.links.IsAlive(server.Id) && n.links.IsDegraded(server.Id) {
			count++
		}
	}
	return count
}

// HasMoreTickLagThanPeers reports whether most replication peers are much less short of CPU.
func (n *Node) HasMoreTickLagThanPeers() bool { return n.links.HasMoreTickLagThanPeers() }

// IsUnhealthyHome reports whether clients are better served by another server.
func (n *Node) IsUnhealthyHome() bool { return n.links.IsCutOff() || n.links.IsDistant() }

func (n *Node) checkHealth() {
	n.process.RecentSyncLatency = max(n.paxos.EstimateSyncLatency(), n.paxos.GetSyncDelay())
	if n.paxos.GetSyncDelay() > syncStallTimeout && n.links.HasSlowerDiskThanPeers() || n.links.IsDistant() {
		n.recovery.recordStall(n.process.Now)
	}
	isDegraded := n.isDegradedByRequest || n.process.Now < n.recovery.endsAt
	if isDegraded != n.links.IsDegraded(n.process.Server) {
		n.links.SetDegraded(isDegraded)
		n.pingAllServers()
	}
}

// GetStatus describes the server.
func (n *Node) GetStatus() *wire.NodeStatus {
	n.joinLanes()
	state := n.process
	status := &wire.NodeStatus{
		Server: state.Server, Incarnation: state.Incarnation, Ready: true, Degraded: n.links.IsDegraded(state.Server),
		LayoutVersion: state.Layout.Version, Counters: n.lanes.SumCounters(), RoutableShardCount: uint32(n.routes.CountRoutable()),
		CommitLatencyCounts: slices.Clone(state.CommitLatency[:]),
		Gauges: map[string]uint64{
			"led_shards":                uint64(n.CountLedShards()),
			"attempts_in_progress":      uint64(n.commits.CountRows()),
			"cache_bytes":               uint64(n.cache.GetUsedBytes()),
			"retained_log_bytes":        uint64(n.paxos.GetRetainedLogBytes()),
			"sync_latency_microseconds": uint64(n.paxos.GetSyncLatency().Microseconds()),
			"vote_latency_microseconds": uint64(n.commits.GetVoteLatency().Microseconds()),
			"outgoing_transfers":        uint64(len(n.outgoing)),
		},
	}
	for number, data := range n.replicas {
		replica := n.getReplicaStatus(data)
		if replica != nil {
			status.Replicas = append(status.Replicas, replica)
		}
		if slices.Contains(state.Layout.Shards[number].Servers, state.Server) && (!replica.GetIsVoter() || replica.Leader == 0) {
			status.Ready = false
		}
	}
	for _, server := range state.Layout.Servers {
		if n.links.IsSuspected(server.Id) {
			status.SuspectedServers = append(status.SuspectedServers, server.Id)
		}
	}
	n.shards.AddStatus(status)
	n.home.AddStatus(status)
	return status.CloneVT() // other goroutines encode it, while the shards reuse the memory of closed votes
}

func (n *Node) getReplicaStatus(data *replicaData) *wire.ReplicaStatus {
	if data == nil {
		return nil
	}
	status := data.replica.GetStatus()
	for _, t := range n.outgoing {
		if t.data == data && status != nil {
			status.TransferredBytes += uint64(t.sentBytes)
		}
	}
	return status
}
