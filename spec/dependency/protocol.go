// Package dependency models dependent votes: a chain of attempts on one shard, each of which has read
// the prepared write of the one before. The test visits every reachable state.
//
// spec/commit checks each attempt by itself. Here an attempt's other shards are abstract: they may
// abort it until it has committed, and otherwise agree to whatever this shard allows. Messages may be
// lost, delayed and repeated, so sending one only enables an action for ever after.
package dependency

import "slices"

const attemptCount = 3

// Mutation breaks one rule.
type Mutation string

// The mutations. The empty one is the protocol.
const (
	reportEarly          Mutation = "report a vote before its dependency has committed"
	commitEarly          Mutation = "log a commit before that of its dependency"
	keepDependents       Mutation = "log an abort without those of the dependents"
	abortDependentsLater Mutation = "log the dependents' aborts after the dependency's"
	probeAbortsAnyVote   Mutation = "let a probe abort a vote that an earlier leader appended"
)

// status is an attempt's state in a log, and also the kind of entry that causes it.
type status byte

const (
	noRecord status = iota
	prepared
	sealed
	committed
	aborted
)

// attempt is what exists outside the shard's log.
type attempt struct {
	prepareDelivered bool
	isUnreported     bool // in the leader's memory: it appended the vote and has not reported it
	preparedReported bool
	sealReported     bool
	revokeSent       bool
	abortedElsewhere bool
	// Someone knows this outcome, and may send its Decide.
	hasCommitted, hasAborted bool
}

// State is comparable. A log entry is one byte: 8 * attempt + status.
type State struct {
	chosen   [attemptCount]status
	suffix   string // appended by the leader and not yet chosen
	attempts [attemptCount]attempt
	// isReordered records that a commit was applied before that of its dependency.
	isReordered bool
}

func (s *State) readTail(i int) status {
	for _, entry := range slices.Backward([]byte(s.suffix)) {
		if int(entry/8) == i {
			return status(entry % 8)
		}
	}
	return s.chosen[i]
}

func (s *State) isUndecided(i int) bool {
	return i >= 0 && i < attemptCount && (s.readTail(i) == prepared || s.readTail(i) == sealed)
}

// isBlocked is all that a leader knows of a dependency: it cannot tell how a decided one ended.
func (s *State) isBlocked(i int) bool { return s.isUndecided(i - 1) }

func (s *State) appendEntry(i int, kind status) { s.suffix += string([]byte{byte(8*i) + byte(kind)}) }

func (s *State) appendAbort(i int, mutation Mutation) {
	hasDependent := s.isUndecided(i+1) && mutation != keepDependents
	if hasDependent && mutation != abortDependentsLater {
		s.appendAbort(i+1, mutation)
	}
	s.appendEntry(i, aborted)
	if hasDependent && mutation == abortDependentsLater {
		s.appendAbort(i+1, mutation)
	}
}

// An action changes s if it is enabled for attempt i.
var actions = []func(s *State, i int, mutation Mutation){
	appendVote, chooseEntry, changeLeader, reportVote, announceCommit, abortElsewhere, sendRevoke,
	handleCommit, handleAbort, handleSeal, handleProbe,
}

func appendVote(s *State, i int, _ Mutation) {
	if a := &s.attempts[i]; !a.prepareDelivered && (i == 0 || s.isUndecided(i-1) || s.readTail(i-1) == committed) {
		a.prepareDelivered, a.isUnreported = true, true
		s.appendEntry(i, prepared)
	}
}

func chooseEntry(s *State, _ int, _ Mutation) {
	if s.suffix == "" {
		return
	}
	i, kind := int(s.suffix[0]/8), status(s.suffix[0]%8)
	s.chosen[i], s.suffix = kind, s.suffix[1:]
	s.attempts[i].hasAborted = s.attempts[i].hasAborted || kind == aborted
	s.isReordered = s.isReordered || kind == committed && i > 0 && s.chosen[i-1] != committed
}

// changeLeader loses the suffix. Entries that survive a failover are chosen first (S1).
func changeLeader(s *State, _ int, _ Mutation) {
	s.suffix = ""
	for i := range s.attempts {
		s.attempts[i].isUnreported = false
	}
}

// reportVote is a vote reply, or the answer to a Probe or Seal.
func reportVote(s *State, i int, mutation Mutation) {
	if a := &s.attempts[i]; (s.chosen[i] == prepared || s.chosen[i] == sealed) && s.isUndecided(i) && (!s.isBlocked(i) || mutation == reportEarly) {
		a.isUnreported, a.preparedReported, a.sealReported = false, true, a.sealReported || s.chosen[i] == sealed
	}
}

// announceCommit is the coordinator's decision, or that of recovery (S4).
func announceCommit(s *State, i int, _ Mutation) {
	if a := &s.attempts[i]; !a.abortedElsewhere && (a.preparedReported && !a.revokeSent || a.sealReported) {
		a.hasCommitted = true
	}
}

func abortElsewhere(s *State, i int, _ Mutation) {
	if a := &s.attempts[i]; a.prepareDelivered && !a.hasCommitted {
		a.abortedElsewhere, a.hasAborted = true, true
	}
}

func sendRevoke(s *State, i int, _ Mutation) {
	if a := &s.attempts[i]; a.prepareDelivered && !a.hasCommitted {
		a.revokeSent = true
	}
}

func handleCommit(s *State, i int, mutation Mutation) {
	if s.attempts[i].hasCommitted && s.isUndecided(i) && (!s.isBlocked(i) || mutation == commitEarly) {
		s.appendEntry(i, committed)
	}
}

// handleAbort is Decide(abort) or Revoke.
func handleAbort(s *State, i int, mutation Mutation) {
	if a := s.attempts[i]; a.hasAborted && s.isUndecided(i) || a.revokeSent && s.readTail(i) == prepared {
		s.appendAbort(i, mutation)
	}
}

func handleSeal(s *State, i int, _ Mutation) {
	if s.attempts[i].preparedReported && s.readTail(i) == prepared && !s.isBlocked(i) {
		s.appendEntry(i, sealed)
	}
}

func handleProbe(s *State, i int, mutation Mutation) {
	if s.isUndecided(i) && s.isBlocked(i) && (s.attempts[i].isUnreported || mutation == probeAbortsAnyVote) {
		s.appendAbort(i, mutation)
	}
}

// findViolation returns the name of a property that s violates, or "".
func (s *State) findViolation() string {
	for i, a := range s.attempts {
		switch {
		case a.hasCommitted && a.hasAborted:
			return "an attempt has two outcomes"
		case a.hasCommitted && i > 0 && !s.attempts[i-1].hasCommitted:
			return "an attempt has committed, but its dependency has not"
		case s.isReordered:
			return "writes were applied out of order"
		}
	}
	return ""
}

// Search visits the reachable states until one violates a property.
func Search(mutation Mutation) (stateCount int, violation string) {
	seen, queue := map[State]bool{{}: true}, []State{{}}
	for ; len(queue) > 0; queue = queue[1:] {
		if violation := queue[0].findViolation(); violation != "" {
			return len(seen), violation
		}
		for _, action := range actions {
			for i := range attemptCount {
				next := queue[0]
				if action(&next, i, mutation); !seen[next] {
					seen[next], queue = true, append(queue, next)
				}
			}
		}
	}
	return len(seen), ""
}
