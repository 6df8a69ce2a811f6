package paxos

import (
	"slices"
	"time"

	"github.com/dalmoor-freight/qgraph/internal/wire"
)

const (
	// A learner becomes a voter only when it lags by less than this.
	maxLearnerLagBytes = 1 << 20
	// Leadership returns to a preferred server once both have been stable for this long.
	handoverDelay       = time.Second
	handoverTimeout     = 100 * time.Millisecond
	maxHandoversPerTick = 8
	retirementInterval  = time.Second
)

// reconfigure takes a serving leader's next step towards the layout. Every change of voters takes a
// joint and a final entry, each appended only after the previous configuration is chosen (S13).
func (r *Replica) reconfigure() {
	p, last := r.proposer, r.log.getLastConfiguration()
	if p.phase != phaseServing || last.index > r.appliedIndex {
		return
	}
	if len(last.Outgoing) > 0 {
		r.appendConfiguration(&wire.Configuration{Voters: last.Voters})
		return
	}
	r.updateMembers()
	voters, hasLiveLearner := r.chooseVoters()
	if !slices.Equal(voters, last.Voters) {
		r.host.process.Counters.ConfigurationChanges++
		r.appendConfiguration(&wire.Configuration{Voters: voters, Outgoing: last.Voters})
		return
	}
	p.layoutVersion = r.host.process.Layout.Version
	p.isSettled = !r.considerHandover() && !hasLiveLearner
}

func (r *Replica) appendConfiguration(configuration *wire.Configuration) {
	r.Append(EncodeEntry(configurationEntry, configuration))
	r.rebuildQuorum()
}

// updateMembers adds the desired servers as learners, and retires those that are neither desired
// nor voters. The last configuration is chosen and final.
func (r *Replica) updateMembers() {
	p, voters, desired := r.proposer, r.log.getLastConfiguration().Voters, r.getDesiredServers()
	memberCount := len(p.members)
	p.members = slices.DeleteFunc(p.members, func(m *member) bool {
		if m.server == r.host.process.Server || findVoter(voters, m.server) != nil || slices.Contains(desired, m.server) {
			return false
		}
		m.setInflightBytes(0)
		r.sendRetire(m.server)
		return true
	})
	if len(p.members) < memberCount {
		r.announceRoute()
	}
	for _, server := range desired {
		if m, _ := p.findMember(server); m == nil {
			m = r.newMember(server)
			p.members = append(p.members, m)
			r.startProbing(m, p.publishedIndex)
			r.host.links.Ping(server)
		}
	}
	r.rebuildQuorum()
}

// isCaughtUp reports whether m has acknowledged, in this ballot, a log that includes the last
// configuration entry (S13), and is close to the log's end.
func (r *Replica) isCaughtUp(m *member) bool {
	return r.host.links.IsAlive(m.server) && !m.isProbing &&
		m.matchIndex >= max(r.proposer.firstIndex, r.log.getLastConfiguration().index, r.log.baseIndex) &&
		r.log.countBytes(min(m.matchIndex, r.appliedIndex), r.appliedIndex) < maxLearnerLagBytes
}

// chooseVoters swaps in the learners that have caught up, and reports whether a live one has not.
func (r *Replica) chooseVoters() (voters []*wire.Voter, hasLiveLearner bool) {
	links, desired := r.host.links, r.getDesiredServers()
	voters = slices.Clone(r.log.getLastConfiguration().Voters)
	for _, m := range r.proposer.members {
		index := slices.IndexFunc(voters, func(v *wire.Voter) bool { return v.Server == m.server })
		if index >= 0 && voters[index].Incarnation == m.incarnation || !links.IsAlive(m.server) {
			continue
		}
		if r.host.process.Layout.IsForgotten(m.server) {
			continue
		}
		if index < 0 && slices.Contains(desired, m.server) {
			index = r.chooseOutgoingVoter(voters)
		}
		if index >= 0 && r.isCaughtUp(m) {
			voters[index] = &wire.Voter{Server: m.server, Incarnation: m.incarnation}
		} else if index >= 0 {
			hasLiveLearner = true
		}
	}
	return voters, hasLiveLearner
}

// chooseOutgoingVoter returns the index of a voter that the layout removes, a dead one if possible.
func (r *Replica) chooseOutgoingVoter(voters []*wire.Voter) int {
	outgoing := -1
	for i, voter := range voters {
		if !slices.Contains(r.getDesiredServers(), voter.Server) && (outgoing < 0 || !r.host.links.IsAlive(voter.Server)) {
			outgoing = i
		}
	}
	return outgoing
}

// considerHandover starts a handover if a better leader is ready, and reports whether one exists.
func (r *Replica) considerHandover() (hasBetterLeader bool) {
	h, p := r.host, r.proposer
	voters := r.log.getLastConfiguration().Voters
	isUrgent := h.links.IsDegraded(h.process.Server) || findVoter(voters, h.process.Server) == nil && !r.isDesired()
	for _, server := range r.getDesiredServers() {
		if server == h.process.Server {
			if isUrgent {
				continue
			}
			break
		}
		m, _ := p.findMember(server)
		if !h.links.IsAlive(server) || h.links.IsDegraded(server) || findVoter(voters, server).GetIncarnation() != m.incarnation {
			continue
		}
		hasBetterLeader = true
		isStable := min(h.links.GetStableDuration(server), h.process.Now-p.electedAt) >= handoverDelay
		if r.isCaughtUp(m) && (isUrgent || isStable && h.handoverBudget > 0) {
			h.handoverBudget--
			h.process.Counters.Handovers++
			p.phase, p.successor, p.handoverDeadline = phaseHandingOver, server, h.process.Now+handoverTimeout
			r.Expedite()
			r.activate()
			break
		}
		if !isUrgent {
			break
		}
	}
	return hasBetterLeader
}

// continueHandover resigns once the successor has the whole log and every vote has been reported.
func (r *Replica) continueHandover() {
	p, lastIndex := r.proposer, r.log.getLastIndex()
	successor, _ := p.findMember(p.successor)
	if (r.appliedIndex < lastIndex || successor.matchIndex < lastIndex) && r.host.process.Now < p.handoverDeadline {
		return
	}
	r.stepDown(p.successor)
	r.postponeCampaign(3)
}

// handleStrayReplica answers a replica that does not know that this one leads.
func (r *Replica) handleStrayReplica(server uint32) {
	if m, _ := r.proposer.findMember(server); m != nil {
		r.Probe(server)
		return
	}
	last := r.log.getLastConfiguration()
	if r.IsServing() && last.index <= r.appliedIndex && len(last.Outgoing) == 0 {
		r.sendRetire(server)
	}
}

// askForRetirement reminds the leader of a replica that the layout no longer lists.
func (r *Replica) askForRetirement() {
	r.campaignAt = r.host.process.Now + retirementInterval
	if leader := r.host.owner.FindLeader(r.shard); leader != 0 && leader != r.host.process.Server {
		r.sendElection(leader, r.buildRequest(wire.ElectionKind_ELECTION_KIND_PRE_VOTE))
	}
}

func (r *Replica) sendRetire(server uint32) {
	last := r.log.getLastConfiguration()
	r.sendElection(server, &wire.Election{
		Shard: r.shard, Kind: wire.ElectionKind_ELECTION_KIND_RETIRE, Ballot: r.promise.Encode(),
		LastIndex: last.index, LastBallot: last.ballot.Encode(), Configuration: last.Configuration,
	})
}

// handleRetire has the effect of accepting the leader's log up to a chosen, final configuration
// that excludes this server, and then deleting the data. The tombstone keeps the promise and that
// entry's position, and still answers phase 1a (S13).
func (r *Replica) handleRetire(from uint32, message *wire.Election) {
	ballot := DecodeBallot(message.Ballot)
	if !r.hasData() {
		return
	}
	// With a higher promise the replica may not accept, but it may still learn what is chosen: its
	// own last configuration, or a log that is at least as good as its own.
	last, retiring := r.log.getLastConfiguration(), DecodeBallot(message.LastBallot)
	isOwnConfiguration := last.index == message.LastIndex && last.ballot == retiring
	hasLaterConfiguration := last.index > message.LastIndex &&
		(message.LastIndex <= r.appliedIndex || r.log.getEntry(message.LastIndex).ballot == retiring)
	// The sender has chosen an entry of its own ballot, so any entry of a lower ballot that it lacks
	// will never be chosen.
	isSuperseded := r.log.getLastBallot().Less(ballot)
	if !isSuperseded && (hasLaterConfiguration || ballot.Less(r.promise) && !isOwnConfiguration && r.log.isBetterThan(retiring, message.LastIndex)) {
		return
	}
	if !ballot.Less(r.promise) {
		r.raisePromise(ballot, from)
	}
	r.stepDown(0)
	r.RestoreCheckpoint(&wire.AcceptorState{
		Promise: r.promise.Encode(), AppliedIndex: message.LastIndex, AppliedBallot: message.LastBallot, Tombstone: true,
		Configuration: message.Configuration, ConfigurationIndex: message.LastIndex, ConfigurationBallot: message.LastBallot,
	})
	r.leader, r.hasBeenVoter = 0, false
	r.host.process.Counters.ReplicasRetired++
	r.host.owner.DeleteData(r)
}
