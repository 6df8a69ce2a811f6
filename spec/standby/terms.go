package standby

import (
	"errors"
	"fmt"

	"github.com/dalmoor-freight/qgraph/spec/history/explore"
)

// termModel has the terms and fences of three clusters (R3). Any standby or fenced cluster may be promoted at any time,
// whatever it has missed. A restored cluster is a standby that has stopped following.

const (
	clusterCount = 3
	// clockStep separates the times of two promotions. The terms in between are those of promotions with slow clocks.
	clockStep = 2
)

// The violations of termModel.
var (
	ErrReplacedServes = errors.New("a replaced cluster serves beside its successor, and no cluster tries to fence it")
	ErrRivalsServe    = errors.New("the sender and the receiver of a fence both serve after the reply")
	ErrRivalsRemain   = errors.New("two clusters serve although every fence is confirmed")
	ErrLastFenced     = errors.New("the last promotion is fenced although no clock was slow")
)

// The mutations of termModel.
const (
	PrimarysFencesAreDropped Mutation = iota + 32
	OwnFencesAreDropped
	TermIgnoresClock
	ReplyIsIgnored
	RivalsAreIgnored
	SupersededFenceIsDropped
)

// remote is what a cluster knows of another one.
type remote struct {
	index, term uint8
	unfenced    uint8 // a set of indexes
	// promotions is the set of the numbers of its promotions, and of all that they have replaced. It is not in the code.
	promotions uint8
}

type site struct {
	remote
	isStandby      bool
	primary, fence remote
	promotion      uint8 // the number of its last one
	// These are sets of indexes, and empty unless termModel.hasRivals is set.
	superseded, fenced uint8
}

func (s site) isFenced() bool { return !s.isStandby && s.fence.term > s.term }
func (s site) serves() bool   { return !s.isStandby && !s.isFenced() }

func (m *termModel) saveFence(s *site, fence remote) {
	if fence.term <= s.fence.term {
		return
	}
	if s.fence.term > s.term && m.hasRivals && m.mutation != SupersededFenceIsDropped {
		s.superseded = (s.superseded | 1<<s.fence.index) &^ (1 << fence.index)
	}
	s.fence = fence
}

// listRivals omits a standby's primary, which only lets the code find a rival sooner.
func (s site) listRivals() uint8 {
	if s.fence.term > s.term {
		return s.unfenced | 1<<s.fence.index | s.fence.unfenced | s.superseded
	}
	return s.unfenced
}

type termState struct {
	sites                             [clusterCount]site
	promotionCount, lastPromotedIndex uint8
	hasSlowClock, hasServingRivals    bool
}

type termModel struct {
	mutation          Mutation
	maxPromotionCount uint8
	// hasRivals lets a reply name further clusters to fence, and a cluster that serves be promoted. It requires that one cluster serves in the end.
	hasRivals bool
}

func (*termModel) BuildInitialState() (s termState) {
	for index := range uint8(clusterCount) {
		s.sites[index] = site{remote: remote{index: index}, isStandby: index > 0, primary: remote{promotions: 1}}
	}
	s.sites[0].promotions = 1
	return s
}

func (m *termModel) VisitSuccessors(current *termState, visit func(explore.Step, termState)) {
	step := func(label explore.Step, change func(s *termState)) {
		next := *current
		if change(&next); next != *current {
			visit(label, next)
		}
	}
	for _, own := range current.sites {
		if (!own.serves() || m.hasRivals) && current.promotionCount < m.maxPromotionCount {
			step(explore.NewStep("%d is promoted", own.index), func(s *termState) { m.promoteSite(s, own.index, clockStep*(s.promotionCount+1)) })
			step(explore.NewStep("%d is promoted with a slow clock", own.index), func(s *termState) { s.hasSlowClock = true; m.promoteSite(s, own.index, 0) })
		}
		for _, other := range current.sites {
			if !own.serves() && other.serves() {
				step(explore.NewStep("%d follows %d", own.index, other.index), func(s *termState) {
					s.sites[own.index].isStandby, s.sites[own.index].primary = true, other.remote
				})
			}
			if own.unfenced&(1<<other.index) != 0 {
				step(explore.NewStep("fence of %d reaches %d", own.index, other.index), func(s *termState) { m.saveFence(&s.sites[other.index], own.remote) })
				step(explore.NewStep("%d gets the reply of %d", own.index, other.index), func(s *termState) { m.confirmFence(s, &s.sites[own.index], &s.sites[other.index]) })
			}
		}
	}
}

func (m *termModel) promoteSite(s *termState, index, clockTime uint8) {
	own := &s.sites[index]
	former := own.fence
	if own.isStandby {
		former = own.primary
	} else if own.serves() { // it may know none of its standbys
		former = remote{index: index}
	}
	if m.mutation == OwnFencesAreDropped {
		own.unfenced = 0
	}
	if own.unfenced |= 1 << former.index; m.mutation != PrimarysFencesAreDropped {
		own.unfenced |= former.unfenced
	}
	if own.fence.term > own.term && (own.fence.index != former.index || own.fence.term > former.term) {
		own.unfenced |= 1<<own.fence.index | own.fence.unfenced
	}
	own.unfenced |= own.superseded
	own.superseded, own.fenced = 0, 0
	if m.mutation == TermIgnoresClock {
		clockTime = 0
	}
	s.promotionCount, s.lastPromotedIndex = s.promotionCount+1, index
	own.term = max(max(own.term, own.fence.term, former.term)+1, clockTime)
	own.isStandby, own.primary, own.unfenced = false, remote{}, own.unfenced&^(1<<index)
	own.promotion, own.promotions = s.promotionCount, own.promotions|former.promotions|1<<s.promotionCount
}

func (m *termModel) confirmFence(s *termState, sender, receiver *site) {
	m.saveFence(receiver, sender.remote)
	rival := receiver.remote
	if receiver.fence.term > rival.term {
		rival = receiver.fence
	}
	if rival.index != sender.index && rival.term >= sender.term && m.mutation != ReplyIsIgnored {
		rival.term = max(rival.term, sender.term+1)
		m.saveFence(sender, rival)
	}
	if m.hasRivals && m.mutation != RivalsAreIgnored {
		sender.unfenced |= receiver.listRivals() &^ (sender.fenced | 1<<sender.index)
		if sender.fenced |= 1 << receiver.index; receiver.term >= sender.term {
			sender.superseded |= 1 << receiver.index // Succession.later
		}
	}
	sender.unfenced &^= 1 << receiver.index
	s.hasServingRivals = sender.serves() && receiver.serves()
}

func (m *termModel) CheckState(s *termState, _ bool) error {
	servingCount, unfenced := 0, uint8(0)
	for _, own := range s.sites {
		if unfenced |= own.unfenced; own.serves() {
			servingCount++
		}
	}
	switch {
	case m.hasRivals && unfenced == 0 && servingCount > 1:
		return ErrRivalsRemain
	case s.hasServingRivals:
		return ErrRivalsServe
	case !s.hasSlowClock && s.sites[s.lastPromotedIndex].isFenced():
		return ErrLastFenced
	}
	// The other clusters may be lost, so the successor cannot rely on them.
	for _, successor := range s.sites {
		for _, replaced := range s.sites {
			isReplaced := replaced.index != successor.index && successor.promotions&(1<<replaced.promotion) != 0
			if isReplaced && successor.serves() && replaced.serves() && successor.unfenced&(1<<replaced.index) == 0 {
				return fmt.Errorf("%w: cluster %d has replaced cluster %d", ErrReplacedServes, successor.index, replaced.index)
			}
		}
	}
	return nil
}
