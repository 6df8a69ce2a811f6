package standby

import (
	"errors"

	"github.com/dalmoor-freight/qgraph/spec/history/explore"
)

// writerModel has one cluster that alternates between standby and primary, and the writers that may stall across such a change:
// runs of `qgraph cluster promote` (R2), and a server's sweep of expired objects (R1).

const maxPairingCount = 2

// The violations of writerModel.
var (
	ErrLatePreparation = errors.New("a preparation writes to a cluster that serves")
	ErrUnprepared      = errors.New("a cluster serves before its preparation is complete")
	ErrStandbySwept    = errors.New("a sweep deletes an object of a standby")
)

// The mutations of writerModel.
const (
	PreparationIgnoresOwner Mutation = iota + 64
	PreparationRepeats
	SweepIsMaintenance
)

type writerPhase uint8

const (
	notStarted writerPhase = iota
	takingOver
	writingSettings
	markingControl
	changingRole
)

type promoter struct {
	phase     writerPhase
	pairingID uint8
}

type writerState struct {
	// pairingID is that of the layout, and 0 in a primary.
	pairingID, pairingCount uint8
	// The control.
	controlPairingID, owner uint8
	isPrepared              bool

	promoters                  [3]promoter
	hasSweepCheckedRole        bool
	hasLateWrite, hasLateSweep bool
}

type writerModel struct{ mutation Mutation }

func (*writerModel) BuildInitialState() writerState {
	return writerState{pairingID: 1, pairingCount: 1}
}

func (m *writerModel) VisitSuccessors(current *writerState, visit func(explore.Step, writerState)) {
	step := func(label explore.Step, change func(s *writerState)) {
		next := *current
		if change(&next); next != *current {
			visit(label, next)
		}
	}
	for index := range uint8(len(current.promoters)) {
		step(explore.NewStep("run %d takes step %d", index, uint8(current.promoters[index].phase)), func(s *writerState) {
			if !m.advancePromoter(s, index) {
				s.promoters[index] = promoter{}
			}
		})
	}
	if current.pairingCount < maxPairingCount {
		step(explore.NewStep("a pairing starts"), func(s *writerState) { s.pairingCount++; s.pairingID = s.pairingCount })
	}
	step(explore.NewStep("the sweep checks the role"), func(s *writerState) { s.hasSweepCheckedRole = s.pairingID == 0 })
	if current.hasSweepCheckedRole && (current.pairingID == 0 || m.mutation == SweepIsMaintenance) {
		step(explore.NewStep("the sweep commits"), func(s *writerState) { s.hasSweepCheckedRole, s.hasLateSweep = false, s.pairingID != 0 })
	}
}

// advancePromoter runs one transaction, and reports whether the run continues.
func (m *writerModel) advancePromoter(s *writerState, index uint8) bool {
	p := &s.promoters[index]
	isOwner := s.owner == index && s.controlPairingID == p.pairingID
	switch p.phase++; p.phase - 1 {
	case notStarted:
		p.pairingID = s.pairingID
		return p.pairingID != 0
	case takingOver:
		if s.pairingID != p.pairingID {
			return false
		}
		s.isPrepared = s.isPrepared && s.controlPairingID == p.pairingID && m.mutation != PreparationRepeats
		if s.controlPairingID, s.owner = p.pairingID, index; s.isPrepared {
			p.phase = changingRole
		}
		return true
	case writingSettings:
		writes := isOwner || m.mutation == PreparationIgnoresOwner
		s.hasLateWrite = writes && s.pairingID == 0
		return writes
	case markingControl:
		s.isPrepared = s.isPrepared || isOwner
		return isOwner
	default:
		if s.pairingID == p.pairingID {
			s.pairingID = 0
		}
		return false
	}
}

func (*writerModel) CheckState(s *writerState, _ bool) error {
	switch {
	case s.hasLateWrite:
		return ErrLatePreparation
	case s.pairingID == 0 && !s.isPrepared:
		return ErrUnprepared
	case s.hasLateSweep:
		return ErrStandbySwept
	}
	return nil
}
