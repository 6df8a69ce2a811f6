package node

import (
	"cmp"
	"slices"
	"time"

	"github.com/dalmoor-freight/qgraph/internal/base/wire"
	"github.com/dalmoor-freight/qgraph/internal/protocol/health"
	"github.com/dalmoor-freight/qgraph/internal/protocol/link"
)

// A link that has just returned may be relayed until its direct path is probed. The status omits that.
const minReportedRelayDuration = 1500 * time.Millisecond

// The gauges with the results of paxos.Host.CountUnjoinedShards.
const (
	UnjoinedShardsGauge = "unjoined_shards"
	AwaitedShardsGauge  = "unjoined_shards_awaited"
)

// LaggingVoterGauge is 1 while a voter on this server waits for a checkpoint, or receives one.
const LaggingVoterGauge = "has_lagging_voter"

// fitness decides whether the server should lead.
type fitness struct {
	isDegradedByRequest bool
	health              health.Tracker
	readDelay           time.Duration
	storageFullSince    time.Duration // 0 while the storage takes writes
	startedAt           time.Duration // of the first check, which follows the replay
	logProgress         logProgress
	certificate         certificateState
}

// SetReadDelay reports how long the oldest running read of the Store's disk has taken.
func (n *Node) SetReadDelay(delay time.Duration) { n.readDelay = delay }

// SetLoopTimes reports how the event loop has spent the time since the last Tick. It precedes each.
func (n *Node) SetLoopTimes(times health.LoopTimes) { n.links.SetLoopTimes(times) }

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

// HealthDelays are the parts of a server's health score, and its stolen delay.
type HealthDelays struct{ NearestRoundTrip, TickLag, Storage, Sync, Stolen time.Duration }

// GetHealthDelays tells why the server is slow, if it is.
func (n *Node) GetHealthDelays() HealthDelays {
	delays := HealthDelays{Sync: n.paxos.GetSyncDelay(), Stolen: n.links.GetStolenDelay()}
	delays.NearestRoundTrip, delays.TickLag, delays.Storage = n.links.GetScoreParts()
	return delays
}

// GetSilences is link.Table.GetSilences.
func (n *Node) GetSilences() []link.Silence { return n.links.GetSilences() }

// GetTickLateness returns how late the last call of Tick was.
func (n *Node) GetTickLateness() time.Duration { return n.links.GetTickLateness() }

// IsSlow reports whether this server is much slower than most of its replication peers.
func (n *Node) IsSlow() bool { return n.health.IsSlow() }

// IsStarved is link.Table.IsStarved.
func (n *Node) IsStarved() bool { return n.links.IsStarved() }

// IsCatchingUp reports whether this server has returned, and its replicas are not current yet.
func (n *Node) IsCatchingUp() bool { return n.links.IsCatchingUp(n.process.Server) }

// IsUnhealthySessionServer reports whether clients are better served by another server.
func (n *Node) IsUnhealthySessionServer() bool { return n.links.IsIsolated() || n.health.IsSlow() }

// measureFullDuration returns for how long the storage has refused writes.
func (n *Node) measureFullDuration() time.Duration {
	if !(*replicaOwner)(n).IsStorageFull() {
		n.storageFullSince = 0
		return 0
	}
	n.storageFullSince = cmp.Or(n.storageFullSince, n.process.Now)
	return n.process.Now - n.storageFullSince
}

func (n *Node) hasLaggingVoter() bool {
	isForVoter := func(t *incomingTransfer) bool { return !t.isEnded && t.data.replica.IsVoter() }
	return n.paxos.HasLaggingVoter() || slices.ContainsFunc(n.incoming, isForVoter)
}

func (n *Node) checkHealth() {
	n.startedAt = cmp.Or(n.startedAt, n.process.Now)
	n.recordLogProgress()
	n.links.SetStorageDelay(health.ComputeStorageDelay(n.readDelay, n.measureFullDuration()))
	n.process.RecentSyncLatency = max(n.paxos.EstimateSyncLatency(), n.paxos.GetSyncDelay())
	score, peerScores := n.links.GetHealthScores(n.paxos.GetSyncDelay())
	n.health.Update(n.process.Now, score, peerScores)

	// A server that leads has not been away. It is behind only on new replicas, or briefly.
	isBehind := n.paxos.IsBehind() || len(n.incoming) > 0
	wasCatchingUp := n.links.IsCatchingUp(n.process.Server)
	isCatchingUp := isBehind && (wasCatchingUp || n.shards.CountLeaders() == 0)
	if isCatchingUp != wasCatchingUp {
		n.links.SetCatchingUp(isCatchingUp)
		n.pingAllServers()
	}
	n.process.Scheduler.SetNeedsRepair(isCatchingUp || n.hasLaggingVoter())

	isDegraded := n.checkCertificate() || n.isDegradedByRequest || n.health.IsDegraded() || n.links.IsStarved()
	if isDegraded != n.links.IsDegraded(n.process.Server) {
		n.links.SetDegraded(isDegraded)
		n.pingAllServers()
	}
}

// GetRetainedLogBytes returns the size of the applied log entries in memory.
func (n *Node) GetRetainedLogBytes() int { return n.paxos.GetRetainedLogBytes() }

// GetStatus describes the server.
func (n *Node) GetStatus() *wire.NodeStatus { return n.CaptureStatus().CloneVT() }

// CaptureStatus is GetStatus, but its result shares immutable messages with the Node.
func (n *Node) CaptureStatus() *wire.NodeStatus {
	n.joinExecutors()
	state := n.process
	unjoinedCount, awaitedCount := n.paxos.CountUnjoinedShards()
	status := &wire.NodeStatus{
		Server: state.Server, Incarnation: state.Incarnation, Ready: awaitedCount == 0, Degraded: n.links.IsDegraded(state.Server),
		LayoutVersion: state.Layout.Version, Counters: n.executors.SumCounters(), RoutableShardCount: uint32(n.routes.CountRoutable()),
		CommitLatencyCounts: slices.Clone(state.CommitLatency[:]), LastBatchTimes: map[uint32]uint64{}, Contacts: n.links.ListContacts(),
		Gauges: map[string]uint64{
			"led_shards":                uint64(n.CountLedShards()),
			"attempts_in_progress":      uint64(n.commits.CountRows()),
			"cache_bytes":               uint64(n.cache.GetUsedBytes()),
			"retained_log_bytes":        uint64(n.paxos.GetRetainedLogBytes()),
			"stolen_delay_microseconds": uint64(n.links.GetStolenDelay().Microseconds()),
			"sync_latency_microseconds": uint64(n.paxos.GetSyncLatency().Microseconds()),
			"vote_latency_microseconds": uint64(n.commits.GetVoteLatency().Microseconds()),
			"damaged_replicas":          uint64(len(n.damagedShards)),
			"incoming_transfer_bytes":   uint64(n.countBufferedBytes()),
			"outgoing_transfers":        uint64(len(n.outgoing)),
			wire.UptimeGauge:            uint64((state.Now - cmp.Or(n.startedAt, state.Now)).Microseconds()),
			UnjoinedShardsGauge:         uint64(unjoinedCount),
			AwaitedShardsGauge:          uint64(awaitedCount),
		},
	}
	status.Gauges[LaggingVoterGauge] = 0
	if n.hasLaggingVoter() {
		status.Ready, status.Gauges[LaggingVoterGauge] = false, 1
	}
	if status.Gauges[wire.DiskStallGauge] = n.computeDiskStallTime(); status.GetDiskStallTime() != 0 || n.HasInvalidCertificate() {
		status.Ready = false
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
		status.LastBatchTimes[server.Id] = n.links.GetLastBatchTime(server.Id)
		if n.links.IsSuspected(server.Id) {
			status.SuspectedServers = append(status.SuspectedServers, server.Id)
		}
		if server.Id != state.Server && n.links.IsReplicationPeer(server.Id) && n.links.HasFailedRepeatedly(server.Id) {
			status.ServersOnProbation = append(status.ServersOnProbation, server.Id)
		}
		if n.links.IsRelayed(server.Id) && n.links.GetStableDuration(server.Id) >= minReportedRelayDuration {
			status.RelayedServers = append(status.RelayedServers, server.Id)
		}
	}
	n.shards.AddStatus(status)
	n.frontend.AddStatus(status)
	n.feed.AddStatus(status)
	state.Scheduler.AddStatus(status)
	n.recentPlacement.addGauges(status, state.Now)
	return status
}

func (n *Node) getReplicaStatus(data *replicaData) *wire.ReplicaStatus {
	if data == nil {
		return nil
	}
	status := data.replica.GetStatus()
	if status != nil {
		status.IsVoter = status.IsVoter && !data.replica.HasMissedConfiguration()
		status.AccessCount, status.LacksChanges = data.shard.GetAccessCount(), n.changes.GetShard(status.Shard).LacksChanges()
	}
	for _, t := range n.outgoing {
		if t.data == data && status != nil {
			status.TransferredBytes += uint64(t.sentBytes) + t.copiedChangeBytes
		}
	}
	return status
}
