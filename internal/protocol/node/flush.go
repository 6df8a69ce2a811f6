package node

// Flush handles the queued inputs and emits what all inputs since the last call have produced. It may
// leave the followers applying on other threads. It reports whether another
// flush is due even if no input arrives.
func (n *Node) Flush() (hasMoreWork bool) {
	n.EmitOutput()
	return n.FinishFlush()
}

// EmitOutput is the part of Flush that others wait for. An environment can start its sync between this and FinishFlush.
func (n *Node) EmitOutput() {
	n.readMetadata()
	n.process.Scheduler.Run(n.process.Now, n.process.GetClusterTime())
	n.handleQueuedInputs()
	n.shards.Watches.Flush()
	n.appendLog()
	n.links.Flush(n.sendToServer)
	n.frontend.Flush(n.sendToClient)
}

// FinishFlush is the rest of Flush.
func (n *Node) FinishFlush() (hasMoreWork bool) {
	n.maintainCache()
	n.applyBacklogs()
	n.updateIdleness()
	return n.hasLocalWork() || n.process.Scheduler.CountQueuedRequests() > 0
}

// handleQueuedInputs repeats until this server has no message for itself.
func (n *Node) handleQueuedInputs() {
	for {
		if batch := n.links.TakeLocalBatch(); batch != nil {
			n.dispatch(n.process.Server, batch)
		}
		n.drainFrontendInbox()
		n.feed.RunContinuations()
		if n.routes.TakeChange() {
			n.commits.Advance(true)
			n.frontend.Advance()
		}
		n.runExecutors()
		if !n.hasLocalWork() {
			return
		}
	}
}

func (n *Node) hasLocalWork() bool {
	return n.links.HasLocalBatch() || n.hasExecutorInputs() || n.routes.HasChanged() || n.feed.HasContinuations()
}

// runExecutors flushes after the last local message, so that a shard sends one Accept. Executors that run in parallel
// also flush at once, which takes that work off this thread.
func (n *Node) runExecutors() {
	n.runExecutorInboxes(n.flushExecutorTask)
	if n.hasLocalWork() {
		return
	}
	n.paxos.AdvanceCatchUps()
	for _, l := range n.paxos.Executors {
		l.Flush()
	}
}

func (n *Node) appendLog() {
	if batch := n.paxos.TakeLogBatch(); batch != nil {
		n.env.AppendLog(batch)
	}
}

// maintainCache follows appendLog. A checkpoint needs every record so far in the write-ahead log.
func (n *Node) maintainCache() {
	if !n.paxos.HasDeferredRecords() {
		n.considerCheckpoint()
	}
	n.cache.Evict()
}
