package node

import (
	"time"

	"github.com/dalmoor-freight/qgraph/internal/base/timeouts"
)

// diskStallTimeout is the delay from which a disk counts as stalled. A request that needs its server then times out.
const diskStallTimeout = timeouts.Backstop

// logProgress records when the write-ahead log has last completed a sync.
type logProgress struct {
	syncedSequence uint64
	syncedAt       time.Duration
}

// recordLogProgress is called on each tick.
func (n *Node) recordLogProgress() {
	if _, sequence := n.paxos.GetLogSequences(); sequence != n.logProgress.syncedSequence {
		n.logProgress = logProgress{sequence, n.process.Now}
	}
}

// computeDiskStallTime returns the value of wire.DiskStallGauge. A server acknowledges no entry while its log does not sync
// or its storage is full, and applies none that needs a pending read.
func (n *Node) computeDiskStallTime() uint64 {
	storeDelay, syncDelay := max(n.readDelay, n.measureFullDuration()), n.paxos.GetSyncDelay()
	if max(storeDelay, syncDelay) < diskStallTimeout {
		return 0
	}
	timeWithoutProgress := max(storeDelay, min(syncDelay, n.process.Now-n.logProgress.syncedAt))
	return uint64(max(int64(n.process.GetClusterTime())-timeWithoutProgress.Microseconds(), 1))
}
