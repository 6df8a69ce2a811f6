package controller

import (
	"cmp"
	"slices"
	"time"

	"github.com/dalmoor-freight/qgraph/internal/base/shardview"
	"github.com/dalmoor-freight/qgraph/internal/base/wire"
)

// maxUnrecordedOutage is how long an outage lasts before it is stored, so that a restart changes no layout.
const maxUnrecordedOutage = 3 * time.Second

// maxReceiverStall is how long a disk may make no progress before its server's incoming replicas go elsewhere. A disk that
// is only slow, perhaps because of those copies, keeps them.
const maxReceiverStall = 10 * time.Second

// An outage ends once the server has worked for Config.ReplaceAfter divided by stabilityDivisor. So the failures of
// a server that keeps crashing add up to one outage.
const stabilityDivisor = 10

// outageTracker measures for how long each server has been of no use to its shards: it does not answer, is
// partitioned from their leaders, has a stalled disk, or does not catch up. It measures in cluster time, and stores the start of
// each outage in the layout, so a change of controller does not restart Config.ReplaceAfter.
type outageTracker struct {
	replaceAfter time.Duration
	outages      []*wire.Outage // ascending by server; the elements are shared with layouts, and never changed
	clusterTime  uint64         // of the last update; 0 before the first
	// copiedBytes has, by server, the highest result of countCopiedBytes since it last gained a voting replica.
	copiedBytes map[uint32]uint64
	// recoveryTimes has the cluster time since which each server works whose outage has not ended yet.
	recoveryTimes map[uint32]uint64
	hasRelapsed   map[uint32]bool // by server: it has worked and failed again during its outage
	liveness      livenessTracker
}

func findOutage(outages []*wire.Outage, id uint32) *wire.Outage {
	if index := slices.IndexFunc(outages, func(outage *wire.Outage) bool { return outage.Server == id }); index >= 0 {
		return outages[index]
	}
	return nil
}

// updateOutages returns the downtime of each server that is down or partitioned, and of each one whose
// catch-up or disk has made no progress for replaceAfter.
func (t *outageTracker) updateOutages(seen *observation, clusterTime uint64) map[uint32]time.Duration {
	votingCounts, missingCounts := countVotingReplicas(seen.shards)
	partitioned := shardview.FindPartitionedServers(seen.shards)
	previous, downtimes := t.outages, map[uint32]time.Duration{}
	if t.clusterTime == 0 {
		previous = seen.layout.Outages
	}
	t.liveness.recordReports(seen, partitioned, t.replaceAfter/stabilityDivisor)
	isWidespread := len(previous) > int(seen.layout.FaultTolerance)
	copiedBytes, highestCopiedBytes := countCopiedBytes(seen.shards), t.copiedBytes
	t.outages, t.clusterTime, t.copiedBytes = nil, clusterTime, map[uint32]uint64{}
	recoveryTimes, hasRelapsed := t.recoveryTimes, t.hasRelapsed
	t.recoveryTimes, t.hasRelapsed = map[uint32]uint64{}, map[uint32]bool{}
	for _, server := range seen.layout.Servers {
		id := server.Id
		outage, isReachable := findOutage(previous, id), seen.reports[id] != nil && !partitioned[id]
		// A server that has recovered receives replicas, and seems to lack each one until its next report.
		isWorking := isReachable && seen.reports[id].Status.GetDiskStallTime() == 0 && (missingCounts[id] == 0 || recoveryTimes[id] != 0)
		recoveryTime := cmp.Or(recoveryTimes[id], clusterTime)
		isStable := isWorking && (outage == nil || t.getTimeSince(recoveryTime) >= t.replaceAfter/stabilityDivisor)
		if seen.layout.IsForgotten(id) || isStable {
			continue
		}
		if t.hasRelapsed[id] = hasRelapsed[id] || !isWorking && recoveryTimes[id] != 0; isWorking {
			t.recoveryTimes[id] = recoveryTime
		}
		hasGainedReplica := votingCounts[id] > outage.GetVotingReplicaCount()
		if !hasGainedReplica {
			t.copiedBytes[id] = max(copiedBytes[id], highestCopiedBytes[id])
		}
		if isReachable && (hasGainedReplica || copiedBytes[id] > highestCopiedBytes[id]) {
			votingCount := max(votingCounts[id], outage.GetVotingReplicaCount())
			outage = &wire.Outage{Server: id, StartTime: clusterTime, VotingReplicaCount: votingCount}
		} else if outage == nil {
			outage = &wire.Outage{Server: id, StartTime: clusterTime}
		}
		runningTime := t.liveness.getRunningTime(id, isWidespread)
		if runningTime > outage.StartTime && !isWorking {
			outage = &wire.Outage{Server: id, StartTime: min(runningTime, clusterTime), VotingReplicaCount: outage.VotingReplicaCount}
		}
		hasRunRecently := runningTime != 0 && t.getTimeSince(runningTime) < t.replaceAfter
		t.outages = append(t.outages, outage)
		switch downtime := t.getTimeSince(outage.StartTime); {
		case server.Lost && !hasRunRecently && (!isReachable || t.hasRelapsed[id]): // an earlier step or controller has waited for it
			downtimes[id] = max(downtime, t.replaceAfter)
		case !isReachable || !isWorking && downtime >= t.replaceAfter:
			downtimes[id] = downtime
		}
	}
	return downtimes
}

// findStalledServers returns placement.Cluster.IsStalled, as of the last update.
func (t *outageTracker) findStalledServers() map[uint32]bool {
	isStalled := map[uint32]bool{}
	for id, stallTime := range t.liveness.diskStallTimes {
		if t.getTimeSince(stallTime) >= maxReceiverStall {
			isStalled[id] = true
		}
	}
	return isStalled
}

func (t *outageTracker) getTimeSince(startTime uint64) time.Duration {
	// Cluster time can step back when every server restarts.
	return time.Duration(t.clusterTime-min(startTime, t.clusterTime)) * time.Microsecond
}

// listDurableOutages returns the next value of layout.Outages.
func (t *outageTracker) listDurableOutages(layout *wire.Layout) []*wire.Outage {
	return slices.DeleteFunc(slices.Clone(t.outages), func(outage *wire.Outage) bool {
		isStored := wire.Equal(outage, findOutage(layout.Outages, outage.Server))
		minDuration := t.replaceAfter / 4
		if t.liveness.diskStallTimes[outage.Server] == 0 { // a slow disk restarts its outage with each sync
			minDuration = min(minDuration, maxUnrecordedOutage)
		}
		isShort := t.getTimeSince(outage.StartTime) < minDuration
		if _, isWorking := t.recoveryTimes[outage.Server]; isWorking {
			return findOutage(layout.Outages, outage.Server) == nil
		}
		return !isStored && isShort
	})
}

// countCopiedBytes sums, by server ID, the progress of the transfers in the shards in which it is catching up.
func countCopiedBytes(shards []shardview.Shard) map[uint32]uint64 {
	copiedBytes := map[uint32]uint64{}
	for _, shard := range shards {
		for _, voter := range shard.Latest.GetConfiguration().GetVoters() {
			if shard.Leader != 0 && shard.GetVoterState(voter) == shardview.CatchingUp {
				copiedBytes[voter.Server] += shard.Latest.TransferredBytes
			}
		}
	}
	return copiedBytes
}

// countVotingReplicas counts, by server ID, the shards with a leader in which a voter accepts entries, and
// those in which it does not.
func countVotingReplicas(shards []shardview.Shard) (votingCounts, missingCounts map[uint32]uint32) {
	votingCounts, missingCounts = map[uint32]uint32{}, map[uint32]uint32{}
	for _, shard := range shards {
		if shard.Leader == 0 {
			continue
		}
		for _, voter := range shard.Latest.GetConfiguration().GetVoters() {
			switch shard.GetVoterState(voter) {
			case shardview.Working, shardview.Relayed, shardview.Damaged:
				votingCounts[voter.Server]++
			default:
				missingCounts[voter.Server]++
			}
		}
	}
	return votingCounts, missingCounts
}
