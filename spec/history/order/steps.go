package order

import "github.com/dalmoor-freight/qgraph/spec/history/explore"

type visitor = func(explore.Step, state)

const (
	coordinator = iota
	recovery
)

// VisitSuccessors aborts a writer if no other step is enabled, as wait-die and Revoke do.
func (m *model) VisitSuccessors(s *state, visit visitor) {
	isBlocked := true
	m.visitProtocolSteps(s, func(taken explore.Step, next state) {
		isBlocked = false
		visit(taken, next)
	})
	for transaction := range uint8(transactionCount) {
		if a := &s.attempts[transaction]; isBlocked && a.hasStarted && !a.hasReturned && m.Transactions[transaction].Writes != 0 {
			next := *s
			m.abortAttempt(&next, transaction)
			visit(explore.NewStep("T%d is aborted", transaction), next)
		}
	}
}

func (m *model) visitProtocolSteps(s *state, visit visitor) {
	for shard := range uint8(shardCount) {
		if !hasBit(m.getUsedShards(), shard) {
			continue
		}
		for transaction := range uint8(transactionCount) {
			switch t := m.Transactions[transaction]; {
			case !hasBit(t.getShards(), shard), s.attempts[transaction].isAborted:
			case t.FollowsPrevious && !s.attempts[transaction-1].hasReturned:
			case t.Writes == 0:
				m.visitView(s, transaction, shard, visit)
			case s.attempts[transaction].readKeys&getShardKeys(shard) == 0:
				m.visitVote(s, transaction, shard, visit)
			default:
				m.visitCollector(s, transaction, shard, coordinator, visit)
				if t.IsRecovered {
					m.visitCollector(s, transaction, shard, recovery, visit)
				}
			}
		}
		m.visitChoice(s, shard, visit)
		m.visitCut(s, shard, visit)
		m.visitFaults(s, shard, visit)
	}
}

// startAttempt records the real-time order at the first vote or validation of transaction.
func (m *model) startAttempt(s *state, transaction uint8) *attempt {
	a := &s.attempts[transaction]
	if a.hasStarted {
		return a
	}
	a.hasStarted, a.predecessors = true, s.getReturnedTransactions()
	if m.Transactions[transaction].FollowsPrevious {
		a.time = max(a.time, s.attempts[transaction-1].time)
	}
	if m.hasCutReached(s, closed) {
		s.cutSuccessors |= 1 << transaction
	}
	return a
}

func (s *state) getReturnedTransactions() (returned uint8) {
	for transaction := range s.attempts {
		if s.attempts[transaction].hasReturned {
			returned |= 1 << transaction
		}
	}
	return returned
}

// visitView reads the keys of shard, ignoring locks as a cached copy does, or validates them (S7, S8, H3).
func (m *model) visitView(s *state, transaction, shard uint8, visit visitor) {
	allKeys, next := m.Transactions[transaction].Reads, *s
	a, keys, leader := &next.attempts[transaction], allKeys&getShardKeys(shard), &next.shards[shard]
	switch {
	case a.readKeys&keys == 0:
		for key := shard; key < keyCount; key += shardCount {
			if version := m.findVersion(s, key, committed); hasBit(keys, key) && version != 0 {
				a.readVersions[key], a.time = version, max(a.time, leader.leader.votes[version-1].commitTime)
			}
		}
		a.readKeys |= keys
		visit(explore.NewStep("T%d reads on %d", transaction, shard), next)
	case a.readKeys == allKeys && a.validatedKeys&keys == 0:
		for key := shard; key < keyCount; key += shardCount {
			if version := a.readVersions[key]; hasBit(keys, key) && (m.findVersion(s, key, prepared) != version || m.findVersion(s, key, committed) != version) {
				return
			}
		}
		m.startAttempt(&next, transaction)
		if m.Mutation != ValidationOmitsClientTime {
			leader.clock = max(leader.clock, a.time)
			if m.Mutation != ValidationDoesNotCloseTime {
				leader.closedTime = max(leader.closedTime, a.time)
			}
		}
		a.validatedKeys |= keys
		a.hasReturned = a.validatedKeys == allKeys
		visit(explore.NewStep("T%d validates on %d", transaction, shard), next)
	}
}

// visitVote appends a vote whose reads are current, or are the prepared writes of its dependencies.
// A Prepare that waits is one that arrives later.
func (m *model) visitVote(s *state, transaction, shard uint8, visit visitor) {
	if s.shards[shard].isPaused && m.Mutation != BarrierAllowsVotes {
		return
	}
	t := m.Transactions[transaction]
	for reader := range uint8(transactionCount) {
		if s.getStatus(shard, reader) == prepared && m.Transactions[reader].Reads&t.Writes&getShardKeys(shard) != 0 {
			return
		}
	}
	next := *s
	a, e := m.startAttempt(&next, transaction), entry{kind: voteEntry, transaction: transaction, time: getNextMicrosecond(s.shards[shard].clock)}
	if m.Mutation != PrepareOmitsClientTime {
		e.time = max(e.time, getNextMicrosecond(a.time))
	}
	for key := shard; key < keyCount; key += shardCount {
		if hasBit(t.getKeys(), key) {
			version := m.findVersion(s, key, prepared)
			a.readVersions[key], a.readKeys = version, a.readKeys|1<<key
			if version != 0 && s.getStatus(shard, version-1) == prepared {
				e.dependencies |= 1 << (version - 1)
			}
		}
	}
	if t.hasOneShard() && e.dependencies == 0 {
		e.kind = decidedVoteEntry
	}
	m.appendEntry(&next.shards[shard], e)
	visit(explore.NewStep("T%d gets a vote on %d at time %d", transaction, shard, e.time), next)
}

func (m *model) visitChoice(s *state, shard uint8, visit visitor) {
	e := s.shards[shard].unchosen[0]
	if e.kind == noEntry {
		return
	}
	next := *s
	replica := &next.shards[shard]
	clear(replica.unchosen[copy(replica.unchosen[:], replica.unchosen[1:]):])
	m.applyEntry(&replica.chosen, e, false)
	if e.kind == decidedVoteEntry {
		e.kind = commitEntry
		m.applyEntry(&replica.chosen, e, false)
		m.applyEntry(&replica.leader, e, true)
		a, finished := &next.attempts[e.transaction], collector{1 << shard, e.time}
		a.hasReturned, a.time, a.collectors = true, e.time, [2]collector{finished, finished}
	}
	visit(explore.NewStep("an entry of T%d is chosen on %d", e.transaction, shard), next)
}

// visitCollector gets the time of shard's chosen vote or, once it has all, sends Decide to shard (H1).
func (m *model) visitCollector(s *state, transaction, shard, role uint8, visit visitor) {
	replica, allShards := &s.shards[shard], m.Transactions[transaction].getShards()
	c, v := s.attempts[transaction].collectors[role], replica.leader.votes[transaction]
	switch {
	case c.answeredShards == allShards && v.status == prepared && v.dependencies == 0:
		next := *s
		m.appendEntry(&next.shards[shard], entry{kind: commitEntry, transaction: transaction, time: c.time})
		visit(explore.NewStep("T%d commits on %d at time %d", transaction, shard, c.time), next)
		return
	case hasBit(c.answeredShards, shard), replica.chosen.votes[transaction].status == absent, v.dependencies != 0:
		return
	case v.status == committed && m.Mutation == CommitRecordOmitsTime:
		c = collector{allShards, max(c.time, v.time)}
	case v.status == committed:
		c = collector{allShards, v.commitTime}
	case m.Mutation == TimeIsAssignedAtReply:
		c = collector{c.answeredShards | 1<<shard, max(c.time, replica.clock)}
	default:
		c = collector{c.answeredShards | 1<<shard, max(c.time, v.time)}
	}
	next := *s
	a := &next.attempts[transaction]
	if a.collectors[role] = c; c.answeredShards == allShards && !a.hasReturned {
		a.hasReturned, a.time = true, c.time
	}
	visit(explore.NewStep([...]string{"the coordinator of T%d hears from %d", "the recovery of T%d hears from %d"}[role], transaction, shard), next)
}

func (m *model) hasCutReached(s *state, phase cutPhase) bool {
	for shard := range uint8(shardCount) {
		if hasBit(m.getCutShards(), shard) && s.shards[shard].phase < phase {
			return false
		}
	}
	return true
}

// visitCut samples the time of shard, closes the highest sample there, or delivers its commits (H5, H6).
func (m *model) visitCut(s *state, shard uint8, visit visitor) {
	if m.Cut == NoCut || s.hasCutFailed || !hasBit(m.getCutShards(), shard) {
		return
	}
	next := *s
	switch replica := &next.shards[shard]; {
	case replica.phase == idle:
		if !s.hasCutStarted {
			next.hasCutStarted, next.cutPredecessors = true, s.getReturnedTransactions()
		}
		replica.phase, replica.isPaused = sampled, m.Cut == BarrierCut
		next.cutTime = max(s.cutTime, getNextMicrosecond(replica.clock)-1)
		visit(explore.NewStep("the cut samples time %d on %d", replica.clock, shard), next)
	case replica.phase == sampled && m.hasCutReached(s, sampled):
		replica.phase, replica.isPaused = closed, false
		replica.clock, replica.closedTime = max(replica.clock, s.cutTime), max(replica.closedTime, s.cutTime)
		visit(explore.NewStep("the cut closes time %d on %d", s.cutTime, shard), next)
	case replica.phase == closed && m.isResolved(s, shard):
		for transaction, v := range replica.leader.votes {
			if v.status == committed && v.commitTime <= s.cutTime {
				replica.deliveredCommits |= 1 << transaction
			}
		}
		replica.phase = delivered
		visit(explore.NewStep("the cut reads %d", shard), next)
	}
}

func (m *model) isResolved(s *state, shard uint8) bool {
	for transaction := range uint8(transactionCount) {
		isChosen := s.shards[shard].chosen.votes[transaction].status != absent
		isIgnored := isChosen && m.Mutation == ResolvedTimeIgnoresChosenVotes || !isChosen && m.Mutation == ResolvedTimeIgnoresUnchosenVotes
		if s.getStatus(shard, transaction) == prepared && s.shards[shard].leader.votes[transaction].time <= s.cutTime && !isIgnored {
			return false
		}
	}
	return true
}

func (m *model) visitFaults(s *state, shard uint8, visit visitor) {
	if s.shards[shard].isPaused {
		next := *s
		next.interruptPause(shard, m.Mutation != BarrierIgnoresTimeout)
		visit(explore.NewStep("the pause times out on %d", shard), next)
	}
	if s.jumpCount < m.JumpCount {
		next := *s
		next.jumpCount++
		next.shards[shard].clock += clockJump
		visit(explore.NewStep("the clock of %d jumps", shard), next)
	}
	if s.failoverCount < m.FailoverCount {
		next := *s
		next.failoverCount++
		m.replaceLeader(&next, shard)
		visit(explore.NewStep("%d fails over", shard), next)
	}
}

// interruptPause ends the pause of shard early. A failed cut is reset, so that equivalent states are equal.
func (s *state) interruptPause(shard uint8, failsCut bool) {
	s.shards[shard].isPaused = false
	if failsCut {
		s.hasCutFailed, s.cutTime, s.cutPredecessors = true, 0, 0
		for i := range s.shards {
			replica := &s.shards[i]
			replica.phase, replica.isPaused, replica.deliveredCommits = idle, false, 0
		}
	}
}

// replaceLeader drops the unchosen entries, and gives the new leader the lowest time that H2 and H4 allow.
func (m *model) replaceLeader(s *state, shard uint8) {
	replica := &s.shards[shard]
	for _, e := range replica.unchosen {
		if e.kind == voteEntry || e.kind == decidedVoteEntry {
			m.abortAttempt(s, e.transaction)
		}
	}
	clear(replica.unchosen[:])
	replica.leader, replica.clock = replica.chosen, 0
	if m.Mutation != NewLeaderIgnoresLoggedTimes {
		replica.clock = replica.chosen.highestTime
	}
	if m.Mutation != NewLeaderIgnoresClosedTime {
		replica.clock = max(replica.clock, replica.closedTime)
	}
	if replica.isPaused {
		s.interruptPause(shard, m.Mutation != BarrierIgnoresFailover)
	}
}

// abortAttempt aborts transaction and those that read its prepared writes.
func (m *model) abortAttempt(s *state, transaction uint8) {
	s.attempts[transaction] = attempt{isAborted: true}
	for dependent := range uint8(transactionCount) {
		for _, version := range s.attempts[dependent].readVersions {
			if version == transaction+1 {
				m.abortAttempt(s, dependent)
			}
		}
	}
}
