package frontend

import (
	"time"

	"github.com/dalmoor-freight/qgraph/internal/base/timeouts"
	"github.com/dalmoor-freight/qgraph/internal/base/wire"
)

// A starved server sheds all its sessions, and any server sheds those that it has in excess of another. It compares itself with
// one server at a time, in turn, so that the servers do not all choose the same receiver.
const (
	// A server has an excess if it has half as many sessions again as the other, plus toleratedSessionCount.
	toleratedSessionCount = 4
	// shedRetryInterval is how long a session that has ignored an advice gets no other.
	shedRetryInterval = timeouts.Backstop
)

// sessionShedding is a part of a sessionAdvisor.
type sessionShedding struct {
	candidateCount int  // considered so far
	unfitCount     int  // consecutive candidates that were unsuitable or on a long probation
	hasTraffic     bool // a client has got a batch since the last choice
	nextChoiceAt   time.Duration
	hasPinged      bool   // the candidate, for its current session count
	receiver       uint32 // of the next session to shed; 0 if there is none
}

// chooseReceiver considers one candidate per adviceInterval, or one per tick while the server is starved.
func (a *sessionAdvisor) chooseReceiver() {
	layout, isStarved, ownCount := a.process.Layout, a.links.IsStarved(), len(a.sessions.byClient)
	if a.process.Now < a.nextChoiceAt || !a.hasTraffic {
		return
	}
	candidate := layout.Servers[(int(a.process.Server)+a.candidateCount)%len(layout.Servers)].Id
	count := a.links.GetSessionCount(candidate)
	hasExcess := isStarved && ownCount > 0 || ownCount > count*3/2+toleratedSessionCount
	isSuitable := hasExcess && layout.HasVersion(wire.Version4) && a.canTakeSession(candidate, ownCount) && a.links.IsAlive(candidate) &&
		!a.links.IsIsolated()
	if a.unfitCount++; isSuitable && !a.links.HasFailedRepeatedly(candidate) || !isStarved {
		a.unfitCount = 0
	}
	// A server on a long probation is the last resort of a starved one.
	isSuitable = isSuitable && (!a.links.HasFailedRepeatedly(candidate) || a.unfitCount >= len(layout.Servers))
	isCurrent := isStarved || a.links.GetSilenceDuration(candidate) <= timeouts.Stall
	a.nextChoiceAt, a.receiver, a.hasTraffic = a.process.Now+adviceInterval, 0, false
	if isStarved {
		a.nextChoiceAt = a.process.Now + timeouts.Tick
	}
	if a.hasPinged = isSuitable && !isCurrent && !a.hasPinged; a.hasPinged {
		a.links.Ping(candidate)
		return
	}
	if a.candidateCount++; isSuitable && isCurrent {
		a.receiver = candidate
	}
}

// shedSession precedes each batch for s, so the busiest sessions move first, and idle ones stay. A session that mostly concerns
// one leader goes there instead, where recordLeader would send it later. For the same reason it does not leave that leader.
func (a *sessionAdvisor) shedSession(s *session) {
	if a.hasTraffic = true; a.receiver == 0 || s.internal != nil || a.process.Layout.FindServer(a.receiver) == nil {
		return
	}
	affinity, now, isStarved := &s.affinity, a.process.Now, a.links.IsStarved()
	minAge, hasLeader := minAdvisedSessionAge, affinity.score > 0
	if isStarved {
		minAge = timeouts.Settling
	}
	isAtLeader := hasLeader && affinity.leader == a.process.Server && !isStarved
	if isAtLeader || now < affinity.openedAt+minAge || affinity.advisedAt != 0 && now < affinity.advisedAt+shedRetryInterval {
		return
	}
	receiver := a.receiver
	if hasLeader && affinity.advisedLeader != affinity.leader && a.canTakeSession(affinity.leader, a.links.GetSessionCount(receiver)) {
		receiver, affinity.advisedLeader = affinity.leader, affinity.leader
	}
	a.receiver = 0
	a.sendAdvice(s, receiver)
}
