// Package absence models S7: the validation of a read that found an object absent, by key or by scan.
//
// One shard has two keys in one deletion bucket and one scanned range. Writers create and delete them. A
// leader shows a commit before its commit entry is chosen, so a failover can undo that, and its successor
// shows inherited commits in any order. Aborted votes change nothing and are left out, as are deposed
// leaders, which the simulator has.
package absence

import (
	"errors"

	"github.com/dalmoor-freight/qgraph/spec/history/explore"
)

// Mutation breaks one rule. The empty one breaks none.
type Mutation string

const (
	lastDeletionWins      Mutation = "a bucket has the version of the last deletion shown"
	ignoreDeletions       Mutation = "a deletion leaves the bucket's version"
	sameVersionForLeaders Mutation = "every leader starts with the same version"
	scanOfAnyLeader       Mutation = "a scan is validated by any leader"
	ignoreDroppedChanges  Mutation = "a scan stays valid when later changes are dropped"
	ignoreUndecidedVotes  Mutation = "a validation does not wait for undecided votes"
)

const (
	maxVotes     = 5
	maxFailovers = 2
	readKey      = 0
)

type voteState uint8

const (
	undecided voteState = iota // at the current leader; its client may have been answered
	shown                      // its commit entry is not chosen
	chosen
)

type vote struct {
	key, index uint8
	isDeletion bool
	state      voteState
}

// leaderState is what a failover loses.
type leaderState struct {
	firstIndex, bucketVersion uint8
	changeCount, droppedCount uint8
	lastChangeOfReadKey       uint8 // its number plus 1, or 0
}

type state struct {
	votes                               [maxVotes]vote
	voteCount, lastIndex, failoverCount uint8
	exists                              [2]bool // after all votes
	leader                              leaderState

	hasRead, isReadStale bool
	atRead               leaderState
}

// Model is the system with one mutation, or none.
type Model struct{ Mutation Mutation }

// BuildInitialState implements explore.Model.
func (m Model) BuildInitialState() (s state) {
	m.electLeader(&s)
	return s
}

func (m Model) electLeader(s *state) {
	s.lastIndex++
	s.leader = leaderState{firstIndex: s.lastIndex, bucketVersion: s.lastIndex}
	if m.Mutation == sameVersionForLeaders {
		s.leader.bucketVersion = 0
	}
}

func (s *state) isLocked(key uint8) bool {
	for _, v := range s.votes[:s.voteCount] {
		if v.key == key && v.state == undecided {
			return true
		}
	}
	return false
}

// endShownVotes makes the unchosen commit entries chosen, or loses them.
func (s *state) endShownVotes(result voteState) {
	for i := range s.voteCount {
		if s.votes[i].state == shown {
			s.votes[i].state = result
		}
	}
}

// appendVote toggles key. The vote is chosen, and with it every earlier entry.
func appendVote(s state, key uint8) state {
	s.endShownVotes(chosen)
	s.lastIndex++
	s.votes[s.voteCount] = vote{key: key, index: s.lastIndex, isDeletion: s.exists[key]}
	s.voteCount++
	s.exists[key] = !s.exists[key]
	s.isReadStale = s.isReadStale || s.hasRead && key == readKey
	return s
}

func (m Model) showCommit(s state, position uint8) state {
	v := &s.votes[position]
	v.state = shown
	s.leader.changeCount++
	if v.key == readKey {
		s.leader.lastChangeOfReadKey = s.leader.changeCount
	}
	switch {
	case !v.isDeletion || m.Mutation == ignoreDeletions:
	case m.Mutation == lastDeletionWins:
		s.leader.bucketVersion = v.index
	default:
		s.leader.bucketVersion = max(s.leader.bucketVersion, v.index)
	}
	return s
}

// VisitSuccessors implements explore.Model.
func (m Model) VisitSuccessors(s *state, visit func(explore.Step, state)) {
	for key := range uint8(2) {
		if s.voteCount < maxVotes && !s.isLocked(key) {
			visit(explore.NewStep("vote on key %d", key), appendVote(*s, key))
		}
	}
	for position := range s.voteCount {
		if s.votes[position].state == undecided {
			visit(explore.NewStep("show commit %d", position), m.showCommit(*s, position))
		}
	}
	for _, result := range []voteState{undecided, chosen} {
		if next := *s; s.failoverCount < maxFailovers {
			next.failoverCount++
			next.endShownVotes(result)
			m.electLeader(&next)
			visit(explore.NewStep("fail over, with shown votes in state %d", uint8(result)), next)
		}
	}
	if next := *s; s.leader.droppedCount < s.leader.changeCount {
		next.leader.droppedCount = s.leader.changeCount
		visit(explore.NewStep("drop the recorded changes"), next)
	}
	if next := *s; !s.hasRead && !s.exists[readKey] && !s.isLocked(readKey) {
		next.hasRead, next.atRead = true, s.leader
		visit(explore.NewStep("read and scan"), next)
	}
}

// CheckState implements explore.Model. It validates the read and the scan in every state.
func (m Model) CheckState(s *state, _ bool) error {
	if !s.isReadStale || s.isLocked(readKey) && m.Mutation != ignoreUndecidedVotes {
		return nil
	}
	if s.leader.bucketVersion == s.atRead.bucketVersion && (!s.exists[readKey] || s.isLocked(readKey)) {
		return errors.New("a stale read of an absent key is valid")
	}
	isSameLeader := s.leader.firstIndex == s.atRead.firstIndex || m.Mutation == scanOfAnyLeader
	hasAllChanges := s.leader.droppedCount <= s.atRead.changeCount || m.Mutation == ignoreDroppedChanges
	if isSameLeader && hasAllChanges && s.leader.lastChangeOfReadKey <= max(s.atRead.changeCount, s.leader.droppedCount) {
		return errors.New("a stale scan is valid")
	}
	return nil
}
