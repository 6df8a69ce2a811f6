package controller

import (
	"time"

	"github.com/dalmoor-freight/qgraph/internal/base/shardview"
)

// A smaller rise of a disk's stall time may be only the drift of its server's clock, and must not change the stored outage.
const maxStallTimeDriftMicroseconds = 1_000_000

// livenessTracker tells a server that is short of CPU from one that is down. Polls of either fail, and its peers suspect
// it, but only the first still answers them eventually. Replacing it would add to the load.
type livenessTracker struct {
	// contactTimes has, by server, the last cluster time at which a process of it that had run for long enough answered a peer.
	contactTimes  map[uint32]uint64
	installCounts map[uint32]uint64 // as of each server's last report
	// isStalled has the servers that answer and catch up, but have installed no replica since their previous report.
	isStalled map[uint32]bool
	// diskStallTimes has the nonzero results of wire.NodeStatus.GetDiskStallTime, by server.
	diskStallTimes map[uint32]uint64
}

// recordReports ignores the processes that are known to have run for less than minUptime, since they may keep crashing.
func (t *livenessTracker) recordReports(seen *observation, partitioned map[uint32]bool, minUptime time.Duration) {
	if t.contactTimes == nil {
		t.contactTimes, t.installCounts = map[uint32]uint64{}, map[uint32]uint64{}
	}
	previousStallTimes := t.diskStallTimes
	t.isStalled, t.diskStallTimes = map[uint32]bool{}, map[uint32]uint64{}
	catchingUp := findCatchingUpServers(seen.shards)
	for id, report := range seen.reports {
		if partitioned[id] { // its contacts may be on its own side
			continue
		}
		if stallTime := report.Status.GetDiskStallTime(); stallTime != 0 {
			if previous := previousStallTimes[id]; previous != 0 && stallTime < previous+maxStallTimeDriftMicroseconds {
				stallTime = previous
			}
			t.diskStallTimes[id] = stallTime
		}
		installCount := report.Status.Counters["checkpoints_installed"]
		t.isStalled[id], t.installCounts[id] = catchingUp[id] && installCount <= t.installCounts[id], installCount
		contacts := report.Status.Contacts
		for index, server := range contacts.GetServers() {
			if last := contacts.LastTimes[index]; last >= contacts.FirstTimes[index]+uint64(minUptime.Microseconds()) {
				t.contactTimes[server] = max(t.contactTimes[server], last)
			}
		}
	}
}

// getRunningTime returns the last cluster time at which the server is known to have been of use, or 0. One that catches up
// must also make progress, unless isWidespread: then so many servers are in trouble that the cause is not in this one.
func (t *livenessTracker) getRunningTime(id uint32, isWidespread bool) uint64 {
	if stallTime, isDiskStalled := t.diskStallTimes[id]; isDiskStalled {
		return stallTime
	}
	if t.isStalled[id] && !isWidespread {
		return 0
	}
	return t.contactTimes[id]
}

func findCatchingUpServers(shards []shardview.Shard) map[uint32]bool {
	catchingUp := map[uint32]bool{}
	for _, shard := range shards {
		for _, voter := range shard.Latest.GetConfiguration().GetVoters() {
			if shard.Leader != 0 && shard.GetVoterState(voter) == shardview.CatchingUp {
				catchingUp[voter.Server] = true
			}
		}
	}
	return catchingUp
}
