package main

// In a wide attempt only the first participant knows all the others (S18). Each of those knows itself and the first:
//
//   - It takes the outcome from the answers of these two, and never seals.
//   - It drops its commit record once both have a chosen decision.
//   - The first participant needs every vote's index for its commit entry, so it waits for an answer from each.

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
