package node

// Flush handles the queued inputs and emits what all inputs since the last call have produced. It may
// leave the lanes running, and then emits their results in a later call. It reports whether another
// flush is due even if no input arrives.
func (n *Node) Flush() (hasMoreWork bool) {
	n.handleQueuedInputs()
	n.appendLog()
	n.links.Flush(n.sendToServer)
	n.home.Flush(n.sendToClient)
	if !n.lanes.IsForked() {
		for _, l := range n.paxos.Lanes {
			l.ApplyBacklogs()
		}
		n.maintainCache()
	}
	return n.hasLocalWork()
}

// handleQueuedInputs repeats until this server has no message for itself.
func (n *Node) handleQueuedInputs() {
	for {
		if n.lanes.IsForked() && n.env.IsParallelWorkDone() {
			n.joinLanes()
		}
		if batch := n.links.TakeLocalBatch(); batch != nil {
			n.dispatch(n.process.Server, batch)
		}
		if !n.lanes.IsForked() && n.isWorthForking() {
			n.forkLanes()
		}
		n.drainHomeInbox()
		if n.routes.TakeChange() {
			n.commits.Advance(true)
			n.home.Advance()
		}
		if !n.lanes.IsForked() {
			n.runLanesSerially()
		}
		if !n.hasLocalWork() {
			return
		}
	}
}

func (n *Node) hasLocalWork() bool { return n.links.HasLocalBatch() || n.routes.HasChanged() }

// runLanesSerially flushes only after the last local message, so that a shard sends one Accept.
func (n *Node) runLanesSerially() {
	n.drainLaneInboxes()
	if n.hasLocalWork() {
		return
	}
	for _, l := range n.paxos.Lanes {
		l.Flush()
	}
}

func (n *Node) appendLog() {
	if n.lanes.IsForked() {
		return
	}
	if batch := n.paxos.TakeLogBatch(); batch != nil {
		n.env.AppendLog(batch)
	}
}

// maintainCache follows appendLog.
func (n *Node) maintainCache() {
	n.considerCheckpoint()
	n.cache.Evict()
}
