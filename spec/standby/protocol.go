// Package standby models R1-R4: two clusters exchange the roles of primary and standby, by planned switches and by
// promotions that accept a loss.
//
// A history is a sequence of commits. Each cluster has a layout, and one leader that learns of the layout late. Several
// runs of `qgraph cluster promote` overlap, and each may stall for ever after any step. The model has no partly
// applied changes, consumers or third cluster. termModel has the fences of three clusters, writerModel the preparation,
// and seedingModel the seeding.
package standby

import (
	"errors"
	"fmt"

	"github.com/dalmoor-freight/qgraph/spec/history/explore"
)

const (
	maxCommitCount = 2
	maxRunCount    = 4
)

// The violations.
var (
	ErrLoss       = errors.New("without an accepted loss, a cluster serves a history that lacks an acknowledged commit")
	ErrDivergence = errors.New("the standby's history is no prefix of its primary's")
	ErrTwoServing = errors.New("both clusters serve although every fence is delivered")
	ErrClientMove = errors.New("a client has moved to a cluster that its own has replaced")
)

// Mutation breaks one rule.
type Mutation uint8

// The mutations.
const (
	NoMutation Mutation = iota
	CutWithoutBarrier
	FenceIgnoresChangeCount
	PromotionWithoutBarrier
	PromotionIgnoresPairing
	DivergedPrimaryFollows
	TermIgnoresFence
	NoFenceAfterPromotion
	SwitchExceedsLaterFence
	ClientIgnoresTerm
	SwitchFinishesAnySeal
)

// history has one decimal digit per commit.
type history uint8

func (h history) hasPrefix(prefix history) bool {
	for h > prefix {
		h /= 10
	}
	return h == prefix
}

type layout struct {
	term, fenceTerm, changeCount uint8
	isPaused                     bool
	// pairingID is 0 unless the cluster is a standby. primaryTerm is then the last term that it has seen at its primary.
	pairingID, primaryTerm uint8
	// The last promotion of this cluster.
	hasFormer, isLossless bool
	formerTerm            uint8
}

func (l layout) isFenced() bool    { return l.fenceTerm > l.term }
func (l layout) servesReads() bool { return l.pairingID == 0 && !l.isFenced() }

type cluster struct {
	layout
	// The leader's view of the layout. A barrier, like any message from a server that knows more, updates it.
	leaderServesReads, leaderIsPaused bool
	history                           history
	// sealAcceptsLoss is set once a promotion that accepts a loss has sealed the standby.
	isSealed, sealAcceptsLoss bool
}

func (c *cluster) informLeader() { c.leaderServesReads, c.leaderIsPaused = c.servesReads(), c.isPaused }

type phase uint8

const (
	idle phase = iota
	pausing
	cutting
	fencing
	confirming
	sealing
	opening
)

// run is one run of the command, which promotes clusters[target].
type run struct {
	phase                                phase
	target                               uint8
	pairingID, primaryCount, primaryTerm uint8
	isLossless, acceptsLoss              bool
	cut                                  history
}

type state struct {
	clusters [2]cluster
	runs     [2]run
	// acknowledged is the history of all acknowledged commits, unless hasAcceptedLoss.
	acknowledged          history
	hasAcceptedLoss       bool
	commitCount, runCount uint8

	clientCluster, clientTerm uint8
	hasClientMovedBack        bool
}

type model struct{ mutation Mutation }

type stepFunc func(label explore.Step, change func(s *state))

func (*model) BuildInitialState() state {
	return state{clusters: [2]cluster{{leaderServesReads: true}, {layout: layout{pairingID: 1, changeCount: 1}}}}
}

func (m *model) VisitSuccessors(current *state, visit func(explore.Step, state)) {
	step := func(label explore.Step, change func(s *state)) {
		next := *current
		if change(&next); next != *current {
			visit(label, next)
		}
	}
	for index := range uint8(2) {
		m.visitClusterSteps(current, index, step)
		if current.runs[index].phase != idle {
			m.visitRunSteps(current, index, step)
		} else if current.runCount < maxRunCount {
			m.visitStarts(current, index, step)
		}
	}
	step(explore.NewStep("client moves"), m.moveClient)
}

func (m *model) visitClusterSteps(current *state, index uint8, step stepFunc) {
	own, other := current.clusters[index], current.clusters[1-index]
	step(explore.NewStep("leader of %d learns the layout", index), func(s *state) { s.clusters[index].informLeader() })
	if own.leaderServesReads && !own.leaderIsPaused && current.commitCount < maxCommitCount {
		step(explore.NewStep("%d commits", index), func(s *state) {
			s.commitCount++
			s.clusters[index].history, s.acknowledged = 10*own.history+history(s.commitCount), 10*s.acknowledged+history(s.commitCount)
		})
	}
	if own.pairingID != 0 && !own.isSealed && other.pairingID == 0 {
		step(explore.NewStep("%d applies the changes", index), func(s *state) {
			s.clusters[index].history, s.clusters[index].primaryTerm = other.history, other.term
		})
	}
	if own.hasFormer && !own.isLossless && m.mutation != NoFenceAfterPromotion { // a switch has fenced the other one already
		step(explore.NewStep("fence of %d arrives", index), func(s *state) { s.clusters[1-index].fenceTerm = max(other.fenceTerm, own.term) })
	}
	if own.pairingID != 0 || !own.isFenced() || other.pairingID != 0 {
		return
	}
	becomeStandby := func(s *state) {
		c := &s.clusters[index]
		c.changeCount++
		c.pairingID, c.primaryTerm, c.isPaused, c.isSealed, c.sealAcceptsLoss = c.changeCount, other.term, false, false, false
		c.informLeader()
	}
	if other.hasFormer && (other.isLossless && other.formerTerm == own.term || m.mutation == DivergedPrimaryFollows) { // R4
		step(explore.NewStep("%d follows its successor", index), becomeStandby)
	} else {
		step(explore.NewStep("%d discards its data, and follows", index), func(s *state) { becomeStandby(s); s.clusters[index].history = other.history })
	}
}

func (m *model) visitStarts(current *state, index uint8, step stepFunc) {
	for target := range uint8(2) {
		own, other := current.clusters[target], current.clusters[1-target]
		start := func(format string, change func(s *state)) {
			step(explore.NewStep("run %d starts to "+format+" %d", index, target), func(s *state) { s.runCount++; change(s) })
		}
		if own.pairingID == 0 {
			if own.isFenced() {
				start("revive", func(s *state) { s.hasAcceptedLoss = true; m.openCluster(&s.clusters[target], run{}) })
			} else if own.isPaused {
				start("resume", func(s *state) { s.clusters[target].changeCount++; s.clusters[target].isPaused = false })
			}
			continue
		}
		start("force", func(s *state) {
			s.runs[index] = run{phase: sealing, target: target, pairingID: own.pairingID, primaryTerm: own.primaryTerm, acceptsLoss: true}
		})
		if own.sealAcceptsLoss && m.mutation == SwitchFinishesAnySeal {
			start("finish", func(s *state) {
				s.runs[index] = run{phase: opening, target: target, pairingID: own.pairingID, primaryTerm: own.primaryTerm}
			})
		} else if !own.sealAcceptsLoss && other.pairingID == 0 { // R2
			start("switch to", func(s *state) {
				s.runs[index] = run{
					phase: pausing, target: target, pairingID: own.pairingID, primaryCount: other.changeCount, primaryTerm: other.term, isLossless: true,
				}
			})
		}
	}
}

func (m *model) visitRunSteps(current *state, index uint8, step stepFunc) {
	// advance ends the run if change reports false.
	advance := func(name string, change func(r *run, standby, primary *cluster) bool) {
		step(explore.NewStep("run %d "+name, index), func(s *state) {
			r := &s.runs[index]
			if r.phase++; !change(r, &s.clusters[r.target], &s.clusters[1-r.target]) {
				*r = run{}
			}
		})
	}
	switch r := current.runs[index]; r.phase {
	case pausing:
		advance("pauses", func(r *run, _, primary *cluster) bool {
			return editLayout(r, primary, func() { primary.isPaused = true })
		})
	case cutting:
		advance("takes the cut", func(r *run, _, primary *cluster) bool {
			if m.mutation != CutWithoutBarrier { // R1
				primary.informLeader()
			}
			r.cut = primary.history
			return true
		})
	case fencing:
		advance("cancels", func(r *run, _, primary *cluster) bool {
			editLayout(r, primary, func() { primary.isPaused = false })
			return false
		})
		if current.clusters[r.target].history == r.cut {
			advance("fences", m.fencePrimary)
		}
	case confirming:
		advance("confirms the fence", func(_ *run, _, primary *cluster) bool {
			if m.mutation != PromotionWithoutBarrier { // R2
				primary.informLeader()
			}
			return true
		})
	case sealing:
		advance("seals", func(r *run, standby, _ *cluster) bool {
			if !m.isPaired(r, standby) || standby.sealAcceptsLoss && !r.acceptsLoss { // R2
				return false
			}
			standby.isSealed, standby.sealAcceptsLoss = true, r.acceptsLoss
			return true
		})
	default:
		step(explore.NewStep("run %d opens", index), func(s *state) {
			if s.runs[index] = (run{}); m.isPaired(&r, &s.clusters[r.target]) {
				s.hasAcceptedLoss = s.hasAcceptedLoss || r.acceptsLoss // an abandoned run accepts nothing
				m.openCluster(&s.clusters[r.target], r)
			}
		})
	}
}

// editLayout calls edit only if the layout is as the run has last seen it.
func editLayout(r *run, primary *cluster, edit func()) bool {
	if primary.changeCount != r.primaryCount {
		return false
	}
	edit()
	primary.changeCount++
	r.primaryCount++
	return true
}

func (m *model) fencePrimary(r *run, _, primary *cluster) bool {
	if m.mutation == FenceIgnoresChangeCount { // R2
		r.primaryCount = primary.changeCount
	}
	return editLayout(r, primary, func() { primary.isPaused, primary.fenceTerm = false, max(primary.fenceTerm, r.primaryTerm+1) })
}

func (m *model) isPaired(r *run, standby *cluster) bool {
	return standby.pairingID == r.pairingID || m.mutation == PromotionIgnoresPairing && standby.pairingID != 0
}

// openCluster gives c the term of its switch's fence, or else a term above every one that it knows (R3).
func (m *model) openCluster(c *cluster, r run) {
	c.term = max(c.term, r.primaryTerm)
	if m.mutation != TermIgnoresFence && (!r.isLossless || m.mutation == SwitchExceedsLaterFence) {
		c.term = max(c.term, c.fenceTerm)
	}
	c.term++
	c.changeCount++
	c.pairingID, c.primaryTerm, c.isPaused = 0, 0, false
	c.hasFormer, c.isLossless, c.formerTerm = true, r.isLossless, r.primaryTerm
}

// moveClient may happen at any time, because a client may lose its cluster at any time.
func (m *model) moveClient(s *state) {
	own, other := s.clusters[s.clientCluster], s.clusters[1-s.clientCluster]
	if other.servesReads() && other.hasFormer && (other.term > s.clientTerm || m.mutation == ClientIgnoresTerm) { // R3
		s.hasClientMovedBack = other.term < s.clientTerm
		s.clientCluster, s.clientTerm = 1-s.clientCluster, other.term
	} else if own.servesReads() {
		s.clientTerm = own.term
	}
}

func (*model) CheckState(s *state, isFinal bool) error {
	for index, c := range s.clusters {
		other := s.clusters[1-index]
		if !s.hasAcceptedLoss && c.leaderServesReads && c.history != s.acknowledged {
			return fmt.Errorf("%w: cluster %d has %d, expected %d", ErrLoss, index, c.history, s.acknowledged)
		}
		if c.pairingID != 0 && !other.history.hasPrefix(c.history) {
			return fmt.Errorf("%w: cluster %d has %d, and its primary %d", ErrDivergence, index, c.history, other.history)
		}
	}
	switch {
	case isFinal && s.clusters[0].leaderServesReads && s.clusters[1].leaderServesReads:
		return ErrTwoServing
	case s.hasClientMovedBack:
		return ErrClientMove
	}
	return nil
}
