package paxos

import (
	"slices"
	"time"

	"github.com/dalmoor-freight/qgraph/internal/base/wire"
	"github.com/dalmoor-freight/qgraph/internal/protocol/link"
)

const (
	minElectionTimeout = time.Duration(electionTimeout) * link.TickInterval
	maxElectionBackoff = 4 // doublings
)

type phase uint8

const (
	phasePreVote    phase = iota // asks whether a campaign could win, and disturbs nobody
	phasePrepare                 // phase 1
	phaseRecovering              // elected; its first entry is not chosen yet
	phaseServing
	phaseTransferringLeadership // takes no new work, and finishes what it has appended
)

// proposer is the in-memory state of a candidate or leader.
type proposer struct {
	phase        phase
	members      []*member // the first is this server
	quorum       quorum
	granted      memberSet
	highestRound uint64
	leadership

	// A replica set of the usual size needs no further allocation, and so no further cache miss.
	inlineMembers  [5]member
	inlinePointers [5]*member
}

// member is what a proposer knows of one acceptor.
type member struct {
	server      uint32
	incarnation uint64
	inherited   []uint64 // the incarnations whose votes that one has inherited (S11)
	// Fixed before phase 1a (S12):
	incarnationSetIncarnation uint64
	isForgotten               bool

	promisedWithEmptyLog bool
	logIncarnations      []uint64 // of its promise; see recordLogIncarnation
	progress
}

func (p *proposer) findMember(server uint32) (*member, memberSet) {
	for i, m := range p.members {
		if m.server == server {
			return m, 1 << i
		}
	}
	return nil, 0
}

func (r *Replica) newMember(server uint32) *member {
	return &member{
		server: server, incarnation: r.executor.Links.GetIncarnation(server),
		progress: progress{serverInflightBytes: r.host.inflightBytes.getCounter(server)},
	}
}

// openProposer fixes the incarnation set: the incarnation last heard from each server.
func (r *Replica) openProposer(phase phase) *proposer {
	state := r.executor.Process
	p := &proposer{phase: phase, highestRound: r.promise.Round}
	p.members = p.inlinePointers[:0]
	for _, server := range slices.Concat([]uint32{state.Server}, listServers(r.log.getLastConfiguration().Configuration)) {
		if known, _ := p.findMember(server); known == nil {
			m := r.newMember(server)
			if index := len(p.members); index < len(p.inlineMembers) {
				p.inlineMembers[index] = *m
				m = &p.inlineMembers[index]
			}
			m.incarnationSetIncarnation, m.isForgotten = m.incarnation, r.isExcused(server)
			p.members = append(p.members, m)
		}
	}
	r.proposer = p
	return p
}

// isExcused reports whether a unanimous restart quorum may lack server (S12). A forgotten server leaves the layout once
// no current configuration names it, so it excuses no former one.
func (r *Replica) isExcused(server uint32) bool {
	state := r.executor.Process
	return state.Layout.IsForgotten(server) && state.Layout.FindServer(server) != nil
}

func (r *Replica) rebuildQuorum() {
	for _, m := range r.proposer.members {
		m.inherited = r.host.inheritance.ListInherited(m.server, m.incarnation)
	}
	r.proposer.quorum = buildQuorum(r.log.getLastConfiguration().Configuration, r.proposer.members)
}

// loseLeader schedules a campaign after delay plus this replica's turn.
func (r *Replica) loseLeader(delay time.Duration) {
	r.leader, r.promisedAt, r.isYieldingPriority = 0, 0, delay == 0
	if !r.hasData() {
		return
	}
	delay += time.Duration(r.countEarlierCandidates()) * r.getTimeout(electionTimeout) / 2
	r.campaignAt = r.executor.Process.Now + delay
	r.activate()
	if delay == 0 && !r.isInstalling {
		r.startPreVote()
	}
}

// countEarlierCandidates returns the number of replicas that campaign before this one. A server that is removed,
// or cannot take work, campaigns only if nobody else does.
func (r *Replica) countEarlierCandidates() (count int) {
	self, servers := r.executor.Process.Server, r.getDesiredServers()
	if !r.executor.Links.CanTakeWork(self) || !r.isDesired() {
		count = len(servers)
	}
	for _, server := range servers {
		if server == self {
			break
		}
		if r.executor.Links.CanTakeWork(server) {
			count++
		}
	}
	return count
}

// raiseElectionPriority follows the failure of a second server, which may have been due to campaign earlier.
func (r *Replica) raiseElectionPriority() {
	campaignAt := r.campaignAt
	if r.loseLeader(0); r.isYieldingPriority {
		r.campaignAt = min(r.campaignAt, campaignAt)
	}
}

// earlyPreVote is a pre-vote that a replica has refused only because it still had a leader.
type earlyPreVote struct {
	candidate uint32
	request   *wire.Election
	expiresAt time.Duration
}

// answerEarlyPreVote spares a candidate that was first to notice the leader's failure its timeout.
func (r *Replica) answerEarlyPreVote() {
	early := r.earlyPreVote
	if r.earlyPreVote = nil; early != nil && r.executor.Process.Now < early.expiresAt {
		r.handleElection(early.candidate, early.request)
	}
}

// getElectionTimeout grows with each failed campaign.
func (r *Replica) getElectionTimeout() time.Duration {
	backoff := minElectionTimeout<<min(r.failedCampaignCount, maxElectionBackoff) - minElectionTimeout
	return r.executor.Process.AddJitter(r.getTimeout(electionTimeout) + backoff)
}

// isWaitingForSlowSync reports whether a new campaign would only disturb one that waits for the disk.
// This replica could not promise before that sync ends.
func (r *Replica) isWaitingForSlowSync() bool {
	return r.logSequence > r.host.syncedSequence && r.host.GetSyncDelay() > minElectionTimeout
}

// isWaitingForSlowPromise reports whether the phase 1 that this replica has joined may only lack the sync of a slow
// acceptor. The latency that the acceptor reports grows for as long as that sync runs.
func (r *Replica) isWaitingForSlowPromise() bool {
	state := r.executor.Process
	if r.promisedAt == 0 || r.promiseOwner != state.Server && !r.executor.Links.IsAlive(r.promiseOwner) {
		return false
	}
	return state.Now-r.promisedAt < 2*r.estimatePromiseLatency(r.promiseOwner)
}

// awaitOtherPromises follows the sync of this replica's promise.
func (r *Replica) awaitOtherPromises() {
	r.promisedAt = r.executor.Process.Now
	r.postponeCampaign(1)
}

func (r *Replica) postponeCampaign(timeoutCount time.Duration) {
	r.isYieldingPriority = false
	r.campaignAt = max(r.campaignAt, r.executor.Process.Now+timeoutCount*r.getElectionTimeout())
	r.activate()
}

func (r *Replica) sendElection(server uint32, message *wire.Election) {
	batch := r.executor.Links.Send(server)
	batch.Elections = append(batch.Elections, message)
}

func (r *Replica) buildRequest(kind wire.ElectionKind) *wire.Election {
	return &wire.Election{
		Shard: r.shard, Kind: kind, Ballot: r.promise.Encode(),
		LastIndex: r.log.getLastIndex(), LastBallot: r.log.getLastBallot().Encode(),
	}
}

// requestVotes sends a pre-vote or phase 1a to every acceptor, and counts this replica's own.
func (r *Replica) requestVotes(kind wire.ElectionKind) {
	request := r.buildRequest(kind)
	for _, m := range r.proposer.members[1:] {
		r.sendElection(m.server, request)
	}
	r.proposer.granted, r.proposer.members[0].promisedWithEmptyLog = 1, r.countsAsEmpty()
	r.proposer.members[0].logIncarnations = r.getLogIncarnations()
	r.countVotes()
}

// startPreVote keeps a flapping or partly connected server from deposing a working leader.
func (r *Replica) startPreVote() {
	p := r.openProposer(phasePreVote)
	r.postponeCampaign(1)
	r.promisedAt = 0
	r.failedCampaignCount++
	if leader := r.host.owner.FindLeader(r.shard); leader != 0 {
		if m, _ := p.findMember(leader); m == nil { // the shard has moved on without this replica
			r.sendElection(leader, r.buildRequest(wire.ElectionKind_ELECTION_KIND_PRE_VOTE))
		}
	}
	r.requestVotes(wire.ElectionKind_ELECTION_KIND_PRE_VOTE)
}

// startCampaign opens a ballot above round. The candidate syncs its own promise before phase 1a (S1).
func (r *Replica) startCampaign(round uint64) {
	if r.log.getLastPosition().isBefore(r.getChosenPosition()) {
		r.proposer = nil // its pre-votes go on, since they make the current leader retire it
		r.postponeCampaign(1)
		return
	}
	state := r.executor.Process
	state.Counters.Campaigns++
	r.raisePromise(Ballot{max(round, r.promise.Round) + 1, state.Incarnation}, state.Server)
	p := r.openProposer(phasePrepare)
	r.postponeCampaign(3)
	r.executor.continueAfterSync(continuation{replica: r, run: func() {
		if r.proposer == p {
			r.awaitOtherPromises()
			r.requestVotes(wire.ElectionKind_ELECTION_KIND_PREPARE)
		}
	}})
}

func (r *Replica) handleElection(from uint32, message *wire.Election) {
	if r.isInstalling && message.Kind != wire.ElectionKind_ELECTION_KIND_RESIGN {
		return
	}
	switch message.Kind {
	case wire.ElectionKind_ELECTION_KIND_PRE_VOTE:
		r.handlePreVote(from, message)
	case wire.ElectionKind_ELECTION_KIND_PREPARE:
		r.handlePrepare(from, message)
	case wire.ElectionKind_ELECTION_KIND_PRE_VOTE_REPLY:
		r.handleVote(from, message, phasePreVote)
	case wire.ElectionKind_ELECTION_KIND_PROMISE:
		r.handleVote(from, message, phasePrepare)
	case wire.ElectionKind_ELECTION_KIND_RESIGN:
		r.handleResignation(from, message)
	case wire.ElectionKind_ELECTION_KIND_RETIRE:
		r.handleRetire(from, message)
	case wire.ElectionKind_ELECTION_KIND_POSITION_REQUEST:
		r.handlePositionRequest(from, message)
	}
}

func (r *Replica) buildReply(kind wire.ElectionKind, request *wire.Election) *wire.Election {
	return &wire.Election{
		Shard: r.shard, Kind: kind, Ballot: request.Ballot, Promise: r.promise.Encode(),
		LastIndex: r.log.getLastIndex(),
		EmptyLog:  r.countsAsEmpty(), LogIncarnations: r.getLogIncarnations(),
		HasBetterLog: r.log.isBetterThan(DecodeBallot(request.LastBallot), request.LastIndex),
	}
}

func (r *Replica) handlePreVote(from uint32, request *wire.Election) {
	if r.isLeader() {
		r.handleLeaderlessReplica(from)
		return
	}
	if !r.hasData() || r.leader != 0 { // the sender may be a removed replica whose route still names this server
		batch := r.executor.Links.Send(from)
		batch.Routes = append(batch.Routes, r.BuildRoute())
	}
	if r.leader == from { // its resignation did not arrive
		r.loseLeader(r.getElectionTimeout())
	}
	reply := r.buildReply(wire.ElectionKind_ELECTION_KIND_PRE_VOTE_REPLY, request)
	reply.Granted = r.leader == 0 && !reply.HasBetterLog && !r.isSuperseded(request) && !r.isWaitingForSlowSync()
	r.sendElection(from, reply)
	if r.leader != 0 {
		r.earlyPreVote = &earlyPreVote{from, request.CloneVT(), r.executor.Process.Now + minElectionTimeout}
	}
	if r.leader != 0 || r.proposer != nil || !r.hasData() || r.executor.Links.IsDegraded(r.executor.Process.Server) {
		return
	}
	// This replica may be the only one that can win, so it does not wait for its turn. If it has
	// promised a candidate whose log is as good, it lets that election finish.
	isElectionRunning := r.promise != r.log.getLastBallot() && r.promiseOwner != 0 && r.executor.Links.IsAlive(r.promiseOwner)
	if reply.HasBetterLog && !isElectionRunning {
		r.startPreVote()
	}
}

// handlePrepare is the acceptor's side of phase 1. It refuses a candidate whose log is worse (S1), or ends before
// the chosen position (S13).
func (r *Replica) handlePrepare(from uint32, request *wire.Election) {
	ballot := DecodeBallot(request.Ballot)
	reply := r.buildReply(wire.ElectionKind_ELECTION_KIND_PROMISE, request)
	if ballot.Less(r.promise) || reply.HasBetterLog || r.isSuperseded(request) {
		r.sendElection(from, reply)
		return
	}
	reply.Granted = true
	r.raisePromise(ballot, from)
	r.postponeCampaign(3)
	r.executor.continueAfterSync(continuation{replica: r, run: func() {
		r.awaitOtherPromises()
		r.sendElection(from, reply)
	}})
}

// handleVote processes a pre-vote reply or phase 1b.
func (r *Replica) handleVote(from uint32, reply *wire.Election, expectedPhase phase) {
	p := r.proposer
	if p == nil || p.phase != expectedPhase || DecodeBallot(reply.Ballot) != r.promise {
		return
	}
	m, bit := p.findMember(from)
	if m == nil {
		return
	}
	p.highestRound = max(p.highestRound, reply.Promise.GetRound())
	if !reply.Granted {
		return
	}
	m.incarnation, m.promisedWithEmptyLog = r.executor.Links.GetIncarnation(from), reply.EmptyLog
	m.logIncarnations = slices.Clone(reply.LogIncarnations)
	if p.phase == phasePreVote {
		m.incarnationSetIncarnation = m.incarnation
	}
	// Only a hint, which saves the new leader a probe: the acceptor checks that the logs match (S1).
	m.sentIndex = min(reply.LastIndex, r.log.getLastIndex())
	p.granted |= bit
	r.countVotes()
}

func (r *Replica) countVotes() {
	p := r.proposer
	r.rebuildQuorum()
	switch {
	case !p.quorum.isMet(p.granted):
	case p.phase == phasePreVote:
		r.startCampaign(p.highestRound)
	default:
		if !p.quorum.sides[0].hasMajority(p.granted) && r.log.getLastIndex() > 1 {
			r.executor.Process.Counters.ColdRestarts++
		}
		r.becomeLeader()
	}
}

func (r *Replica) handleResignation(from uint32, message *wire.Election) {
	if r.isLeader() || DecodeBallot(message.Ballot) != r.promise || r.leader != from && r.leader != 0 {
		return
	}
	if r.electionCause = causeResignation; message.Successor != 0 {
		r.electionCause = causeHandover
	}
	switch {
	case message.Successor == r.executor.Process.Server && r.hasData() && !r.isInstalling:
		r.startCampaign(r.promise.Round)
	case message.Successor != 0:
		r.loseLeader(r.getElectionTimeout())
	default:
		r.loseLeader(0)
	}
}
