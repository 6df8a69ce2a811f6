package standby

import (
	"errors"

	"github.com/dalmoor-freight/qgraph/spec/history/explore"
)

// seedingModel has one object, and a seeding that may start again after any step. A copy of each batch may commit at any later time (R5).

const (
	maxRestartCount = 2
	maxChangeCount  = 2
)

// ErrWrongObject is the violation of seedingModel.
var ErrWrongObject = errors.New("a standby that follows has another object than its cut")

// The mutations of seedingModel. In each, one step does not end the earlier batches.
const (
	DeletionKeepsBatches Mutation = iota + 96
	CopyKeepsBatches
	FollowingKeepsBatches
)

type seedingPhase uint8

const (
	beginningDeletion seedingPhase = iota
	deleting
	beginningCopy
	copying
	beginningFollowing
	following
)

// A value of 0 is an absent object.
type seedingState struct {
	phase                                seedingPhase
	primaryValue, cutValue, standbyValue uint8
	// delayedValues is the set of the values that batches can still write.
	delayedValues             uint8
	restartCount, changeCount uint8
}

type seedingModel struct{ mutation Mutation }

func (*seedingModel) BuildInitialState() seedingState { return seedingState{primaryValue: 1} }

func (m *seedingModel) VisitSuccessors(current *seedingState, visit func(explore.Step, seedingState)) {
	step := func(label explore.Step, change func(s *seedingState)) {
		next := *current
		if change(&next); next != *current {
			visit(label, next)
		}
	}
	for value := range uint8(3) {
		if current.changeCount < maxChangeCount {
			step(explore.NewStep("the primary commits %d", value), func(s *seedingState) { s.primaryValue = value; s.changeCount++ })
		}
		if current.delayedValues&(1<<value) != 0 {
			step(explore.NewStep("a delayed batch commits %d", value), func(s *seedingState) { s.standbyValue = value })
		}
	}
	if current.phase != following && current.restartCount < maxRestartCount {
		step(explore.NewStep("the seeding starts again"), func(s *seedingState) { s.phase = beginningDeletion; s.restartCount++ })
	}
	step(explore.NewStep("the follower takes step %d", uint8(current.phase)), m.advanceFollower)
}

func (m *seedingModel) advanceFollower(s *seedingState) {
	endBatchesUnless := func(mutation Mutation) {
		if m.mutation != mutation {
			s.delayedValues = 0
		}
	}
	writeBatch := func(value uint8) { s.standbyValue, s.delayedValues = value, s.delayedValues|1<<value }
	switch s.phase {
	case beginningDeletion:
		endBatchesUnless(DeletionKeepsBatches)
	case deleting:
		if s.standbyValue != 0 {
			writeBatch(0)
		}
	case beginningCopy:
		endBatchesUnless(CopyKeepsBatches)
	case copying:
		if s.cutValue = s.primaryValue; s.cutValue != 0 {
			writeBatch(s.cutValue)
		}
	case beginningFollowing:
		endBatchesUnless(FollowingKeepsBatches)
	default:
		s.cutValue, s.standbyValue = s.primaryValue, s.primaryValue
	}
	s.phase = min(s.phase+1, following)
}

func (*seedingModel) CheckState(s *seedingState, _ bool) error {
	if s.phase == following && s.standbyValue != s.cutValue {
		return ErrWrongObject
	}
	return nil
}
