package main

// Outcome retention extends S6, so that a client that lost its answer learns the outcome although
// almost every record is dropped within seconds:
//
//   - The first participant keeps a commit record until the client acknowledges it or the shard's
//     logged retention horizon passes the attempt. All other records follow S5 and S6 alone.
//   - Resolve only probes. It reports committed if any participant answers committed, and not
//     committed if any answers aborted or the first answers expired within the retention period.
//   - A client that has acknowledged an attempt never resolves it.

const firstParticipant = 0

func (m *Model) endRetention(s *State, i, _ int) bool {
	sh := &s.Shards[i]
	if m.has(unloggedRetention) {
		changed := !sh.ClockPastRetention
		sh.ClockPastRetention = true
		return changed
	}
	return !sh.readTail().RetentionEnded && m.appendEntry(sh, entryEndRetention, 0)
}

func (m *Model) acknowledgeOutcome(s *State, _, _ int) bool {
	if s.Acknowledged || m.evaluateResolve(s)&commit == 0 && (s.Runs[0].Decision|s.Runs[1].Decision)&commit == 0 {
		return false
	}
	s.Acknowledged = true
	return true
}

// mustRetain reports whether shard i has to keep its commit record for the client.
func (m *Model) mustRetain(s *State, i int) bool {
	sh := &s.Shards[i]
	return m.Retention && i == firstParticipant && !m.has(dropUnacknowledged) &&
		!s.Acknowledged && !sh.readTail().RetentionEnded && !sh.ClockPastRetention
}

func (m *Model) getRetentionAnswer(sh *Shard) AnswerSet {
	r := m.readVisible(sh)
	if !m.Retention || r.toAnswer() != answerExpired {
		return 0
	}
	if (r.RetentionEnded || sh.ClockPastRetention) && !m.has(concludeAfterRetention) {
		return 0
	}
	return answerWithinRetention
}

// evaluateResolve returns every outcome that Resolve can report from the answers in the network.
func (m *Model) evaluateResolve(s *State) Outcome {
	var outcome Outcome
	allPrepared := true
	for i := range m.Shards {
		answers := s.Shards[i].Answers
		allPrepared = allPrepared && answers&answerFor(prepared, 0) != 0
		if answers&(answerFor(committed, 0)|answerFor(committed, 1)) != 0 {
			outcome |= commit
		}
		isConclusive := i == firstParticipant || m.has(concludeFromAnyExpired)
		if answers&answerAborted != 0 || isConclusive && answers&answerWithinRetention != 0 {
			outcome |= abort
		}
	}
	if allPrepared && m.has(concludeFromAllPrepared) {
		outcome |= commit
	}
	return outcome
}

// checkResolve: until the client acknowledges, Resolve reports committed only if a run commits, and
// not committed only if none ever does.
func (m *Model) checkResolve(s *State) string {
	if !m.Retention || s.Acknowledged && !m.has(resolveAfterAcknowledging) {
		return ""
	}
	var actual Outcome
	for run := range m.Participants {
		actual |= s.Runs[run].Decision | s.Runs[run].Applied
	}
	told := m.evaluateResolve(s)
	if told&abort != 0 && actual&commit != 0 {
		return "Resolve can report not committed for an attempt that commits"
	}
	if told&commit != 0 && actual == abort {
		return "Resolve can report committed for an attempt that aborts"
	}
	return ""
}

// checkResolveEnds: once the first participant has no undecided vote (see checkRelease) and has
// logged what a Probe makes it log, its answer is conclusive throughout the retention period.
func (m *Model) checkResolveEnds(s *State) string {
	sh := &s.Shards[firstParticipant]
	r := sh.Chosen
	if !m.Retention || s.Acknowledged || r.RetentionEnded || r.holdsLocks() || r.toAnswer() == 0 {
		return ""
	}
	if m.evaluateResolve(s) == 0 {
		return "Resolve has no outcome although the first participant is idle"
	}
	return ""
}
