package main

// In a wide attempt only the first participant knows all the others (S18). Each of those knows itself and the first:
//
//   - It takes the outcome from the answers of these two, and never seals.
//   - It drops its commit record once both have a chosen decision.
//   - The first participant needs every vote's index for its commit entry, so it waits for an answer from each.
//
// A sealed participant does not hear the others, so a live coordinator passes their answers on. Two rules keep those conclusive:
//
//   - A participant retains its record until the coordinator has sent a Decide, or for the retention period.
//   - Recovery commits the other participants only after the first has chosen its commit entry.

// listPeers returns the participants of run that shard i knows.
func (m *Model) listPeers(i, run int) []int {
	if !m.IsWide || i == firstParticipant && !m.has(firstKnowsOnePeer) {
		return m.Participants[run]
	}
	if m.has(forgetWithoutFirst) {
		return []int{i}
	}
	return []int{firstParticipant, max(i, 1)}
}

// evaluateOwnRecovery returns what the recoverer of shard i concludes from answers.
func (m *Model) evaluateOwnRecovery(answers [maxShards]AnswerSet, i, run int) Verdict {
	peers := m.listPeers(i, run)
	v := m.evaluateAnswers(answers, run, peers)
	if !m.IsWide || i != firstParticipant && m.has(sealAmongPeers) {
		return v
	}
	if i != firstParticipant {
		v.CanSeal = false
		if (answers[i]|answers[firstParticipant])&answerFor(committed, run) == 0 {
			v.Outcome &^= commit
		}
	}
	for _, peer := range peers {
		if answers[peer]&(answerFor(prepared, run)|answerFor(sealed, run)|answerFor(committed, run)) == 0 {
			v.Outcome &^= commit
		}
	}
	return v
}

// listAnswers returns every answer that the shards have sent.
func (m *Model) listAnswers(s *State) (answers [maxShards]AnswerSet) {
	for i := range m.Shards {
		answers[i] = s.Shards[i].Answers
	}
	return answers
}

// needsConfirmation reports whether shard i retains its record for a coordinator that does not know the outcome.
func (m *Model) needsConfirmation(s *State, i int) bool {
	for run := range m.Participants {
		if s.Shards[i].Links[run].VoteChosen && s.Runs[run].Decision == 0 {
			return m.IsWide && i != firstParticipant && !m.has(forgetWithoutCoordinator)
		}
	}
	return false
}

// listDelayedDecides returns the outcomes that recovery does not send to shard i yet.
func (m *Model) listDelayedDecides(s *State, i, run int) Outcome {
	for shard := range m.Shards {
		if sh := &s.Shards[shard]; sh.Answers&answerFor(committed, run) != 0 && !sh.Chosen.holdsLocksFor(run) {
			return 0
		}
	}
	if !m.IsWide || i == firstParticipant || m.has(commitOthersFirst) {
		return 0
	}
	return commit
}

// concludeFrom returns the action in which a coordinator that has sent Revoke takes the outcome from answers. For a commit it
// needs the index of every vote. The first participant's record has them all, and any other has its own and the first's.
func (m *Model) concludeFrom(answers [maxShards]AnswerSet) action {
	return func(s *State, _, run int) bool {
		r := &s.Runs[run]
		if !m.IsWide || !r.RevokeSent || r.Decision != 0 {
			return false
		}
		outcome := m.evaluateAnswers(answers, run, m.Participants[run]).Outcome
		for _, i := range m.Participants[run] {
			hasIndex := answers[i]&(answerFor(prepared, run)|answerFor(sealed, run)|answerFor(committed, run)) != 0
			if !hasIndex && i != firstParticipant && answers[firstParticipant]&answerFor(committed, run) == 0 {
				outcome &^= commit
			}
		}
		r.Decision = outcome
		return outcome != 0
	}
}
