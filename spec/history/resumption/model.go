// Package resumption models H11: a watcher continues after a gap in its stream of changes, and reads only what differs.
//
// One key is written, deleted and created at the times 1, 2 and so on, and a body's version is the time of its write.
// A session server has the key's version at its position in the stream, and one client has a copy. A gap loses the
// changes in transit. Other keys appear only as the reason for a frame, which may therefore have any cut that the
// rules allow. The model has no undecided votes, moves or deposed leaders: see the models order and placement.
package resumption

import (
	"errors"
	"fmt"

	"github.com/dalmoor-freight/qgraph/spec/history/explore"
)

const (
	commitCount = 4
	gapCount    = 2
	absent      = 0
)

// ErrCut reports a frame that is not the state at its cut.
var ErrCut = errors.New("the client's copy is not that of the frame's cut")

// Mutation breaks one rule.
type Mutation uint8

// The mutations.
const (
	NoMutation Mutation = iota
	VersionsAreNotCompared
	CutInGapIsShown
	LoadIsNotRepeated
	BacklogSurvivesReload
)

type state struct {
	// versions has the key's version after each commit, of which there are now.
	versions [commitCount + 1]uint8
	now      uint8
	gaps     uint8

	// The session server has the changes through pushedTime, unless isInGap.
	pushedTime, hubVersion uint8
	isInGap                bool
	// backlog has a bit for the time of each change that the client lacks.
	backlog      uint8
	lowWatermark uint8
	// mustLoad: the client has been told to read the key. isLoading lasts from then until a consistent frame.
	mustLoad, isLoading bool

	copy, shownCut uint8
	isShown        bool // the last step was a consistent frame
}

type model struct{ mutation Mutation }

func (*model) BuildInitialState() state { return state{mustLoad: true, isLoading: true} }

func (m *model) VisitSuccessors(current *state, visit func(explore.Step, state)) {
	step := func(label explore.Step, change func(s *state)) {
		next := *current
		next.isShown = false
		change(&next)
		visit(label, next)
	}
	if current.now < commitCount {
		step(explore.NewStep("write"), func(s *state) { s.now++; s.versions[s.now] = s.now })
		step(explore.NewStep("delete"), func(s *state) { s.now++; s.versions[s.now] = absent })
	}
	if current.mustLoad {
		step(explore.NewStep("load"), func(s *state) { s.copy, s.lowWatermark, s.mustLoad = s.versions[s.now], s.now, false })
	}
	if current.gaps < gapCount {
		step(explore.NewStep("gap"), func(s *state) { s.gaps, s.isInGap = s.gaps+1, true })
	}
	if current.isInGap {
		step(explore.NewStep("answer"), m.endGap)
		return
	}
	if current.pushedTime < current.now {
		step(explore.NewStep("push"), func(s *state) {
			s.pushedTime++
			s.hubVersion, s.backlog = s.versions[s.pushedTime], s.backlog|1<<s.pushedTime
		})
	}
	for cut := current.lowWatermark; cut <= current.pushedTime && !current.mustLoad; cut++ {
		step(explore.NewStep("frame through %d", cut), func(s *state) { s.showCut(cut) })
	}
}

// endGap takes the leader's answer, which has the current version.
func (m *model) endGap(s *state) {
	isChanged := s.versions[s.now] != s.hubVersion && m.mutation != VersionsAreNotCompared
	if isChanged || s.isLoading && m.mutation != LoadIsNotRepeated {
		if s.mustLoad, s.isLoading = true, true; m.mutation != BacklogSurvivesReload {
			s.backlog = 0
		}
	}
	if m.mutation != CutInGapIsShown {
		s.lowWatermark = s.now
	}
	s.pushedTime, s.hubVersion, s.isInGap = s.now, s.versions[s.now], false
}

// showCut lets the changes through cut override the copy.
func (s *state) showCut(cut uint8) {
	for time := uint8(1); time <= cut; time++ {
		if s.backlog&(1<<time) != 0 {
			s.copy, s.backlog = s.versions[time], s.backlog&^(1<<time)
		}
	}
	s.lowWatermark, s.shownCut, s.isShown, s.isLoading = cut, cut, true, false
}

func (*model) CheckState(s *state, _ bool) error {
	if s.isShown && s.copy != s.versions[s.shownCut] {
		return fmt.Errorf("%w: it has version %d, expected %d", ErrCut, s.copy, s.versions[s.shownCut])
	}
	return nil
}
