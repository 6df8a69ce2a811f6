package main

// Property is checked in every reachable state. Check returns "" or describes a violation.
type Property struct {
	Name  string
	Check func(*Model, *State) string
}

var properties = []Property{
	{"atomicity", (*Model).checkAtomicity},
	{"client", (*Model).checkClientOutcome},
	{"agreement", (*Model).checkAgreement},
	{"resolve", (*Model).checkResolve},
	{"resolve-ends", (*Model).checkResolveEnds},
	{"release", (*Model).checkRelease},
	{"dead-shard", (*Model).checkDeadShard},
}

func (m *Model) hasAllVotes(s *State, run int) bool {
	for _, i := range m.Participants[run] {
		if !s.Shards[i].Links[run].VoteChosen {
			return false
		}
	}
	return true
}

// checkAtomicity: shards never apply different outcomes, even speculatively; a commit has a chosen
// vote from the same run at every participant (S2); and at most one run commits.
func (m *Model) checkAtomicity(s *State) string {
	for run := range m.Participants {
		if s.Runs[run].Applied == conflict {
			return "both commit and abort were applied to run " + runNames[run]
		}
		if s.Runs[run].Applied == commit && !m.hasAllVotes(s, run) {
			return "run " + runNames[run] + " committed without a chosen vote at every participant"
		}
	}
	if s.Runs[0].Applied&s.Runs[1].Applied&commit != 0 {
		return "the attempt committed twice"
	}
	return ""
}

// checkClientOutcome: whatever a coordinator or a recoverer can tell the client about a run agrees
// with every other such answer and with the shards. ErrOutcomeExpired is always allowed.
func (m *Model) checkClientOutcome(s *State) string {
	for run := range m.Participants {
		told := s.Runs[run].Decision | m.evaluateNetwork(s, run).Outcome
		if told != 0 && told|s.Runs[run].Applied == conflict || told == commit && !m.hasAllVotes(s, run) {
			return "the client can be told {" + outcomeNames[told] + "} for run " + runNames[run] +
				"; shards applied {" + outcomeNames[s.Runs[run].Applied] + "}"
		}
	}
	return ""
}

// checkAgreement: no two Decide messages conflict. A deposed leader that still sees its vote as
// undecided applies whichever it gets, so this extends atomicity to deposed leaders.
func (m *Model) checkAgreement(s *State) string {
	for run := range m.Participants {
		r := s.Runs[run]
		if r.Decision|r.Applied|m.listDecides(m.evaluateNetwork(s, run)) == conflict {
			return "both commit and abort were decided for run " + runNames[run]
		}
	}
	return ""
}

// The liveness properties are checked without a cycle search. Every fair step raises a bounded
// rank, so every fair execution ends in a state with no fair step. That state is reachable too,
// and it must hold no locks.

// checkRelease: once faults stop, the participants alone release all locks.
func (m *Model) checkRelease(s *State) string {
	for i := range m.Shards {
		if s.Shards[i].Chosen.holdsLocks() {
			if m.canProgress(s, none) {
				return ""
			}
			return shardNames[i] + " holds its locks forever"
		}
	}
	return ""
}

// checkDeadShard: if any one shard dies now and for good, a live coordinator gets the locks on the
// other shards released, unless it is sealed out. A wide attempt has this property for the retention period.
func (m *Model) checkDeadShard(s *State) string {
	if s.HasOutlastedRetention {
		return ""
	}
	for dead := range m.Shards {
		for i := range m.Shards {
			r := s.Shards[i].Chosen
			if i == dead || !r.holdsLocks() || m.isSealedOut(s, int(r.Run), dead) {
				continue
			}
			if m.canProgress(s, dead) {
				break
			}
			return "if " + shardNames[dead] + " dies now, " + shardNames[i] + " holds its locks forever"
		}
	}
	return ""
}

// isSealedOut reports whether the coordinator has no decision, one participant is dead and all the
// others have sealed.
func (m *Model) isSealedOut(s *State, run, dead int) bool {
	touchesDead := false
	for _, i := range m.Participants[run] {
		r := s.Shards[i].Chosen
		if i == dead {
			touchesDead = true
		} else if r.Status != sealed || int(r.Run) != run {
			return false
		}
	}
	return touchesDead && s.Runs[run].Decision == 0
}

func (m *Model) canProgress(s *State, dead int) bool {
	found, rank := false, m.computeRank(s)
	m.visitFairSteps(s, dead, func(step Step, next *State) {
		if m.computeRank(next) <= rank {
			panic("fair step does not raise the rank: " + step.Text)
		}
		found = true
	})
	return found
}

func (m *Model) computeRank(s *State) int {
	rank := 0
	for i := range m.Shards {
		sh := &s.Shards[i]
		rank += 2*int(sh.readTail().Status) - int(sh.SuffixLen)
		for run := range m.Participants {
			if sh.Links[run].DecideAcked {
				rank++
			}
		}
	}
	for run := range m.Participants {
		rank -= int(s.Runs[run].Forwards)
		if s.Runs[run].RevokeSent {
			rank++
		}
		if s.Runs[run].Decision != 0 {
			rank++
		}
	}
	return rank
}
