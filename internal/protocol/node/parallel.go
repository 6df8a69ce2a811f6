package node

import "github.com/dalmoor-freight/qgraph/internal/protocol/executor"

// While the executors are forked, the Node goes on with all that needs no replica: it receives routine
// batches, serves clients, coordinates and sends. Anything else joins the executors first, or is deferred
// until they are joined. See journal/lanes.md.

func (n *Node) isWorthForking() bool {
	if !n.env.ShouldRunInParallel() {
		return false
	}
	const inputsPerBacklog = 8
	workCount := 0
	for index, l := range n.paxos.Executors {
		workCount += len(n.executorInboxes[index].queued.inputs) + l.CountWork() + inputsPerBacklog*l.CountDueBacklogs()
	}
	return workCount >= n.limits.MinParallelInputs
}

func (n *Node) forkExecutors() {
	n.appendLog()
	n.maintainCache()
	for index := range n.executorInboxes {
		n.executorInboxes[index].takeQueued()
	}
	n.process.Counters.ParallelFlushes++
	n.executors.Fork()
	n.env.StartParallelWork(len(n.executorInboxes), n.runExecutor)
}

func (n *Node) runExecutor(index int) {
	n.handleTakenInputs(index)
	n.paxos.Executors[index].Flush()
	n.paxos.Executors[index].ApplyBacklogs()
}

func (n *Node) joinExecutors() {
	if n.executors.IsForked() {
		n.env.WaitForParallelWork()
		n.executors.Join()
	}
}

// joiningEnvironment defers the completions of asynchronous work until the executors are joined.
type joiningEnvironment struct {
	Environment
	executors *executor.Set
}

func (e *joiningEnvironment) RunAsync(work func() error, done func()) {
	e.Environment.RunAsync(work, func() { e.executors.RunExclusively(done) })
}
