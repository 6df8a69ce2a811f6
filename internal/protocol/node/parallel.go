package node

import "github.com/dalmoor-freight/qgraph/internal/protocol/executor"

// The executors are forked twice in a busy flush (journal/helper-threads.md). They handle their inboxes while the Node waits, so a
// request takes no more flushes than on one thread. Then the followers apply while the Node goes on with all that needs no
// replica: it receives routine batches, serves clients and coordinates. Anything else joins the executors first, or is
// deferred until they are joined.

// executorTasks has the tasks as values, which would otherwise be allocated in each flush.
type executorTasks struct {
	drainExecutorTask, flushExecutorTask, applyTask func(index int)
}

func (n *Node) bindExecutorTasks() {
	n.drainExecutorTask = n.handleTakenInputs
	n.flushExecutorTask = func(index int) {
		n.handleTakenInputs(index)
		n.paxos.Executors[index].Flush()
	}
	n.applyTask = func(index int) { n.paxos.Executors[index].ApplyBacklogs() }
}

// runExecutorInboxes empties the executors' inboxes: with parallelTask if they have enough work, and else on this thread.
func (n *Node) runExecutorInboxes(parallelTask func(index int)) {
	n.joinExecutors()
	workCount := 0
	for index, l := range n.paxos.Executors {
		workCount += len(n.executorInboxes[index].queued.inputs) + l.CountWork()
	}
	if !n.isWorthForking(workCount) {
		for index := range n.executorInboxes {
			n.executorInboxes[index].takeQueued()
			n.handleTakenInputs(index)
		}
		return
	}
	for index := range n.executorInboxes {
		n.executorInboxes[index].takeQueued()
	}
	n.process.Counters.ParallelFlushes++
	n.forkExecutors(parallelTask)
	n.joinExecutors()
}

func (n *Node) applyBacklogs() {
	const inputsPerBacklog = 8
	workCount := 0
	for _, l := range n.paxos.Executors {
		workCount += inputsPerBacklog * l.CountDueBacklogs()
	}
	if n.isWorthForking(workCount) {
		n.forkExecutors(n.applyTask)
		return
	}
	for _, l := range n.paxos.Executors {
		l.ApplyBacklogs()
	}
}

func (n *Node) isWorthForking(workCount int) bool {
	return workCount >= n.limits.MinParallelInputs && n.env.ShouldRunInParallel()
}

func (n *Node) forkExecutors(task func(index int)) {
	n.executors.Fork()
	n.env.StartParallelWork(len(n.executorInboxes), task)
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
