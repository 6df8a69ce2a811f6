// Package batch models M1 to M3: several transactions of one client that commit as one attempt.
//
// OverlayModel compares every batch of three members, with two operations each on one object, with the same
// transactions run one by one. LifecycleModel has the members' cancellations, lost replies and failures. Both
// take the atomicity of an attempt and the validation of its reads from spec/commit. Advisory locks are left out,
// because no rule depends on them.
package batch

import (
	"errors"

	"github.com/dalmoor-freight/qgraph/spec/history/explore"
)

// Mutation breaks one rule. The empty one breaks none.
type Mutation string

const (
	keepFailedWrites   Mutation = "a member that fails keeps its writes"
	putAfterOperation  Mutation = "a put follows an earlier member's add or reference edit"
	deleteAfterAdd     Mutation = "a deletion follows an earlier member's add or reference edit"
	removeAfterAddRef  Mutation = "a reference is removed after an earlier member has added one"
	reportRefusedWrite Mutation = "a write that the overlay refuses returns its error"
	keepStoredVersion  Mutation = "an earlier member's write shows the stored version"
)

const (
	memberCount         = 3
	operationsPerMember = 2
	largeValue          = 2 // with a reference, an object of this value is too large
	counterLimit        = 1
)

type operation uint8

const (
	get operation = iota
	getCounter
	putSmall
	putLarge
	deleteObject
	add
	addRef
	removeRef
	operationCount
)

type object struct {
	exists, hasRef bool
	value, counter uint8
}

// change is a write set. A reference edit is blind unless it follows a put.
type change struct {
	isPut, isDeletion, clearsCounter bool
	value, delta                     uint8
	isEdited, hasRef, hasAddedRef    bool
}

// record returns false if the client refuses op.
func (c *change) record(op operation) bool {
	switch {
	case op == putSmall || op == putLarge:
		*c = change{isPut: true, value: uint8(op-putSmall) + 1, delta: c.delta, clearsCounter: c.clearsCounter}
	case op == deleteObject:
		*c = change{isDeletion: true, clearsCounter: true}
	case c.isDeletion, op == addRef && c.isPut && c.value == largeValue:
		return false
	case op == add:
		c.delta++
	default:
		c.hasRef, c.isEdited = op == addRef, !c.isPut
		c.hasAddedRef = c.hasAddedRef || c.isEdited && c.hasRef
	}
	return true
}

// apply returns the object after c, and whether a leader would vote for c.
func (c change) apply(o object) (result object, isAccepted bool) {
	if c.clearsCounter {
		o.counter = 0
	}
	switch {
	case c.isDeletion:
		o = object{}
	case c.isPut:
		o.exists, o.value, o.hasRef = true, c.value, c.hasRef
	case c.isEdited && o.exists:
		o.hasRef = c.hasRef
	}
	o.counter += c.delta
	isMissing := !o.exists && (c.isEdited || c.delta > 0)
	return o, !isMissing && o.counter <= counterLimit && (o.value != largeValue || !o.hasRef)
}

type overlayState struct {
	isStarted      bool
	stored, serial object // before the batch, and after its members so far have run one by one
	// earlier has the writes of the earlier members, shared adds the running one's, and own has only those.
	earlier, shared, own        change
	memberIndex, operationIndex uint8
	hasFailed                   bool // the running member
	// A result of the running member, or of an earlier one, differs from that of a run by itself.
	differs, earlierDiffers bool
	isViolated              bool
}

// OverlayModel checks M1.
type OverlayModel struct{ Mutation Mutation }

// BuildInitialState implements explore.Model.
func (OverlayModel) BuildInitialState() overlayState { return overlayState{} }

// VisitSuccessors implements explore.Model.
func (m OverlayModel) VisitSuccessors(s *overlayState, visit func(explore.Step, overlayState)) {
	if !s.isStarted {
		for index, stored := range []object{{}, {true, false, 1, 0}, {true, true, 1, 1}, {true, false, largeValue, 0}} {
			visit(explore.NewStep("object %d", uint8(index)), overlayState{isStarted: true, stored: stored, serial: stored})
		}
		return
	}
	if s.memberIndex < memberCount && s.operationIndex < operationsPerMember {
		for op := range operationCount {
			visit(explore.NewStep("operation %d", uint8(op)), m.runOperation(*s, op))
		}
	}
	if s.operationIndex > 0 {
		visit(explore.NewStep("return"), m.finishMember(*s, s.hasFailed))
		visit(explore.NewStep("fail"), m.finishMember(*s, true))
	}
}

func (m OverlayModel) runOperation(s overlayState, op operation) overlayState {
	s.operationIndex++
	batched, _ := s.shared.apply(s.stored)
	alone, _ := s.own.apply(s.serial)
	switch {
	case op == getCounter:
		s.differs = s.differs || batched.counter != alone.counter
	case op == get:
		batched.counter = alone.counter
		showsStoredVersion := m.Mutation == keepStoredVersion && s.own == change{}
		s.differs = s.differs || batched != alone || showsStoredVersion && batched.value != s.stored.value
	case m.hidesEarlierOperation(s.earlier, op):
		return leaveBatch(s)
	default:
		isRecorded, isRecordedAlone := s.shared.record(op), s.own.record(op)
		if !isRecorded && s.memberIndex > 0 && m.Mutation != reportRefusedWrite {
			return leaveBatch(s)
		}
		s.hasFailed = s.hasFailed || !isRecorded
		s.differs = s.differs || isRecorded != isRecordedAlone
	}
	return s
}

// hidesEarlierOperation reports whether op could keep the leader from refusing an operation of earlier.
func (m OverlayModel) hidesEarlierOperation(earlier change, op operation) bool {
	switch op {
	case putSmall, putLarge:
		return (earlier.isEdited || earlier.delta > 0 && !earlier.isPut) && m.Mutation != putAfterOperation
	case deleteObject:
		return (earlier.isEdited || earlier.delta > 0) && m.Mutation != deleteAfterAdd
	default:
		return op == removeRef && earlier.hasAddedRef && m.Mutation != removeAfterAddRef
	}
}

// leaveBatch discards the running member, which reruns in another batch.
func leaveBatch(s overlayState) overlayState {
	s.shared, s.own = s.earlier, change{}
	s.operationIndex, s.hasFailed, s.differs = 0, false, false
	return s
}

// finishMember also checks the commit of the batch so far. If a leader refuses it, its members run alone (M3).
func (m OverlayModel) finishMember(s overlayState, hasFailed bool) overlayState {
	if !hasFailed {
		if result, isAccepted := s.own.apply(s.serial); isAccepted {
			s.serial = result
		} else {
			s.differs = true
		}
	}
	if !hasFailed || m.Mutation == keepFailedWrites {
		s.earlier = s.shared
	}
	s.earlierDiffers = s.earlierDiffers || s.differs
	result, isAccepted := s.earlier.apply(s.stored)
	s.isViolated = isAccepted && (s.earlierDiffers || result != s.serial)
	s.memberIndex++
	return leaveBatch(s)
}

// CheckState implements explore.Model.
func (OverlayModel) CheckState(s *overlayState, _ bool) error {
	if s.isViolated {
		return errors.New("a batch commits with other results than its members one by one")
	}
	return nil
}
