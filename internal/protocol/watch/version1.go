package watch

// At cluster version 1, votes have no times. Changes are then ordered by the cluster times of their vote
// replies, as the servers that are not upgraded yet expect.

// confirmClusterTime makes the current cluster time resolved once a quorum has heard it in this ballot.
// Any later leader hears from one of that quorum, so its replies have times that are no lower.
func (p *Publisher) confirmClusterTime(number uint32) {
	shard, proposed := p.shards[number], p.process.GetClusterTime()
	p.leaders.ConfirmBallot(number, func(isConfirmed bool) {
		shard.isClosing = false
		if isConfirmed {
			shard.resolvedTime = proposed
		}
	})
}

// closeVersion1Upstreams makes every watcher load again when the commit clock starts, because reply times
// and commit times are not comparable. A push with commit times starts the clock before it is handled.
func (h *Hub) closeVersion1Upstreams() {
	if h.usesCommitTimes || !h.Process.CommitClock.IsStarted() {
		return
	}
	h.usesCommitTimes = true
	for len(h.upstreams) > 0 {
		h.closeUpstream(h.upstreams[0])
	}
}
