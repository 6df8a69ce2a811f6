package view

import (
	"errors"

	"github.com/dalmoor-freight/qgraph/spec/history/explore"
)

// A view reads one item on each of two shards under shared locks, and validates it by its tracker, without comparing
// versions. The item may therefore be a body, a counter, an absent key or a range, and a write may be a move.
// Writer 0 writes both items. Writer 1 writes the first, and writer 2 the second after writer 1 has committed.

// The properties of the locks, besides ErrSerializability.
var (
	ErrDeadlock   = errors.New("the view or a writer waits forever")
	ErrStarvation = errors.New("the validation failed although no lock was lost")
)

// LockBugs are the mutations of the model.
type LockBugs struct {
	SkipsValidation, IgnoresLostTracker, ValidatesAtOnce, NeverExpires, ReadsAtOnce bool
}

type lockPhase uint8

const (
	requested lockPhase = iota
	granted
	read
	validated
)

// writersByShard has the set of writers of each shard.
var writersByShard = [2]uint8{0b011, 0b101}

type lockShard struct {
	voted, decided, seen uint8 // sets of writers
	phase                lockPhase
	isLocked             bool
	hasChange, isLost    bool // of the tracker
}

type lockState struct {
	shards                 [2]lockShard
	hasFailed, hasLostLock bool
}

type lockModel struct {
	LockBugs
	hasFailovers bool
}

// ExploreLocks checks one round of shared locks. A failover also ends a deadlock, so it first checks without them.
func ExploreLocks(bugs LockBugs) (stateCount int, err error) {
	return explore.CheckModels([]explore.Model[lockState]{lockModel{bugs, false}, lockModel{bugs, true}})
}

func (lockModel) BuildInitialState() lockState { return lockState{} }

// findCommitted returns the writers that have all their votes.
func (s *lockState) findCommitted() uint8 {
	return 0b111 &^ (writersByShard[0] &^ s.shards[0].voted) &^ (writersByShard[1] &^ s.shards[1].voted)
}

func (m lockModel) VisitSuccessors(s *lockState, visit func(explore.Step, lockState)) {
	for number := range uint8(2) {
		shard := s.shards[number]
		addStep := func(isEnabled bool, step explore.Step, change func(*lockState, *lockShard)) {
			if next := *s; isEnabled {
				change(&next, &next.shards[number])
				visit(step, next)
			}
		}
		isSettled, committed := shard.voted == shard.decided, s.findCommitted()
		for index := range uint8(writerCount) {
			writer := uint8(1) << index & writersByShard[number]
			canVote := writer&^shard.voted != 0 && isSettled && !shard.isLocked && (index != 2 || committed&0b010 != 0)
			addStep(canVote, explore.NewStep("T%d: vote on %d", index, number), func(_ *lockState, s *lockShard) {
				s.voted |= writer
			})
			canDecide := writer&committed&^shard.decided != 0
			addStep(canDecide, explore.NewStep("T%d: Decide on %d", index, number), func(_ *lockState, s *lockShard) {
				s.decided, s.hasChange = s.decided|writer, !s.isLost
			})
		}
		addStep(shard.phase == requested, explore.NewStep("lock %d", number), func(_ *lockState, s *lockShard) {
			s.phase, s.isLocked, s.isLost = granted, true, false
		})
		canRead := shard.phase == granted && (isSettled || !shard.isLocked || m.ReadsAtOnce)
		addStep(canRead, explore.NewStep("read %d", number), func(_ *lockState, s *lockShard) {
			s.phase, s.seen, s.hasChange = read, s.decided, false
		})
		canValidate := shard.phase == read && s.shards[1-number].phase >= read && (isSettled || m.ValidatesAtOnce)
		addStep(canValidate, explore.NewStep("validate %d", number), func(all *lockState, s *lockShard) {
			isValid := m.SkipsValidation || !s.hasChange && (!s.isLost || m.IgnoresLostTracker)
			s.phase, s.isLocked, all.hasFailed = validated, false, all.hasFailed || !isValid
		})
		addStep(shard.isLocked && !m.NeverExpires, explore.NewStep("expiry on %d", number), func(all *lockState, s *lockShard) {
			s.isLocked, all.hasLostLock = false, true
		})
		addStep(m.hasFailovers && !shard.isLost, explore.NewStep("failover of %d", number), func(all *lockState, s *lockShard) {
			s.isLocked, s.hasChange, s.isLost, all.hasLostLock = false, false, true, true
		})
	}
}

func (lockModel) CheckState(s *lockState, isFinal bool) error {
	first, second := s.shards[0], s.shards[1]
	isViewDone := first.phase == validated && second.phase == validated
	isTorn := (first.seen^second.seen)&0b001 != 0 || second.seen&0b100 != 0 && first.seen&0b010 == 0
	switch {
	case isViewDone && !s.hasFailed && isTorn:
		return ErrSerializability
	case s.hasFailed && !s.hasLostLock:
		return ErrStarvation
	case isFinal && (!isViewDone || [2]uint8{first.decided, second.decided} != writersByShard):
		return ErrDeadlock
	}
	return nil
}
