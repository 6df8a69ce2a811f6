package node

// Flush handles the queued inputs and emits what all inputs since the last call have produced. It
// reports whether another flush is due even if no input arrives.
func (n *Node) Flush() (hasMoreWork bool) {
	n.handleQueuedInputs()
	if batch := n.paxos.TakeLogBatch(); batch != nil {
		n.env.AppendLog(batch)
	}
	backlogCount := 0
	for _, l := range n.paxos.Lanes {
		backlogCount += l.CountDueBacklogs()
	}
	// Nobody waits for the followers' applying, so it runs after the sends or beside them.
	const inputsPerBacklog = 16
	n.runTasks(n.isWorthForking(backlogCount*inputsPerBacklog), n.sendBatches, n.applyBacklogs)
	n.considerCheckpoint()
	n.cache.Evict()
	return n.hasLocalWork()
}

// handleQueuedInputs repeats until this server has no message for itself. After a parallel round
// those wait for the next flush instead, like the messages of other servers.
func (n *Node) handleQueuedInputs() {
	for {
		if n.routes.TakeChange() {
			n.drainInboxes()
			n.commits.Advance(true)
			n.home.Advance()
		}
		if batch := n.links.TakeLocalBatch(); batch != nil {
			n.dispatch(n.process.Server, batch)
		}
		workCount := n.inputCount
		for _, l := range n.paxos.Lanes {
			workCount += l.CountWork()
		}
		if n.isWorthForking(workCount) {
			n.process.Counters.ParallelFlushes++
			n.forkTasks(n.drainHomeInbox, n.drainAndFlushLane)
			return
		}
		if n.runTasks(false, n.drainHomeInbox, n.drainLaneInbox); n.hasLocalWork() {
			continue
		}
		for _, l := range n.paxos.Lanes {
			l.Flush()
		}
		if !n.hasLocalWork() {
			return
		}
	}
}

func (n *Node) hasLocalWork() bool { return n.links.HasLocalBatch() || n.routes.HasChanged() }

func (n *Node) drainAndFlushLane(index int) {
	n.drainLaneInbox(index)
	n.paxos.Lanes[index].Flush()
}

func (n *Node) sendBatches() {
	n.links.Flush(n.sendToServer)
	n.home.Flush(n.sendToClient)
}

func (n *Node) applyBacklogs(index int) { n.paxos.Lanes[index].ApplyBacklogs() }
