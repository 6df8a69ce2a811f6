package call

import "errors"

// This file models C3. Calls and another writer increment one object, and every commit must have read its last value.

// ErrLostUpdate reports a commit that has overwritten a value which it had not read.
var ErrLostUpdate = errors.New("an increment was lost")

// SequenceBugs are mutations of C3.
type SequenceBugs struct {
	// JoinsAfterMissedWrite lets a call join a batch without a look at the overlay.
	JoinsAfterMissedWrite bool
	// SurvivesRefusal keeps the open batch after the refusal of its predecessor, with the version that the refusal names.
	SurvivesRefusal bool
	// UsesCurrentVersion gives a batch the object's current version, instead of that of its predecessor's commit.
	UsesCurrentVersion bool
	// SurvivesAbandonment keeps the open batch when its predecessor is abandoned, with the version that it has read.
	SurvivesAbandonment bool
}

const (
	sequencedCallCount    = 3
	maxOtherWrites        = 2
	maxPuts               = 5
	minProvisionalVersion = 100
)

type objectCopy struct{ value, version int8 }

type callBatch struct {
	members     [sequencedCallCount]bool
	memberCount int8
	readVersion int8
	written     objectCopy // with a provisional version
	// outcome and committedVersion are in the response, which the worker has not got yet.
	outcome          record
	committedVersion int8
}

type sequenceState struct {
	stored                                    objectCopy
	incrementCount, otherWriteCount, putCount int8
	reads                                     [sequencedCallCount]objectCopy
	hasRead, hasJoined                        [sequencedCallCount]bool
	sent, open                                callBatch
	// abandoned is an attempt in progress that the overlay no longer shows.
	abandoned callBatch
	// copied is a committed state that the overlay keeps, however old it becomes.
	copied objectCopy
}

// findLastWrite returns the overlay's copy of the object, if it has one.
func (s sequenceState) findLastWrite() (last objectCopy, found bool) {
	if s.open.memberCount > 0 {
		return s.open.written, true
	}
	return s.sent.written, s.sent.memberCount > 0
}

func (s sequenceState) advanceCall(index int, bugs SequenceBugs) sequenceState {
	last, found := s.findLastWrite()
	read := s.reads[index]
	switch {
	case !s.hasRead[index] && found:
		s.reads[index], s.hasRead[index] = last, true
	case !s.hasRead[index]:
		s.reads[index], s.hasRead[index] = s.copied, true
	case found && read.version != last.version && !bugs.JoinsAfterMissedWrite:
		s.hasRead[index] = false
	default:
		if s.open.memberCount == 0 {
			s.open.readVersion = read.version
		}
		s.putCount++
		s.open.memberCount++
		s.open.written = objectCopy{read.value + 1, minProvisionalVersion + s.putCount}
		s.open.members[index], s.hasJoined[index] = true, true
	}
	return s
}

func (s sequenceState) cancelBatch(b callBatch) sequenceState {
	for index, isMember := range b.members {
		if isMember {
			s.hasRead[index], s.hasJoined[index] = false, false
		}
	}
	return s
}

// advanceBatch sends the open batch, or else decides the sent one, or else delivers its response.
func (s sequenceState) advanceBatch(bugs SequenceBugs) sequenceState {
	switch sent := s.sent; {
	case sent.memberCount == 0:
		s.sent, s.open = s.open, callBatch{}
	case sent.outcome == noRecord && sent.readVersion != s.stored.version:
		s.sent.outcome = aborted
	case sent.outcome == noRecord:
		s.stored = objectCopy{sent.written.value, s.stored.version + 1}
		s.incrementCount += sent.memberCount
		s.sent.outcome, s.sent.committedVersion = committed, s.stored.version
	case sent.outcome == aborted && bugs.SurvivesRefusal:
		s = s.cancelBatch(sent)
		s.sent, s.open.readVersion = callBatch{}, s.stored.version
	case sent.outcome == aborted:
		s = s.cancelBatch(sent).cancelBatch(s.open)
		s.sent, s.open = callBatch{}, callBatch{}
	case bugs.UsesCurrentVersion:
		s.sent, s.open.readVersion = callBatch{}, s.stored.version
	case s.open.readVersion == sent.written.version:
		s.sent, s.open.readVersion = callBatch{}, sent.committedVersion
	default:
		s.sent = callBatch{}
	}
	return s
}

// abandonBatch stops waiting for the sent batch. Its attempt goes on.
func (s sequenceState) abandonBatch(bugs SequenceBugs) sequenceState {
	s.abandoned, s.sent = s.sent, callBatch{}
	if bugs.SurvivesAbandonment {
		s.open.readVersion = s.abandoned.readVersion
		return s
	}
	s = s.cancelBatch(s.open)
	s.open = callBatch{}
	return s
}

// advanceAbandonedBatch is advanceBatch for the abandoned one, which has no successor.
func (s sequenceState) advanceAbandonedBatch() sequenceState {
	sent, open := s.sent, s.open
	s.sent, s.open = s.abandoned, callBatch{}
	s = s.advanceBatch(SequenceBugs{})
	s.abandoned, s.sent, s.open = s.sent, sent, open
	return s
}

// ExploreSequences checks every order of three calls, their batches, the overlay's copies and two other writes.
func ExploreSequences(bugs SequenceBugs) (stateCount int, err error) {
	visitSuccessors := func(s sequenceState, visit func(transition, sequenceState)) {
		for index, hasJoined := range s.hasJoined {
			if !hasJoined && s.putCount < maxPuts {
				visit(transition{index, "reads or joins"}, s.advanceCall(index, bugs))
			}
		}
		visit(transition{sequencedCallCount, "advances a batch"}, s.advanceBatch(bugs))
		if s.abandoned.memberCount > 0 {
			visit(transition{sequencedCallCount, "advances the abandoned batch"}, s.advanceAbandonedBatch())
		} else if s.sent.memberCount > 0 {
			visit(transition{sequencedCallCount, "abandons a batch"}, s.abandonBatch(bugs))
		}
		refreshed := s
		refreshed.copied = s.stored
		visit(transition{sequencedCallCount, "copies the object"}, refreshed)
		if s.otherWriteCount < maxOtherWrites {
			s.otherWriteCount++
			s.incrementCount++
			s.stored = objectCopy{s.stored.value + 1, s.stored.version + 1}
			visit(transition{sequencedCallCount + 1, "commits"}, s)
		}
	}
	return exploreStates(visitSuccessors, func(s sequenceState) error {
		if s.stored.value != s.incrementCount {
			return ErrLostUpdate
		}
		return nil
	})
}
