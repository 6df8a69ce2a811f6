package batch

import (
	"errors"

	"github.com/dalmoor-freight/qgraph/spec/history/explore"
)

const (
	returnBeforeCommit    Mutation = "a member without writes returns before the batch commits"
	cancelAfterSend       Mutation = "a member whose writes were sent returns its context's error"
	acknowledgePending    Mutation = "an attempt that left a member pending is acknowledged"
	sendAfterReturn       Mutation = "an attempt carries the writes of a member that has returned"
	shareFailure          Mutation = "a failure of the attempt is returned by every member"
	retainAtArbitraryPart Mutation = "the retaining shard is one that a member does not touch"
)

// Members 0 and 2 write, and member 1 returns a result that it computed from the write of member 0. Only member 2
// touches a second shard, which may be unavailable.
const (
	readerIndex      = 1
	wideMemberIndex  = 2
	maxAttemptCount  = 2
	noCommittedIndex = 0
)

type result uint8

const (
	waiting result = iota
	succeeded
	cancelled
	unavailable
	pending
	rerunning
)

type member struct {
	result         result
	pendingAttempt uint8
	isBlocked      bool // its Resolve waits for the second shard
}

type lifecycleState struct {
	members                        [memberCount]member
	attemptCount, committedAttempt uint8
	isInFlight, isDecided          bool // the last attempt
	isAcknowledged, isFinished     bool
}

// LifecycleModel checks M2 and M3, from the moment when all members have run.
type LifecycleModel struct{ Mutation Mutation }

// BuildInitialState implements explore.Model.
func (LifecycleModel) BuildInitialState() lifecycleState { return lifecycleState{} }

// VisitSuccessors implements explore.Model.
func (m LifecycleModel) VisitSuccessors(s *lifecycleState, visit func(explore.Step, lifecycleState)) {
	for index := range uint8(memberCount) {
		m.visitMemberSteps(*s, index, visit)
	}
	next := *s
	switch {
	case s.isInFlight && !s.isDecided:
		next.isDecided = true
		visit(explore.NewStep("refuse"), next)
		next.committedAttempt = s.attemptCount
		visit(explore.NewStep("commit"), next)
	case s.isFinished:
	case s.isInFlight:
		m.visitReplies(*s, visit)
	case s.attemptCount == maxAttemptCount || s.hasReturnedWriter() && m.Mutation != sendAfterReturn:
		visit(explore.NewStep("cancel the batch"), s.finishBatch(rerunning, rerunning))
	default:
		next.attemptCount++
		next.isInFlight, next.isDecided = true, false
		visit(explore.NewStep("send"), next)
	}
}

func (s *lifecycleState) hasReturnedWriter() bool {
	return s.members[0].result != waiting || s.members[wideMemberIndex].result != waiting
}

func (m LifecycleModel) visitMemberSteps(s lifecycleState, index uint8, visit func(explore.Step, lifecycleState)) {
	own := &s.members[index]
	switch {
	case own.result == waiting:
		if index == readerIndex && m.Mutation == returnBeforeCommit {
			own.result = succeeded
			visit(explore.NewStep("member %d returns", index), s)
		}
		own.result = cancelled
		if s.isInFlight && index != readerIndex && m.Mutation != cancelAfterSend {
			*own = member{result: pending, pendingAttempt: s.attemptCount}
		}
		visit(explore.NewStep("the context of member %d ends", index), s)
	case own.result == pending && (s.isDecided || own.pendingAttempt < s.attemptCount):
		// All records but the retained one have been dropped, and the second shard has failed.
		own.isBlocked = m.Mutation == retainAtArbitraryPart
		own.result = cancelled
		if own.pendingAttempt == s.committedAttempt && !s.isAcknowledged {
			own.result = succeeded
		}
		visit(explore.NewStep("member %d resolves", index), s)
	}
}

func (m LifecycleModel) visitReplies(s lifecycleState, visit func(explore.Step, lifecycleState)) {
	s.isInFlight = false
	visit(explore.NewStep("lose the reply"), s.finishBatch(pending, rerunning))
	if s.committedAttempt != noCommittedIndex {
		s.isAcknowledged = !s.hasReturnedWriter() || m.Mutation == acknowledgePending
		visit(explore.NewStep("report the commit"), s.finishBatch(succeeded, succeeded))
		return
	}
	visit(explore.NewStep("redirect"), s)
	visit(explore.NewStep("report a conflict or failure"), s.finishBatch(rerunning, rerunning))
	if m.Mutation == shareFailure {
		visit(explore.NewStep("report the second shard"), s.finishBatch(unavailable, unavailable))
	}
}

func (s *lifecycleState) finishBatch(ofWriters, ofReader result) lifecycleState {
	next := *s
	next.isFinished = true
	for index := range next.members {
		if own := &next.members[index]; own.result == waiting && index == readerIndex {
			own.result = ofReader
		} else if own.result == waiting {
			*own = member{result: ofWriters, pendingAttempt: s.attemptCount}
		}
	}
	return next
}

// CheckState implements explore.Model.
func (LifecycleModel) CheckState(s *lifecycleState, isFinal bool) error {
	isCommitted := s.committedAttempt != noCommittedIndex
	for index, own := range s.members {
		switch {
		case own.result == succeeded && !isCommitted:
			return errors.New("a member returns a result of a batch that has not committed")
		case isCommitted && index != readerIndex && (own.result == cancelled || own.result == rerunning):
			return errors.New("a member's writes commit, and it reports or assumes that they did not")
		case (own.result == unavailable || own.isBlocked) && index != wideMemberIndex:
			return errors.New("a member depends on a shard that only another member touches")
		case isFinal && (own.result == waiting || own.result == pending):
			return errors.New("a member never learns its outcome")
		}
	}
	return nil
}
