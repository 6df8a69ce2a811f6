package sim

import (
	"slices"
	"time"

	"github.com/dalmoor-freight/qgraph/internal/base/wire"
)

// stalledAttempt is a fault that makes a new leader inherit a vote, and keeps that undecided while other transactions
// go on around it:
//
//  1. When the attempt's Prepare is sent, the clients pause, so that no later vote replicates its decision.
//  2. When the leader is sent a decision request about it, mostly the decision, new transactions start, and pause after their
//     first statement. From then on the network loses each batch with a decision request about the attempt.
//  3. Soon afterwards that leader fails, and sometimes the decision request's sender. New clients use the next leader.
//  4. Once a decision request gets through again, the paused clients resume with their old reads.
type stalledAttempt struct {
	// isEligible selects the votes that may be stalled.
	isEligible func(*wire.Part) bool
	// remainingCount is the number of further attempts that are stalled after this one.
	remainingCount int

	id      wire.AttemptID // zero before step 1
	shard   uint32
	endTime time.Duration // zero before step 2
}

var stalledAttemptFault = &faultKind{name: "stalled_attempt", weight: 4, inject: (*simulation).injectStalledAttempt}

func hasDeletion(part *wire.Part) bool {
	return slices.ContainsFunc(part.Writes, (*wire.Write).GetDelete)
}

// partFilters selects the kinds of lock that a new leader rebuilds. A deletion changes the most state of a leader.
var partFilters = []func(*wire.Part) bool{
	func(part *wire.Part) bool { return len(part.Reads)+len(part.Ranges) > 0 },
	func(part *wire.Part) bool { return len(part.Adds) > 0 },
	func(part *wire.Part) bool { return len(part.Writes) > 0 },
	hasDeletion, hasDeletion, hasDeletion,
}

// injectStalledAttempt replaces a fault that has not started, because the workload may never match its filter.
func (s *simulation) injectStalledAttempt() {
	if s.stalled == nil || s.stalled.id == (wire.AttemptID{}) {
		isEligible := drawElement(s.random, partFilters...)
		if s.config.mixedLoad.FocusesOnExistence {
			isEligible = hasDeletion
		}
		s.armStall(isEligible, s.random.IntN(12))
	}
}

func (s *simulation) armStall(isEligible func(*wire.Part) bool, remainingCount int) {
	s.stalled = &stalledAttempt{isEligible: isEligible, remainingCount: remainingCount}
	s.startBurst(0.3)
}

// filterStalledAttempt takes each batch between servers, and reports whether the network loses it.
func (s *simulation) filterStalledAttempt(sender, receiver *process, messages *wire.Messages) (isLost bool) {
	stalled := s.stalled
	if stalled == nil || !s.isInjectingFaults || receiver == nil {
		return false
	}
	for _, prepare := range messages.Prepares {
		needsDecision := len(prepare.Participants) > 1 || len(prepare.Part.Adds) > 0
		if stalled.id == (wire.AttemptID{}) && needsDecision && stalled.isEligible(prepare.Part) {
			s.selectStalledAttempt(stalled, prepare)
		}
	}
	for _, decisionRequest := range messages.DecisionRequests {
		switch {
		case stalled.id != wire.AttemptID{Time: decisionRequest.AttemptTime, Nonce: decisionRequest.AttemptNonce}:
		case s.now < stalled.endTime:
			return true
		case stalled.endTime != 0:
			s.endStall(stalled)
		case decisionRequest.Shard == stalled.shard && decisionRequest.Kind != wire.DecisionRequestKind_DECISION_REQUEST_KIND_ABORT:
			s.startStall(stalled, sender, receiver)
			return false
		}
	}
	return false
}

func (s *simulation) selectStalledAttempt(stalled *stalledAttempt, prepare *wire.Prepare) {
	stalled.id = wire.AttemptID{Time: prepare.AttemptTime, Nonce: prepare.AttemptNonce}
	stalled.shard = prepare.Part.Shard
	timeout := 4 * s.config.getSlowCommitLatency()
	s.pauseClients(timeout)
	s.runAfter(timeout, func() {
		if stalled.endTime == 0 { // the attempt was refused
			s.endStall(stalled)
		}
	})
}

func (s *simulation) startStall(stalled *stalledAttempt, sender, leader *process) {
	// decisionRequestInterval is how long servers wait before they repeat a decision request.
	const decisionRequestInterval = 500 * time.Millisecond
	latency := s.config.getSlowCommitLatency()
	duration := s.random.drawAround(150*time.Millisecond + 8*latency)
	stalled.endTime = s.now + duration
	s.tracef("attempt %v is stalled for %v", stalled.id, duration)
	s.counters["sim_stalled_attempts"]++
	s.startTemporaryWorkers(16, 1, latency/2)
	s.pauseClients(duration + 2*decisionRequestInterval)
	s.runAfter(duration+decisionRequestInterval, func() { s.endStall(stalled) })
	s.runAfter(s.random.drawAround(latency), func() {
		if !s.isInjectingFaults {
			return
		}
		for _, p := range []*process{leader, sender}[:drawElement(s.random, 1, 1, 1, 2)] {
			if s.random.drawBool(0.7) { // either fault starts a failover at once
				s.killProcess(p, false, s.random.drawAround(duration/2))
			} else {
				s.deposeProcess(p, s.random.drawAround(duration/2))
			}
		}
		s.startTemporaryWorkers(12, 4, duration/2)
	})
}

func (s *simulation) endStall(stalled *stalledAttempt) {
	if s.stalled != stalled {
		return
	}
	s.stalled = nil
	recoveryTime := 3 * s.config.getSlowCommitLatency()
	s.resumeClients(recoveryTime)
	s.runAfter(2*recoveryTime, func() {
		if s.stalled == nil && stalled.remainingCount > 0 {
			s.armStall(stalled.isEligible, stalled.remainingCount-1)
		}
	})
}
