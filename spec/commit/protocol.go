package main

import "slices"

// Model is the protocol for one configuration.
type Model struct {
	Shards              int
	Participants        [][]int // the participant list of each coordinator run
	Mutations           Mutation
	Retention           bool // the rules of retention.go apply
	IsWide              bool // the rules of wide.go apply
	SessionServerShards uint // bit i: the session server sends the Prepare of shard i; see home.go

	suffixOverflowed bool
}

func (m *Model) has(mutation Mutation) bool { return m.Mutations&mutation != 0 }

// buildInitialState returns the state in which every coordinator has sent its Prepares, or every session server
// server its forward.
func (m *Model) buildInitialState() State {
	var s State
	for run, participants := range m.Participants {
		for _, i := range participants {
			s.Shards[i].Links[run].Prepares = 1
			if m.has(resendPrepare) {
				s.Shards[i].Links[run].Prepares = 2
			}
		}
		if m.SessionServerShards != 0 {
			m.forwardAttempt(&s, run)
		}
	}
	return s
}

// A method with the signature (s, i, run) bool is an action. If it is enabled for shard i and the
// given run, it changes s and returns true. Otherwise it leaves s alone.

// Shard log.

func (m *Model) appendEntry(sh *Shard, kind EntryKind, run int) bool {
	if sh.SuffixLen == maxSuffix {
		m.suffixOverflowed = true
		return false
	}
	sh.Suffix[sh.SuffixLen] = Entry{kind, uint8(run)}
	sh.SuffixLen++
	return true
}

func (m *Model) chooseEntry(s *State, i, _ int) bool {
	sh := &s.Shards[i]
	if sh.SuffixLen == 0 {
		return false
	}
	e := sh.Suffix[0]
	copy(sh.Suffix[:], sh.Suffix[1:])
	sh.SuffixLen--
	sh.Suffix[maxSuffix-1] = Entry{}
	sh.Chosen = sh.Chosen.applyEntry(e)
	switch e.Kind {
	case entryVote:
		sh.Links[e.Run].VoteChosen = true
		sh.Links[e.Run].VoteAcked = true
	case entryRevoke, entryExpiryAbort:
		s.Runs[e.Run].Applied |= abort
	}
	return true
}

// changeLeader loses the suffix. Entries that survive a failover are chosen first (S1).
func (m *Model) changeLeader(s *State, i, _ int) bool {
	sh := &s.Shards[i]
	before := *sh
	sh.Suffix, sh.SuffixLen = [maxSuffix]Entry{}, 0
	sh.ClockPastRetention = false
	for run := range sh.Links {
		sh.Links[run].Queued = false
	}
	return *sh != before
}

// readVisible returns the record that the leader answers from: the chosen prefix, plus a Decide
// for a chosen vote.
func (m *Model) readVisible(sh *Shard) Record {
	r := sh.Chosen
	for _, e := range sh.listSuffix() {
		var visible bool
		switch e.Kind {
		case entryDecideCommit, entryDecideAbort:
			visible = r.holdsLocksFor(int(e.Run))
		case entryVote:
			visible = m.has(answerUnchosenVote)
		case entrySeal:
			visible = m.has(actOnUnchosenSeal)
		case entryRevoke:
			visible = m.has(actOnUnchosenRevoke)
		case entryProbeAbort:
			visible = m.has(actOnUnchosenProbeAbort)
		case entryLowWatermark:
			visible = m.has(answerUnchosenLowWatermark) && sh.readTail().Status == noRecord
		}
		if visible {
			r = r.applyEntry(e)
		}
	}
	return r
}

// sendAnswers runs after every action. It puts into the network whatever the shard would answer
// now. A message may never arrive, so this only adds behaviors.
func (m *Model) sendAnswers(sh *Shard) {
	sh.Answers |= m.readVisible(sh).toAnswer() | m.getRetentionAnswer(sh)
	for run := range m.Participants {
		if sh.Chosen.toAnswer() != 0 && !sh.Chosen.holdsLocksFor(run) {
			sh.Links[run].DecideAcked = true
		}
	}
}

// Participant.

func (m *Model) canVote(sh *Shard) bool {
	tail := sh.readTail()
	return tail.Status == noRecord && !tail.BelowLowWatermark
}

func (m *Model) queuePrepare(s *State, i, run int) bool {
	sh := &s.Shards[i]
	link := &sh.Links[run]
	if !m.has(skipRecheckAfterWait) || link.Prepares == 0 || !m.canVote(sh) {
		return false // a Prepare that is checked after its wait is just a delayed one
	}
	link.Prepares--
	link.Queued = true
	return true
}

func (m *Model) acceptPrepare(s *State, i, run int) bool {
	sh := &s.Shards[i]
	link := &sh.Links[run]
	if !link.Queued && (link.Prepares == 0 || !m.canVote(sh)) || !m.appendEntry(sh, entryVote, run) {
		return false
	}
	if link.Queued {
		link.Queued = false
	} else {
		link.Prepares--
	}
	link.VoteAcked = link.VoteAcked || m.has(ackUnchosenVote)
	return true
}

// refusePrepare logs nothing. Validation can fail at any time.
func (m *Model) refusePrepare(s *State, i, run int) bool {
	sh := &s.Shards[i]
	link := &sh.Links[run]
	tail := sh.readTail()
	hasVoted := (tail.holdsLocks() || tail.Status == committed) && int(tail.Run) == run
	switch {
	case link.Prepares > 0 && !hasVoted:
		link.Prepares--
	case m.has(refuseAppendedVote) && slices.Contains(sh.listSuffix(), Entry{entryVote, uint8(run)}):
	default:
		return false
	}
	link.Refused = true
	return true
}

// handleProbe is also what Seal, Revoke and Decide(abort) do at a shard with no record.
func (m *Model) handleProbe(s *State, i, _ int) bool {
	sh := &s.Shards[i]
	tail := sh.readTail()
	if tail.Status != noRecord || tail.BelowLowWatermark && !m.has(logAbortBelowLowWatermark) {
		return false
	}
	return m.appendEntry(sh, entryProbeAbort, 0)
}

func (m *Model) handleSeal(s *State, i, run int) bool {
	sh := &s.Shards[i]
	tail := sh.readTail()
	switch {
	case tail.Status == prepared && int(tail.Run) == run:
	case tail.Status == prepared && m.has(ignoreRunInAnswers):
		run = int(tail.Run)
	case tail.Status == aborted && m.has(sealAfterRevoke):
	case tail.Status == noRecord && m.has(sealWithoutRecord):
	default:
		return false
	}
	return m.appendEntry(sh, entrySeal, run)
}

func (m *Model) handleRevoke(s *State, i, run int) bool {
	sh := &s.Shards[i]
	tail := sh.readTail()
	switch {
	case tail.Status == noRecord:
		return m.handleProbe(s, i, run)
	case !tail.holdsLocks(),
		tail.Status == sealed && !m.has(revokeAfterSeal),
		int(tail.Run) != run && !m.has(ignoreRunInRevoke):
		return false
	}
	if !m.appendEntry(sh, entryRevoke, int(tail.Run)) {
		return false
	}
	if m.has(actOnUnchosenRevoke) {
		s.Runs[tail.Run].Applied |= abort
	}
	return true
}

func (m *Model) handleCommit(s *State, i, run int) bool {
	return m.applyDecision(s, i, run, commit, entryDecideCommit)
}

func (m *Model) handleAbort(s *State, i, run int) bool {
	if s.Shards[i].readTail().Status == noRecord {
		return !m.has(ignoreAbortWithoutRecord) && m.handleProbe(s, i, run)
	}
	return m.applyDecision(s, i, run, abort, entryDecideAbort)
}

// applyDecision takes effect at once, although a failover may lose the entry.
func (m *Model) applyDecision(s *State, i, run int, outcome Outcome, kind EntryKind) bool {
	sh := &s.Shards[i]
	tail := sh.readTail()
	if !tail.holdsLocks() || int(tail.Run) != run && !m.has(ignoreRunInDecide) {
		return false
	}
	if !m.appendEntry(sh, kind, int(tail.Run)) {
		return false
	}
	s.Runs[tail.Run].Applied |= outcome
	return true
}

// abortOwnVote follows an expired answer. By S5, no peer has dropped a commit record while this
// vote is undecided in the chosen log, so the abort is right if it is ever chosen.
func (m *Model) abortOwnVote(s *State, i, run int) bool {
	sh := &s.Shards[i]
	if m.has(waitOnExpired|decideAbortOnExpired) || !sh.readTail().holdsLocksFor(run) {
		return false
	}
	return m.appendEntry(sh, entryExpiryAbort, run)
}

// Forgetting.

func (m *Model) raiseLowWatermark(s *State, i, _ int) bool {
	sh := &s.Shards[i]
	return !m.has(noLowWatermark) && !sh.readTail().BelowLowWatermark && m.appendEntry(sh, entryLowWatermark, 0)
}

func (m *Model) forgetRecord(s *State, i, _ int) bool {
	sh := &s.Shards[i]
	tail := sh.readTail()
	if !sh.Chosen.isDecided() || slices.Contains(sh.listSuffix(), Entry{Kind: entryForget}) {
		return false
	}
	isCommit := sh.Chosen.Status == committed
	if !tail.BelowLowWatermark && !m.has(noLowWatermark) && (!isCommit || !m.has(forgetCommitAboveLowWatermark)) {
		return false
	}
	if isCommit && !m.has(noWatermark) && !m.isBelowWatermarks(s, i, int(sh.Chosen.Run)) {
		return false
	}
	if isCommit && m.mustRetain(s, i) {
		return false
	}
	if !m.appendEntry(sh, entryForget, 0) {
		return false
	}
	s.HasOutlastedRetention = s.HasOutlastedRetention || m.needsConfirmation(s, i)
	return true
}

// isBelowWatermarks reports whether the run's vote has a chosen decision at every participant that shard knows.
func (m *Model) isBelowWatermarks(s *State, shard, run int) bool {
	for _, i := range m.listPeers(shard, run) {
		sh := &s.Shards[i]
		r := sh.Chosen
		if m.has(unchosenWatermark) {
			r = m.readVisible(sh)
		}
		if !sh.Links[run].VoteChosen || r.holdsLocksFor(run) {
			return false
		}
	}
	return true
}

// Coordinator.

func (m *Model) announceCommit(s *State, _, run int) bool {
	r := &s.Runs[run]
	if r.Decision != 0 || r.AwaitsForward || r.RevokeSent && !m.has(commitAfterRevoke) {
		return false
	}
	for _, i := range m.Participants[run] {
		if !s.Shards[i].Links[run].VoteAcked {
			return false
		}
	}
	r.Decision = commit
	return true
}

func (m *Model) announceAbort(s *State, _, run int) bool {
	for _, i := range m.Participants[run] {
		if s.Runs[run].Decision == 0 && !s.Runs[run].AwaitsForward && s.Shards[i].Links[run].Refused {
			s.Runs[run].Decision = abort
			return true
		}
	}
	return false
}

func (m *Model) sendRevoke(s *State, _, run int) bool {
	r := &s.Runs[run]
	if r.Decision != 0 || r.RevokeSent || r.AwaitsForward || m.has(noRevoke) {
		return false
	}
	r.RevokeSent = true
	return true
}

// deliverDecide delivers the coordinator's Decide, which it repeats until DecideAcked.
func (m *Model) deliverDecide(s *State, i, run int) bool {
	sh := &s.Shards[i]
	decision := s.Runs[run].Decision
	if decision == 0 || sh.Links[run].DecideAcked {
		return false
	}
	ack := m.has(decideOnce) || m.has(ignoreAbortWithoutRecord) && sh.readTail().Status == noRecord
	changed := decision == commit && m.handleCommit(s, i, run) || decision == abort && m.handleAbort(s, i, run)
	sh.Links[run].DecideAcked = ack
	return changed || ack
}

// Recovery.

// Verdict is everything that a recoverer can conclude about a run from some set of answers.
type Verdict struct {
	CanSeal bool
	Outcome Outcome
	Expired bool
}

func (m *Model) evaluateAnswers(answers [maxShards]AnswerSet, run int, participants []int) Verdict {
	own := func(status Status) AnswerSet {
		if m.has(ignoreRunInAnswers) {
			return answerFor(status, 0) | answerFor(status, 1)
		}
		return answerFor(status, run)
	}
	ownVote := own(prepared) | own(sealed) | own(committed)
	otherVote := ^(ownVote | answerAborted | answerExpired | answerWithinRetention)

	var v Verdict
	allPrepared, allSealed := true, true
	for _, i := range participants {
		a := answers[i]
		allPrepared = allPrepared && a&(own(prepared)|own(sealed)) != 0
		allSealed = allSealed && a&own(sealed) != 0
		v.Expired = v.Expired || a&answerExpired != 0
		if a&own(committed) != 0 {
			v.Outcome |= commit
		}
		if a&answerAborted != 0 || a&otherVote != 0 && !m.has(waitOnOtherRun) {
			v.Outcome |= abort
		}
	}
	v.CanSeal = allPrepared && !m.has(noSeal)
	if allSealed || allPrepared && m.has(noSeal) {
		v.Outcome |= commit
	}
	return v
}

// evaluateNetwork covers any number of recoverers, each of which has received any of the answers.
func (m *Model) evaluateNetwork(s *State, run int) Verdict {
	answers := m.listAnswers(s)
	v := m.evaluateAnswers(answers, run, m.Participants[run])
	for i := 0; m.IsWide && i < m.Shards; i++ {
		own := m.evaluateOwnRecovery(answers, i, run)
		v.CanSeal, v.Outcome = v.CanSeal || own.CanSeal, v.Outcome|own.Outcome
	}
	return v
}

// listDecides returns the outcomes for which a recoverer sends Decide.
func (m *Model) listDecides(v Verdict) Outcome {
	if v.Expired && m.has(decideAbortOnExpired) {
		return v.Outcome | abort
	}
	return v.Outcome
}
