// Package delta models votes that are logged as deltas (S17): three attempts write one object, and one replica
// applies the log. The test visits every reachable state.
//
// The leader is abstract: its state is a function of the log, and a failover drops any unchosen suffix. An attempt's
// number is both the version and the content of its write. A delta yields that content only from the content that it
// was computed from. The replica's cache may lack any stored item, so the leader's estimate of what is cached is not modelled.
package delta

import (
	"errors"

	"github.com/dalmoor-freight/qgraph/spec/history/explore"
)

const attemptCount = 3

// Mutation breaks one rule.
type Mutation string

// The mutations. The empty one is the protocol.
const (
	usePreparedBase      Mutation = "compute a dependent vote's delta from its dependency's write"
	ignoreUnchosenCommit Mutation = "compute a delta although an unchosen vote is its own decision"
	expandAtCommit       Mutation = "expand a delta when its commit is applied"
	skipUncachedBase     Mutation = "skip a vote whose base is not cached"
	skipUnreadableBase   Mutation = "skip a vote whose base is unreadable"
	saveItemsFirst       Mutation = "store the items before the checkpoint's applied index"
	installWithOldIndex  Mutation = "save a transfer's items with the replica's earlier applied index"
	repairKeepsIndex     Mutation = "keep the applied index in a repair, although a later entry waits for its base"
	omitVersionCheck     Mutation = "expand a delta without checking its base's version"
)

type entryKind uint8

const (
	vote entryKind = iota
	decidedVote
	commit
	abort
)

// content is the number of the attempt that wrote it, or one of these.
type content uint8

const (
	initialContent content = attemptCount + 1 + iota
	wrongContent           // results from a delta and another base
	unexpanded             // see expandAtCommit
)

type entry struct {
	kind    entryKind
	attempt content
	base    content // 0 unless the vote is a delta
}

// machine is what a prefix of the log determines.
type machine struct {
	appliedIndex uint8
	item         content
	undecided    [attemptCount + 1]content // by attempt; 0 without an undecided vote
}

// State is comparable.
type State struct {
	log                    [2 * attemptCount]entry
	lastIndex, chosenIndex uint8
	lastAttempt            content

	replica machine // its item is the cache's, or else the store's
	// The store has the item and the rest of the last checkpoint.
	checkpoint        machine
	isCached, isDirty bool
	isUnreadable      bool // the stored item fails its checksum
	isStoreOutdated   bool // a fault outside the protocol has put an earlier version into the store
	hasFoundMismatch  bool
}

// Model implements explore.Model.
type Model struct{ Mutation Mutation }

// BuildInitialState implements explore.Model.
func (Model) BuildInitialState() State {
	return State{replica: machine{item: initialContent}, checkpoint: machine{item: initialContent}}
}

// execute applies e, a vote of which writes written.
func (m *machine) execute(e entry, written content) {
	switch m.appliedIndex++; e.kind {
	case vote:
		m.undecided[e.attempt] = written
	case decidedVote:
		m.item = written
	case commit:
		m.item, m.undecided[e.attempt] = m.undecided[e.attempt], 0
	case abort:
		m.undecided[e.attempt] = 0
	}
}

// buildExpected returns the state at index if every vote had its whole value.
func (s *State) buildExpected(index uint8) machine {
	m := machine{item: initialContent}
	for _, e := range s.log[:index] {
		m.execute(e, e.attempt)
	}
	return m
}

// findBase returns what the leader may compute its next delta from, or 0. Its copy of the object shows a commit entry
// at once, and a vote that is its own decision once that is chosen.
func (s *State) findBase(lastUndecided content, mutation Mutation) content {
	if mutation == usePreparedBase && lastUndecided != 0 {
		return lastUndecided
	}
	base := s.buildExpected(s.chosenIndex).item
	for _, e := range s.log[s.chosenIndex:s.lastIndex] {
		if e.kind == commit {
			base = e.attempt
		} else if e.kind == decidedVote && mutation != ignoreUnchosenCommit {
			return 0
		}
	}
	return base
}

// VisitSuccessors implements explore.Model.
func (m Model) VisitSuccessors(s *State, visit func(explore.Step, State)) {
	m.visitLeaderSteps(s, visit)
	m.visitReplicaSteps(s, visit)
	m.visitTransfers(s, visit)
}

// visitLeaderSteps has the order of spec/dependency: commits from the first undecided vote on, aborts from the last.
func (m Model) visitLeaderSteps(s *State, visit func(explore.Step, State)) {
	appendEntry := func(format string, e entry) {
		next := *s
		next.log[next.lastIndex], next.lastIndex, next.lastAttempt = e, next.lastIndex+1, max(next.lastAttempt, e.attempt)
		visit(explore.NewStep(format, uint8(e.attempt), uint8(e.base)), next)
	}
	var first, last content
	for _, attempt := range s.buildExpected(s.lastIndex).undecided {
		if last = max(last, attempt); first == 0 {
			first = attempt
		}
	}
	for _, base := range []content{0, s.findBase(last, m.Mutation)} {
		if s.lastAttempt < attemptCount {
			appendEntry("vote %d with base %d", entry{vote, s.lastAttempt + 1, base})
		}
		if s.lastAttempt < attemptCount && last == 0 {
			appendEntry("decided vote %d with base %d", entry{decidedVote, s.lastAttempt + 1, base})
		}
	}
	if first != 0 && s.isVoteChosen(first) {
		appendEntry("commit %d", entry{kind: commit, attempt: first})
	}
	if last != 0 {
		appendEntry("abort %d", entry{kind: abort, attempt: last})
	}
	if s.chosenIndex < s.lastIndex {
		next := *s
		next.chosenIndex++
		visit(explore.NewStep("choose"), next)
		next = *s
		next.lastIndex = next.chosenIndex
		clear(next.log[next.lastIndex:])
		visit(explore.NewStep("fail over"), next)
	}
}

func (s *State) isVoteChosen(attempt content) bool {
	return s.buildExpected(s.chosenIndex).undecided[attempt] != 0
}

// applyNext applies the replica's next chosen entry, unless that has to wait for a load or a repair.
func (s *State) applyNext(mutation Mutation) (isApplied bool) {
	e := s.log[s.replica.appliedIndex]
	written, base := e.attempt, e.base
	if mutation == expandAtCommit && e.kind == vote && base != 0 {
		written, base = unexpanded, 0
	}
	switch {
	case base == 0:
	case !s.isCached && (mutation == skipUncachedBase || mutation == skipUnreadableBase && s.isUnreadable):
		s.replica.appliedIndex++
		return true
	case !s.isCached:
		return false
	case s.replica.item != base && mutation != omitVersionCheck:
		s.hasFoundMismatch = true
		return false
	case s.replica.item != base:
		written = wrongContent
	}
	s.replica.execute(e, written)
	if e.kind == decidedVote || e.kind == commit {
		s.isCached, s.isDirty = true, true
	}
	return true
}

func (m Model) visitReplicaSteps(s *State, visit func(explore.Step, State)) {
	visitIf := func(isEnabled bool, label string, change func(next *State)) {
		if isEnabled {
			next := *s
			change(&next)
			visit(explore.NewStep(label), next)
		}
	}
	visitIf(s.replica.appliedIndex < s.chosenIndex, "apply", func(next *State) { next.applyNext(m.Mutation) })
	visitIf(!s.isCached && !s.isUnreadable, "load", func(next *State) { next.isCached = true })
	visitIf(s.isCached && !s.isDirty, "evict", func(next *State) { next.isCached = false })
	visitIf(true, "checkpoint", func(next *State) { next.checkpoint, next.isDirty = next.replica, false })
	visitIf(m.Mutation == saveItemsFirst, "store the items", func(next *State) { next.checkpoint.item = next.replica.item })
	visitIf(true, "restart", func(next *State) {
		next.replica, next.isCached, next.isDirty, next.hasFoundMismatch = next.checkpoint, false, false, false
	})
	visitIf(true, "damage the item", func(next *State) { next.isUnreadable = true })
	visitIf(!s.isCached && s.replica.item != initialContent, "revert the stored item", func(next *State) {
		next.replica.item, next.checkpoint.item, next.isStoreOutdated = initialContent, initialContent, true
	})
}

// visitTransfers installs a later state of the leader, or repairs the replica with any. The switch is saved at once
// here: until it is, a restart finds the former generation with its own checkpoint.
func (m Model) visitTransfers(s *State, visit func(explore.Step, State)) {
	for index := range s.chosenIndex + 1 {
		if index <= s.replica.appliedIndex && !s.isUnreadable && !s.hasFoundMismatch {
			continue
		}
		next := *s
		next.replica, next.checkpoint = s.buildExpected(index), s.buildExpected(index)
		next.isCached, next.isDirty, next.isUnreadable, next.isStoreOutdated, next.hasFoundMismatch = false, false, false, false, false
		if m.Mutation == installWithOldIndex {
			next.checkpoint.appliedIndex = min(index, s.checkpoint.appliedIndex)
		}
		for next.replica.appliedIndex < s.replica.appliedIndex && next.applyNext(m.Mutation) {
		}
		if m.Mutation == repairKeepsIndex {
			next.replica.appliedIndex = max(next.replica.appliedIndex, s.replica.appliedIndex)
		}
		visit(explore.NewStep("transfer index %d", index), next)
	}
}

// CheckState implements explore.Model. A checkpoint, a transfer, a digest, the change log and a new leader all use the
// replica's state at its applied index.
func (Model) CheckState(s *State, _ bool) error {
	expected := s.buildExpected(s.replica.appliedIndex)
	if s.isStoreOutdated && s.replica.item == initialContent {
		expected.item = initialContent // no rule can detect that before a delta needs the item
	}
	switch {
	case s.replica != expected:
		return errors.New("the replica's state is not that of a log of whole values")
	case s.hasFoundMismatch && !s.isStoreOutdated:
		return errors.New("an intact replica lacks the base of a delta")
	}
	return nil
}
