package node

import "time"

// idleDelay is how long a server must have had no work to be idle. The protocol's short timers have then ended,
// and the long ones tolerate rare ticks.
const idleDelay = time.Second

// idleDetector finds out whether a server does more than exchange pings.
type idleDetector struct {
	inputCount      uint64 // of those queued for an executor or the session server
	eventCount      uint64 // of inputs, messages sent and log batches, at the last flush
	activeAt        time.Duration
	skipsTicksUntil time.Duration
}

// updateIdleness ends a flush.
func (n *Node) updateIdleness() {
	d, self := &n.idle, n.process.Server
	issuedSequence, syncedSequence := n.paxos.GetLogSequences()
	eventCount := d.inputCount + n.process.Counters.MessagesSent + issuedSequence
	if eventCount != d.eventCount || syncedSequence < issuedSequence || n.commits.CountRows() > 0 ||
		len(n.incoming)+len(n.outgoing) > 0 || n.process.Scheduler.HasWork() || n.feed.HasWork() || n.paxos.HasBlockedReplica() || !n.links.CanTakeWork(self) {
		d.eventCount, d.activeAt = eventCount, n.process.Now
	}
	d.skipsTicksUntil = n.links.PlanTick(n.IsIdle())
}

// IsIdle reports whether the server has only exchanged pings for a while.
func (n *Node) IsIdle() bool { return n.process.Now-n.idle.activeAt >= idleDelay }

// GetEarliestTickTime returns the time on the environment's clock before which it may omit the calls of Tick.
// Each flush can change it.
func (n *Node) GetEarliestTickTime() time.Duration { return n.startTime + n.idle.skipsTicksUntil }
