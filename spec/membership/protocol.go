package main

// This file is the protocol. Each step reports whether it was enabled, and changes nothing if not.
// Branches on s.mutation are deliberate bugs (mutation.go); skip them when reading the rules.

// isQuorum reports whether replies to proposer p are a quorum of c, in phase 1 or phase 2.
func (s *state) isQuorum(p *process, c config, replies incSet) bool {
	return s.isQuorumOf(p, c.voters, replies) && (!c.isJoint() || s.isQuorumOf(p, c.outgoing, replies))
}

// isQuorumOf accepts a majority of the voters' incarnations (S11), or a reply from the
// incarnation set's incarnation on every one of their servers that is not forgotten (S12).
func (s *state) isQuorumOf(p *process, voters, replies incSet) bool {
	if (voters & s.addInheritedVotes(replies)).count() > s.f {
		return true
	}
	servers, replied := voters.servers(), (replies & p.incarnationSet).servers()
	switch s.mutation {
	case trustDisk:
		return (servers & replies.servers()).count() > s.f
	case coldAllButOne:
		return (servers &^ replied).count() <= 1
	case coldAnyIncarnation:
		replied = replies.servers()
	case coldMajorityAccept:
		if p.cold && (voters&p.incarnationSet).count() <= s.f {
			return (servers & replied).count() > s.f
		}
	case coldPrepareOnly:
		if s.isLeader(p) {
			return false
		}
	}
	empty := (p.empty | (voters & p.lostLogs).servers()) &^ (voters & s.addInheritedVotes(replies)).servers()
	return servers&^replied&^p.forgotten == 0 && (servers&(p.forgotten|empty)).count() <= s.f
}

// startCampaign opens a new ballot at the given place in the ballot order. Any replica with
// data may campaign, voter or not. It fixes the incarnation set and promises to itself before it sends Prepare.
func (s *state) startCampaign(p *process, rank uint8, incarnationSet incSet) bool {
	if p.log == emptyLog || p.tombstone || rank <= s.rank(p.promise) || int(rank) > len(s.ballots) {
		return false
	}
	if s.isBefore(p.log, p.position) && s.mutation != candidateIgnoresPosition {
		return false
	}
	electorate, server := s.entries[p.log].config, p.inc.server()
	unique := true
	switch s.mutation {
	case votersCampaign:
		if (electorate.voters|electorate.outgoing)&p.inc == 0 {
			return false
		}
	case membersCampaign:
		if !(electorate.voters | electorate.outgoing).servers().has(server) {
			return false
		}
	case electWithChosenConfig:
		if p.log != initialLog && s.entries[p.log].configEntry == p.log {
			electorate = s.entries[s.entries[p.log].parent].config
		}
	case electWithNewVoters:
		electorate.outgoing = 0
	case reuseBallot:
		for _, b := range s.ballots {
			unique = unique && (b.rank != rank || int(b.server) != server)
		}
	}
	for i := range s.ballots {
		if unique && s.ballots[i].rank >= rank {
			s.ballots[i].rank++
		}
	}
	s.stepDown(p)
	b := ballotID(len(s.ballots))
	s.ballots = append(s.ballots, ballot{rank: rank, server: uint8(server), log: p.log})
	p.proposer = proposer{ballot: b, electorate: electorate, incarnationSet: incarnationSet, forgotten: s.forgotten, empty: s.listEmpty(p)}
	p.promise, p.promises, p.lostLogs = b, p.inc, p.listLostLogs()
	return true
}

// handlePrepare promises a ballot unless the acceptor's log is better than the candidate's,
// or the candidate's ends before the acceptor's chosen position (S13).
// Learners and tombstones answer as voters do: only the candidate decides whose reply counts.
func (s *state) handlePrepare(p *process, b ballotID) bool {
	candidate, bal := s.findOwner(b), &s.ballots[b]
	if candidate == nil || bal.elected || bal.rank < s.rank(p.promise) || candidate.promises&p.inc != 0 {
		return false
	}
	if s.isBefore(bal.log, p.position) {
		return false
	}
	if s.hasBetterLog(p.disk, candidate.accepted, bal.log) {
		if s.mutation != adoptWithoutRetry || p.tombstone {
			return false
		}
		bal.log, candidate.log, candidate.accepted = p.log, p.log, p.accepted
	}
	s.raisePromise(p, b)
	candidate.promises |= p.inc
	candidate.empty |= s.listEmpty(p)
	candidate.lostLogs |= p.listLostLogs()
	if s.isQuorum(candidate, candidate.electorate, candidate.promises) {
		bal.elected = true
		candidate.cold = (candidate.electorate.voters & candidate.promises).count() <= s.f
		candidate.electorate, candidate.promises, candidate.empty, candidate.lostLogs = config{}, 0, 0, 0
		s.appendEntry(candidate, nil)
		s.checkLeaderLogs()
	}
	return true
}

// hasBetterLog compares logs by (ballot of the last entry, length).
func (s *state) hasBetterLog(d disk, accepted ballotID, log entryID) bool {
	if s.rank(d.accepted) != s.rank(accepted) {
		return s.rank(d.accepted) > s.rank(accepted)
	}
	return s.entries[d.log].index > s.entries[log].index
}

func (s *state) raisePromise(p *process, b ballotID) {
	p.promise = b
	if p.ballot != b {
		s.stepDown(p)
	}
}

func (s *state) stepDown(p *process) {
	for e := s.ballots[p.ballot].log; s.isLeader(p) && s.entries[e].ballot == p.ballot; e = s.entries[e].parent {
		s.entries[e].acks = 0
	}
	p.proposer = proposer{}
}

// handleAccept stores a prefix of the log proposed in ballot b, and acknowledges it.
// The acceptor drops entries only from the first conflict on.
func (s *state) handleAccept(p *process, b ballotID, length uint8) bool {
	bal := s.ballots[b]
	minRank := max(s.rank(p.promise), s.rank(s.entries[p.position].ballot))
	if !bal.elected || bal.rank < minRank || length == 0 || length > s.entries[bal.log].index {
		return false
	}
	prefix := s.truncateLog(bal.log, length)
	own := s.entries[s.truncateLog(p.log, length)]
	matches := own.index == length && s.rank(own.ballot) == s.rank(s.entries[prefix].ballot)
	if p.tombstone && length < s.entries[p.log].index {
		return false // a checkpoint replaces a tombstone only if it is at least as long
	}
	s.raisePromise(p, b)
	if !matches || p.tombstone {
		p.log, p.accepted, p.tombstone = prefix, s.entries[prefix].ballot, false
		if s.mutation == restampPrefix {
			p.accepted = b
		}
	}
	s.recordLostLog(p)
	s.recordLogIncarnation(p)
	if leader := s.findOwner(b); leader != nil {
		for e := prefix; s.entries[e].ballot == b; e = s.entries[e].parent {
			s.entries[e].acks |= p.inc
		}
		s.advanceChosen(leader)
	}
	s.markCaughtUp()
	return true
}

// advanceChosen counts acknowledgements for entries of the leader's own ballot,
// in the last configuration of the leader's log, chosen or not.
func (s *state) advanceChosen(p *process) {
	log := s.ballots[p.ballot].log
	c := s.entries[log].config
	if s.mutation == chooseWithNewVoters {
		c.outgoing = 0
	} else if s.mutation == chooseWithOldVoters && c.isJoint() {
		c = config{voters: c.outgoing}
	}
	for e := log; e != p.chosen && s.entries[e].ballot == p.ballot; e = s.entries[e].parent {
		if s.isQuorum(p, c, s.entries[e].acks) {
			p.chosen = e
			s.recordChosen(e)
			return
		}
	}
}

// appendEntry proposes a configuration, or a write if c is nil. The leader's own disk
// gets it through handleAccept like any other, so followers may sync it first.
func (s *state) appendEntry(p *process, c *config) {
	bal, id := &s.ballots[p.ballot], entryID(len(s.entries))
	e := s.entries[bal.log]
	e.parent, e.ballot, e.index, e.acks = bal.log, p.ballot, e.index+1, 0
	if c != nil {
		e.config, e.configEntry = *c, id
	}
	s.entries = append(s.entries, e)
	bal.log = id
	s.advanceChosen(p)
}

func (s *state) proposeWrite(p *process) bool {
	if !s.isLeader(p) {
		return false
	}
	s.appendEntry(p, nil)
	return true
}

func (s *state) leaderConfig(p *process) config { return s.entries[s.ballots[p.ballot].log].config }

// isConfigChosen reports whether the leader has chosen, in its own ballot, a log that
// includes its last configuration entry.
func (s *state) isConfigChosen(p *process) bool {
	last := s.entries[s.ballots[p.ballot].log].configEntry
	return s.isLeader(p) && s.entries[p.chosen].index >= s.entries[last].index
}

// listReadyLearners returns the non-voters that have acknowledged, in the leader's ballot,
// a log that includes its last configuration entry.
func (s *state) listReadyLearners(p *process) (ready incSet) {
	log := s.ballots[p.ballot].log
	for e := log; s.isLeader(p) && s.entries[e].ballot == p.ballot; e = s.entries[e].parent {
		ready |= s.entries[e].acks
		if e == s.entries[log].configEntry && s.mutation != promoteOnOldAck {
			break
		}
	}
	return ready &^ s.entries[log].config.voters
}

// proposeJoint starts a change of voters: an incarnation swap or a move to another server (S13).
func (s *state) proposeJoint(p *process, voters incSet) bool {
	c := s.leaderConfig(p)
	added := voters &^ c.voters
	if !s.isConfigChosen(p) || c.isJoint() || added == 0 || added&^s.listReadyLearners(p) != 0 ||
		voters.count() != 2*s.f+1 || voters.servers().count() != 2*s.f+1 {
		return false
	}
	next := config{outgoing: c.voters, voters: voters}
	if s.mutation == singleEntrySwap && added.count() == 1 && voters.servers() == c.voters.servers() {
		next.outgoing = 0
	}
	s.appendEntry(p, &next)
	return true
}

// proposeFinal ends a change once its joint entry is chosen.
func (s *state) proposeFinal(p *process) bool {
	c := s.leaderConfig(p)
	if !s.isLeader(p) || !c.isJoint() || !s.isConfigChosen(p) && s.mutation != finalBeforeJointChosen {
		return false
	}
	s.appendEntry(p, &config{voters: c.voters})
	return true
}

// deleteReplica leaves a tombstone once the last configuration in the replica's own log is
// chosen, is not joint, and excludes its server. Reading s.chosen stands for a leader's notice.
func (s *state) deleteReplica(p *process) bool {
	last := s.entries[p.log].configEntry
	c := s.entries[last].config
	if p.log == emptyLog || p.tombstone || c.voters.servers().has(p.inc.server()) ||
		c.isJoint() || !s.containsEntry(s.chosen, last) {
		return false
	}
	s.stepDown(p)
	p.log, p.accepted, p.tombstone = last, s.entries[last].ballot, true
	if s.mutation == noTombstone {
		p.disk = disk{}
	}
	return true
}

// handleRetire receives, after any delay, a leader's notice that the last configuration
// of log is chosen, is final and excludes p's server. The leader sends it only once it has chosen an
// entry of its own ballot, so log ends with one.
func (s *state) handleRetire(p *process, log entryID) bool {
	if int(log) >= len(s.entries) || log == emptyLog || !s.containsEntry(s.chosen, log) || p.log == emptyLog || p.tombstone {
		return false
	}
	b, retiring := s.entries[log].ballot, s.entries[log].configEntry
	e, own := s.entries[retiring], s.entries[p.log].configEntry
	if e.config.isJoint() || e.config.voters.servers().has(p.inc.server()) {
		return false
	}
	isSuperseded, hasHigherPromise := s.rank(p.accepted) < s.rank(b), s.rank(b) < s.rank(p.promise)
	hasLaterConfig := s.entries[own].index > e.index && s.containsEntry(p.log, retiring)
	mustKeep := hasLaterConfig || hasHigherPromise && own != retiring && s.hasBetterLog(p.disk, e.ballot, retiring)
	if mustKeep && !isSuperseded && s.mutation != retireOnAnyNotice {
		return false
	}
	if !hasHigherPromise {
		s.raisePromise(p, b)
	}
	s.stepDown(p)
	p.log, p.accepted, p.tombstone = retiring, e.ballot, true
	return true
}
