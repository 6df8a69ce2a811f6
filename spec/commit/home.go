package main

// A hot object's leader is the home server of its commits. It forwards the attempt to a coordinator, and
// meanwhile sends the Prepares of the shards that it leads (Model.HomeShards) under the forward's run:
//
//   - It leaves at least one shard to the coordinator, and never repeats the forward.
//   - The coordinator sends the other Prepares. If it lacks a route it sends none, aborts at once, and
//     sends Decide only to the home server's shards.
//   - A home server that gets no answer reports nothing but that the outcome is unknown.
//
// A vote or refusal that overtakes the forward is lost, which is a step that is never taken.

func (m *Model) isPreparedAtHome(shard int) bool {
	return m.HomeShards>>shard&1 != 0 || m.HomeShards != 0 && m.has(homePreparesAll)
}

// forwardAttempt turns s, in which every Prepare is sent, into the state in which only the home server has sent.
func (m *Model) forwardAttempt(s *State, run int) {
	s.Runs[run].AwaitsForward, s.Runs[run].Forwards = true, 1
	if m.has(repeatForward) {
		s.Runs[run].Forwards = 2
	}
	for _, i := range m.Participants[run] {
		if !m.isPreparedAtHome(i) {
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
		if !m.isPreparedAtHome(i) || m.has(prepareHomeShardsAgain) {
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
		link.DecideAcked = link.DecideAcked || !m.isPreparedAtHome(i) || m.has(refuseWithoutDecide)
	}
	return true
}

// abandonForward is what a home server must not do when the coordinator is silent.
func (m *Model) abandonForward(s *State, _, run int) bool {
	r := &s.Runs[run]
	if !m.has(abortOnSilentCoordinator) || r.Decision&abort != 0 {
		return false
	}
	r.Decision |= abort
	return true
}
