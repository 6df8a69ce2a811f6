package paxos

import (
	"time"

	"github.com/dalmoor-freight/qgraph/internal/base/wire"
	"github.com/dalmoor-freight/qgraph/internal/protocol/nodestate"
)

// A deferred entry or a new chosen index waits one to two of these for another entry to travel
// with. The deadlines of all shards coincide in cluster time, so they share frames and syncs.
const deferralPeriod = nodestate.BackgroundPeriod

// leadership is the state of an elected proposer.
type leadership struct {
	firstIndex     uint64 // the empty entry that opened this ballot
	publishedIndex uint64 // entries up to here are in the write-ahead log and may be sent
	chosenIndex    uint64 // above appliedIndex only until Executor.ApplyChosen, or while the replica is blocked
	isExpedited    bool   // somebody waits for the next flush
	isDeferralDue  bool   // the next flush does the deferred work
	mustSendToAll  bool
	primaryQuorum  memberSet // valid while isSettled
	deferredUntil  uint64    // a Host.periodNumber; 0 if nothing is deferred
	electedAt      time.Duration
	quorumLostAt   time.Duration
	confirmations  []confirmation
	pingedAt       time.Duration
	pingedRound    uint64
	excessBytes    int // see unchosen_bytes.go

	successor                  uint32
	leadershipTransferDeadline time.Duration
	// isSettled is set while the configuration and the leader match the layout, as far as the
	// links allow.
	isSettled     bool
	layoutVersion uint64
}

// IsServing reports whether the replica leads, has applied all earlier ballots' entries, and takes
// new work.
func (r *Replica) IsServing() bool { return r.proposer != nil && r.proposer.phase == phaseServing }

// IsBacklogged reports whether a serving leader should refuse new writes.
func (r *Replica) IsBacklogged() bool {
	return r.host.isBacklogged() || r.hasTooManyUnchosenBytes()
}

// GetFirstIndex returns the index of a leader's first entry, which no other leader shares once it
// is chosen.
func (r *Replica) GetFirstIndex() uint64 { return r.proposer.firstIndex }

// Append adds an entry to a leader's log and returns its index. It is replicated in the next flush.
func (r *Replica) Append(data []byte) uint64 {
	r.Expedite()
	return r.AppendDeferred(data)
}

// AppendDeferred is Append for an entry that no client waits for. It travels with the next entry.
func (r *Replica) AppendDeferred(data []byte) uint64 {
	r.appendToLog(data, r.promise)
	r.countUnchosenBytes()
	r.deferFlush()
	return r.log.getLastIndex()
}

// Expedite replicates the deferred entries in the next flush.
func (r *Replica) Expedite() {
	r.proposer.isExpedited = true
	r.scheduleFlush()
}

// expediteToAll is Expedite that also updates the members outside the primary quorum.
func (r *Replica) expediteToAll() {
	r.proposer.mustSendToAll = true
	r.Expedite()
}

// scheduleDeferredWork makes the next flush bring all members up to date. A change of configuration or leader waits for that.
func (r *Replica) scheduleDeferredWork() {
	if p := r.proposer; !p.isSettled || p.phase != phaseServing {
		r.expediteToAll()
		return
	}
	r.proposer.isDeferralDue = true
	r.scheduleFlush()
}

func (r *Replica) scheduleFlush() {
	if !r.isUnflushed {
		r.isUnflushed = true
		r.executor.unflushed = append(r.executor.unflushed, r)
	}
}

func (r *Replica) deferFlush() {
	if r.proposer.deferredUntil == 0 {
		r.proposer.deferredUntil = r.host.periodNumber + 2
		r.activatePeriodically()
	}
}

// becomeLeader appends the empty entry that, once chosen, makes all earlier entries chosen (S1).
func (r *Replica) becomeLeader() {
	p, state := r.proposer, r.executor.Process
	countElection(&state.Counters, r.electionCause)
	r.electionCause = causeOther
	r.applyBacklog()
	r.replicatedIndex = 0
	r.leader, r.failedCampaignCount = state.Server, 0
	p.phase, p.electedAt, p.publishedIndex = phaseRecovering, state.Now, r.log.getLastIndex()
	for _, m := range p.members {
		m.incarnation, m.promisedWithEmptyLog, m.logIncarnations = r.executor.Links.GetIncarnation(m.server), false, nil
		if m.sentIndex == 0 || m.sentIndex < r.log.baseIndex { // its promise has not told where its log ends
			m.sentIndex = p.publishedIndex
		}
		r.queueCatchUp(m)
	}
	r.rebuildQuorum()
	p.firstIndex = r.Append([]byte{emptyEntry})
}

// recordMatch records that m has synced the log up to index in this ballot.
func (r *Replica) recordMatch(m *member, index uint64) {
	p := r.proposer
	m.isEstablished = true
	m.matchIndex = max(m.matchIndex, index)
	r.executor.fanOut.recordMatch(m, r.executor.Process.Now)
	if index > max(r.appliedIndex, p.chosenIndex) {
		r.advanceChosenIndex()
	}
	if r.proposer == p && p.phase == phaseTransferringLeadership {
		r.continueLeadershipTransfer()
	}
}

// advanceChosenIndex counts acknowledgements only for entries of the leader's own ballot, in the
// last configuration of its log, chosen or not (S1).
func (r *Replica) advanceChosenIndex() {
	p := r.proposer
	chosenIndex := max(r.appliedIndex, p.chosenIndex, p.firstIndex-1)
	isAdvanced := false
	for _, candidate := range p.members {
		if candidate.matchIndex <= chosenIndex {
			continue
		}
		var acceptors memberSet
		for i, m := range p.members {
			if m.matchIndex >= candidate.matchIndex {
				acceptors |= 1 << i
			}
		}
		if p.quorum.isMet(acceptors) {
			chosenIndex, isAdvanced = candidate.matchIndex, true
		}
	}
	if !isAdvanced {
		return
	}
	isQueued := p.chosenIndex > r.appliedIndex
	switch p.chosenIndex = chosenIndex; {
	case p.phase != phaseServing || !p.isSettled:
		r.applyAsLeader()
	case !isQueued:
		r.executor.advanced = append(r.executor.advanced, r)
	}
}

func (r *Replica) applyAsLeader() {
	p := r.proposer
	r.applyChosen(p.chosenIndex)
	if r.countUnchosenBytes(); r.isApplyBlocked {
		return
	}
	r.deferFlush()
	if p.phase == phaseRecovering {
		p.phase = phaseServing
		r.machine.StartLeading()
		r.announceRoute()
	}
	if !p.isSettled {
		r.reconfigure()
	}
}

// BuildRoute returns a serving leader's route.
func (r *Replica) BuildRoute() *wire.Route {
	route := &wire.Route{Shard: r.shard, Round: r.promise.Round}
	if r.IsServing() {
		route.Leader, route.Servers = r.executor.Process.Server, listServers(r.log.getLastConfiguration().Configuration)
		route.ReportsPosition = true
	}
	return route
}

func (r *Replica) announceRoute() {
	route := r.BuildRoute()
	for _, server := range r.executor.Process.Layout.Servers {
		if !r.executor.Links.IsSuspected(server.Id) {
			batch := r.executor.Links.Send(server.Id)
			batch.Routes = append(batch.Routes, route)
		}
	}
}

// stepDown ends a campaign or leadership, and asks successor, if nonzero, to campaign at once.
func (r *Replica) stepDown(successor uint32) {
	p := r.proposer
	if !r.isLeader() {
		r.proposer = nil
		return
	}
	r.publish(false) // the entries stay in the log, so they must be in the write-ahead log
	r.host.unchosenBytes.Add(-int64(p.excessBytes))
	r.proposer, r.leader = nil, 0
	resignation := &wire.Election{Shard: r.shard, Kind: wire.ElectionKind_ELECTION_KIND_RESIGN, Ballot: r.promise.Encode(), Successor: successor}
	for _, m := range p.members[1:] {
		m.setInflightBytes(0)
		r.sendElection(m.server, resignation)
	}
	if p.phase >= phaseServing {
		r.machine.StopLeading()
		r.announceRoute()
	}
	for _, c := range p.confirmations {
		c.done(false)
	}
	r.postponeCampaign(1)
}

// tickLeader reports whether the leader needs the next tick.
func (r *Replica) tickLeader() bool {
	p, now := r.proposer, r.executor.Process.Now
	if !r.checkQuorum() {
		return true
	}
	if p.deferredUntil != 0 && r.host.periodNumber >= p.deferredUntil {
		r.scheduleDeferredWork()
	}
	isReplicating := r.retransmit()
	if len(p.confirmations) > 0 && now-p.pingedAt > deferralPeriod {
		r.pingMembers(allMembers) // a ping may have been lost with its connection
	}
	if p.layoutVersion != r.executor.Process.Layout.Version {
		p.isSettled = false
	}
	if p.phase == phaseTransferringLeadership {
		r.continueLeadershipTransfer()
	} else if p.phase == phaseServing && !p.isSettled {
		r.reconfigure()
	}
	if isReplicating || p.deferredUntil != 0 || len(p.confirmations) > 0 {
		r.activatePeriodically()
	}
	return !p.isSettled || p.quorumLostAt != 0
}

// checkQuorum steps down if the live incarnations are no quorum. A new ballot can then use a new
// incarnation set (S12).
func (r *Replica) checkQuorum() (isLeading bool) {
	p, now := r.proposer, r.executor.Process.Now
	if p.isSettled && p.quorumLostAt == 0 {
		return true // no link has changed
	}
	switch {
	case r.hasLiveQuorum():
		p.quorumLostAt = 0
	case p.quorumLostAt == 0:
		p.quorumLostAt = now
	case now-p.quorumLostAt > r.getTimeout(replyTimeout):
		r.stepDown(0)
		r.electionCause = causeResignation
		return false
	}
	return true
}

func (r *Replica) hasLiveQuorum() bool {
	var alive memberSet
	for i, m := range r.proposer.members {
		if r.executor.Links.IsAlive(m.server) {
			alive |= 1 << i
		}
	}
	return r.proposer.quorum.isMet(alive)
}

// IsLeading reports whether the replica is the elected leader of ballot.
func (r *Replica) IsLeading(ballot Ballot) bool { return r.isLeader() && r.promise == ballot }
