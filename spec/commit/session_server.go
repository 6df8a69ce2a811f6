package main

// A hot object's leader is the session server of its commits. It forwards the attempt to a coordinator, and
// meanwhile sends the Prepares of the shards that it leads (Model.SessionServerShards) under the forward's run:
//
//   - It leaves at least one shard to the coordinator, and never repeats the forward.
//   - The coordinator sends the other Prepares. If it lacks a route it sends none, aborts at once, and
//     sends Decide only to the session server's shards.
//   - A session server that gets no answer reports nothing but that the outcome is unknown.
//
// A vote or refusal that overtakes the forward is lost, which is a step that is never taken.

func (m *Model) isPreparedAtSessionServer(shard int) bool {
	return m.SessionServerShards>>shard&1 != 0 || m.SessionServerShards != 0 && m.has(sessionServerPreparesAll)
}

// forwardAttempt turns s, in which every Prepare is sent, into the state in which only the session server has sent.
func (m *Model) forwardAttempt(s *State, run int) {
	s.Runs[run].AwaitsForward, s.Runs[run].Forwards = true, 1
	if m.has(repeatForward) {
		s.Runs[run].Forwards = 2
	}
	for _, i := range m.Participants[run] {
		if !m.isPreparedAtSessionServer(i) {
			s.Shards[i].Links[run].Prepares = 0
		}
	}
}

func (r *Run) receiveForward() bool {
	if r.Forwards == 0 {
		return false
	}
	r.Forwards, r.AwaitsForward = r.Forwards-1, false
	return true
}

func (m *Model) sendRemainingPrepares(s *State, _, run int) bool {
	if !s.Runs[run].receiveForward() {
		return false
	}
	for _, i := range m.Participants[run] {
		if !m.isPreparedAtSessionServer(i) || m.has(prepareSessionServerShardsAgain) {
			s.Shards[i].Links[run].Prepares++
		}
	}
	return true
}

func (m *Model) abortUnroutable(s *State, _, run int) bool {
	if !s.Runs[run].receiveForward() {
		return false
	}
	s.Runs[run].Decision |= abort
	for _, i := range m.Participants[run] {
		link := &s.Shards[i].Links[run]
		link.DecideAcked = link.DecideAcked || !m.isPreparedAtSessionServer(i) || m.has(refuseWithoutDecide)
	}
	return true
}

// abandonForward is what a session server must not do when the coordinator is silent.
func (m *Model) abandonForward(s *State, _, run int) bool {
	r := &s.Runs[run]
	if !m.has(abortOnSilentCoordinator) || r.Decision&abort != 0 {
		return false
	}
	r.Decision |= abort
	return true
}
