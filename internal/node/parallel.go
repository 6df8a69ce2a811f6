package node

import "github.com/dalmoor-freight/qgraph/internal/lane"

// While the lanes are forked, the Node goes on with all that needs no replica: it receives routine
// batches, serves clients, coordinates and sends. Anything else joins the lanes first, or is deferred
// until they are joined. See journal/lanes.md.

func (n *Node) isWorthForking() bool {
	if len(n.laneInboxes) == 1 {
		return false
	}
	const inputsPerBacklog = 8
	workCount := 0
	for index, l := range n.paxos.Lanes {
		workCount += len(n.laneInboxes[index].queued) + l.CountWork() + inputsPerBacklog*l.CountDueBacklogs()
	}
	// Parallel lanes cost half as much CPU again, so only a loop that stays behind uses them. That makes
	// its batches smaller, hence the lower limit for going on.
	const smoothingFactor = 32
	limit := float64(n.limits.SaturatedInputs)
	if workCount > 0 {
		n.inputsPerFlush += (min(float64(workCount), 2*limit) - n.inputsPerFlush) / smoothingFactor
	}
	n.isBehind = n.inputsPerFlush >= limit || n.isBehind && n.inputsPerFlush >= limit/2
	return n.isBehind && workCount >= n.limits.MinParallelInputs && n.env.HasIdleCores()
}

func (n *Node) forkLanes() {
	n.appendLog()
	n.maintainCache()
	for index := range n.laneInboxes {
		n.laneInboxes[index].takeQueued()
	}
	n.process.Counters.ParallelFlushes++
	n.lanes.Fork()
	n.env.StartParallelWork(len(n.laneInboxes), n.runLane)
}

func (n *Node) runLane(index int) {
	n.handleTakenInputs(index)
	n.paxos.Lanes[index].Flush()
	n.paxos.Lanes[index].ApplyBacklogs()
}

func (n *Node) joinLanes() {
	if n.lanes.IsForked() {
		n.env.WaitForParallelWork()
		n.lanes.Join()
	}
}

// joiningEnvironment defers the completions of asynchronous work until the lanes are joined.
type joiningEnvironment struct {
	Environment
	lanes *lane.Set
}

func (e *joiningEnvironment) RunAsync(work func() error, done func()) {
	e.Environment.RunAsync(work, func() { e.lanes.RunExclusively(done) })
}
