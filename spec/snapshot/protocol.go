// Package snapshot models rule S9: a backup pins each shard's chosen state, then marks each shard's
// log, and adds to the pinned states the commits that it selects from the logs. The test visits every
// reachable state of three transactions on up to three shards, each of which has one object.
//
// spec/commit checks how an outcome is reached. Here a transaction may abort until it has committed,
// and may commit once all its votes can be reported, which covers coordinators and recovery alike.
// A failover drops the unchosen entries. A pin that is lost ends the backup, so it is not modelled.
package snapshot

const (
	transactionCount = 3
	shardCount       = 3
	// maxUnchosenCount is enough for a vote to follow a commit entry that is shown but not chosen.
	maxUnchosenCount = 2
)

// Mutation breaks one rule.
type Mutation string

// The mutations. The empty one is the protocol.
const (
	markBeforeAllPins  Mutation = "mark a shard before every shard is pinned"
	markUnconfirmed    Mutation = "let a deposed leader mark"
	skipUndecided      Mutation = "do not wait for the decisions of the votes up to the marker"
	ignoreOtherMarkers Mutation = "keep a commit that has a vote past another shard's marker"
	ignoreLogOrder     Mutation = "keep a vote that follows an excluded commit entry"
	ignoreDependencies Mutation = "keep a vote that depends on an excluded vote"
	ignoreReadOnly     Mutation = "do not record the commits of parts that only read"
	excludeInOnePass   Mutation = "do not repeat the exclusion until nothing changes"
)

// Scenario has a string for each transaction, with its access to each shard: r (read), w (read and
// write), a (add with bounds) or - (none).
type Scenario [transactionCount]string

type entryKind byte

const (
	voteEntry entryKind = iota + 1
	commitEntry
	abortEntry
)

type entry struct {
	kind        entryKind
	transaction int8
	dependency  int8 // of a vote: the index of the undecided vote whose write it read, or 0
}

// shard is a leader's log, whose indexes start at 1, and the backup's progress on it.
type shard struct {
	log                [2*transactionCount + 1]entry
	length, chosen     int8
	isPinned, isMarked bool
	pin, marker        int8
}

// State is one state of the model.
type State struct {
	shards                   [shardCount]shard
	hasCommitted, hasAborted [transactionCount]bool
	// isRequired is set for the transactions that had committed when the backup began.
	isRequired [transactionCount]bool
	hasBegun   bool
}

type model struct {
	scenario Scenario
	mutation Mutation
}

func (m model) getAccess(transaction int8, shard int) byte {
	if accesses := m.scenario[transaction]; shard < len(accesses) {
		return accesses[shard]
	}
	return '-'
}

func (m model) listParticipants(transaction int8) (shards []int) {
	for shard := range shardCount {
		if m.getAccess(transaction, shard) != '-' {
			shards = append(shards, shard)
		}
	}
	return shards
}

func (h *shard) findEntry(kind entryKind, transaction int8) int8 {
	for index := int8(1); index <= h.length; index++ {
		if h.log[index].kind == kind && h.log[index].transaction == transaction {
			return index
		}
	}
	return 0
}

// isOwnDecision reports whether the vote at index commits when it is chosen.
func (m model) isOwnDecision(s *State, shard int, index int8) bool {
	vote := s.shards[shard].log[index]
	return len(m.listParticipants(vote.transaction)) == 1 && m.getAccess(vote.transaction, shard) != 'a' && vote.dependency == 0
}

// findCommitEntry returns the index of the entry that applies the transaction, or 0.
func (m model) findCommitEntry(s *State, shard int, transaction int8) int8 {
	if index := s.shards[shard].findEntry(voteEntry, transaction); index != 0 && m.isOwnDecision(s, shard, index) {
		return index
	}
	return s.shards[shard].findEntry(commitEntry, transaction)
}

// holdsLock follows the leader, which releases a lock as soon as it has appended the decision.
func (m model) holdsLock(s *State, shard int, index int8) bool {
	h := &s.shards[shard]
	if vote := h.log[index]; vote.kind != voteEntry {
		return false
	} else if !m.isOwnDecision(s, shard, index) {
		return h.findEntry(commitEntry, vote.transaction) == 0 && h.findEntry(abortEntry, vote.transaction) == 0
	}
	return index > h.chosen
}

func areConflicting(first, second byte) bool { return first != second || first == 'w' }

func (h *shard) appendEntry(e entry) {
	h.length++
	h.log[h.length] = e
}

// vote appends a vote if no lock conflicts, or if it can depend on the last writer.
func (m model) vote(s *State, shard int, transaction int8) {
	h, access := &s.shards[shard], m.getAccess(transaction, shard)
	if h.findEntry(voteEntry, transaction) != 0 || s.hasAborted[transaction] {
		return
	}
	var blocker int8
	for index := int8(1); index <= h.length; index++ {
		if m.holdsLock(s, shard, index) && areConflicting(access, m.getAccess(h.log[index].transaction, shard)) {
			blocker = index
		}
	}
	if blocker != 0 && (access == 'a' || m.getAccess(h.log[blocker].transaction, shard) != 'w') {
		return
	}
	if blocker != 0 && m.isOwnDecision(s, shard, blocker) {
		blocker = 0
	}
	h.appendEntry(entry{voteEntry, transaction, blocker})
}

func (m model) areDependenciesCommitted(s *State, shard int, voteIndex int8) bool {
	h := &s.shards[shard]
	dependency := h.log[voteIndex].dependency
	return dependency == 0 || h.findEntry(commitEntry, h.log[dependency].transaction) != 0
}

func (m model) logDecision(s *State, shard int, transaction int8) {
	h := &s.shards[shard]
	switch index := h.findEntry(voteEntry, transaction); {
	case index == 0 || m.isOwnDecision(s, shard, index) || !m.holdsLock(s, shard, index):
	case s.hasCommitted[transaction] && m.areDependenciesCommitted(s, shard, index):
		h.appendEntry(entry{kind: commitEntry, transaction: transaction})
	case s.hasAborted[transaction]:
		h.appendEntry(entry{kind: abortEntry, transaction: transaction})
	}
}

func (m model) commit(s *State, transaction int8) {
	for _, shard := range m.listParticipants(transaction) {
		if index := s.shards[shard].findEntry(voteEntry, transaction); index == 0 || index > s.shards[shard].chosen || !m.areDependenciesCommitted(s, shard, index) {
			return
		}
	}
	s.hasCommitted[transaction] = !s.hasAborted[transaction]
}

func (m model) abort(s *State, transaction int8) {
	shard := m.listParticipants(transaction)[0]
	if index := s.shards[shard].findEntry(voteEntry, transaction); index != 0 && !m.isOwnDecision(s, shard, index) {
		s.hasAborted[transaction] = !s.hasCommitted[transaction]
	}
}

func (m model) chooseEntry(s *State, shard int) {
	if h := &s.shards[shard]; h.chosen < h.length {
		if h.chosen++; h.log[h.chosen].kind == voteEntry && m.isOwnDecision(s, shard, h.chosen) {
			s.hasCommitted[h.log[h.chosen].transaction] = true
		}
	}
}

func (model) failOver(s *State, shard int) {
	h := &s.shards[shard]
	clear(h.log[h.chosen+1:])
	h.length = h.chosen
}

func (model) pin(s *State, shard int) {
	if !s.hasBegun {
		s.hasBegun, s.isRequired = true, s.hasCommitted
	}
	if h := &s.shards[shard]; !h.isPinned {
		h.isPinned, h.pin = true, h.chosen
	}
}

func (m model) mark(s *State, shard int) {
	h := &s.shards[shard]
	for other := range m.scenario[0] {
		if !s.shards[other].isPinned && (other == shard || m.mutation != markBeforeAllPins) {
			return
		}
	}
	if !h.isMarked {
		if h.isMarked, h.marker = true, h.chosen; m.mutation == markUnconfirmed {
			h.marker = h.pin
		}
	}
}

func (m model) listSuccessors(s State) (successors []State) {
	add := func(action func(*State)) {
		next := s
		if action(&next); next != s {
			successors = append(successors, next)
		}
	}
	for shard := range m.scenario[0] {
		for _, action := range []func(*State, int){m.chooseEntry, m.failOver, m.pin, m.mark} {
			add(func(next *State) { action(next, shard) })
		}
	}
	for transaction := range int8(transactionCount) {
		add(func(next *State) { m.commit(next, transaction) })
		add(func(next *State) { m.abort(next, transaction) })
		for _, shard := range m.listParticipants(transaction) {
			if h := &s.shards[shard]; h.length-h.chosen < maxUnchosenCount {
				add(func(next *State) { m.vote(next, shard, transaction) })
				add(func(next *State) { m.logDecision(next, shard, transaction) })
			}
		}
	}
	return successors
}

// Search visits the reachable states of scenario until one violates a property.
func Search(scenario Scenario, mutation Mutation) (stateCount int, violation string) {
	m := model{scenario, mutation}
	seen, queue := map[State]bool{{}: true}, []State{{}}
	for ; len(queue) > 0; queue = queue[1:] {
		if s := &queue[0]; m.isComplete(s) {
			if violation := m.findViolation(s); violation != "" {
				return len(seen), violation
			}
			continue // later entries are not recorded
		}
		for _, next := range m.listSuccessors(queue[0]) {
			if !seen[next] {
				seen[next], queue = true, append(queue, next)
			}
		}
	}
	return len(seen), ""
}
