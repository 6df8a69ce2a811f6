package frontend

import (
	"time"

	"github.com/dalmoor-freight/qgraph/internal/base/timeouts"
	"github.com/dalmoor-freight/qgraph/internal/base/wire"
	"github.com/dalmoor-freight/qgraph/internal/protocol/link"
	"github.com/dalmoor-freight/qgraph/internal/protocol/nodestate"
)

// A client whose calls and watched changes mostly concern one other leader is advised to move its session there. Each
// call then saves a round trip and two frames, and each change one frame. That excludes replication peers, whose links are
// so busy that a move would save few frames.
const (
	// A leader's score rises with each of its changes and calls, and falls with those of other leaders.
	changeScore, callScore = 1, 3
	adviceScore            = 12
	// A move drops the client's cache and repeats its subscriptions. So a server gives one advice per adviceInterval, and
	// none while it is busy, or to a session that is younger than minAdvisedSessionAge.
	adviceInterval       = timeouts.Poll
	minAdvisedSessionAge = timeouts.Backstop
	// The leader of a popular object must not attract every session: it may have twice this server's, plus spareSessionCount.
	spareSessionCount = 16
)

// leaderAffinity is a part of a session. It finds a majority as Boyer and Moore's algorithm does.
type leaderAffinity struct {
	openedAt              time.Duration
	leader, advisedLeader uint32
	score                 int
	advisedAt             time.Duration // 0 before the first advice
}

// sessionAdvisor is a part of a Frontend.
type sessionAdvisor struct {
	process      *nodestate.State
	links        *link.Table
	sessions     *sessionTable
	nextAdviceAt time.Duration
	sessionShedding
}

// recordLeader follows a call or a change of s that leader has served.
func (a *sessionAdvisor) recordLeader(s *session, leader uint32, score int) {
	affinity := &s.affinity
	if leader == affinity.leader {
		affinity.score = min(affinity.score+score, adviceScore)
	} else if affinity.score -= score; affinity.score < 0 {
		affinity.leader, affinity.score = leader, -affinity.score
	}
	isDue := a.process.Now >= max(a.nextAdviceAt, affinity.openedAt+minAdvisedSessionAge) && !a.process.Scheduler.IsBusy()
	if affinity.score == adviceScore && affinity.advisedLeader != leader && isDue && s.internal == nil &&
		!a.links.IsReplicationPeer(leader) && a.canTakeSession(leader, len(a.sessions.byClient)) {
		affinity.advisedLeader, a.nextAdviceAt = leader, a.process.Now+adviceInterval
		a.sendAdvice(s, leader)
	}
}

func (a *sessionAdvisor) sendAdvice(s *session, server uint32) {
	info := a.process.Layout.FindServer(server)
	s.affinity.advisedAt = a.process.Now
	a.sessions.openBatch(s).AdvisedServer = &wire.AdvisedServer{Id: server, Address: info.Address, HttpAddress: info.HttpAddress}
}

// canTakeSession reports whether server is healthy, and has not far more sessions than referenceCount.
func (a *sessionAdvisor) canTakeSession(server uint32, referenceCount int) bool {
	layout := a.process.Layout
	info := layout.FindServer(server)
	return info != nil && server != a.process.Server && !info.Draining &&
		(len(layout.PreferredZones) == 0 || info.Zone == layout.PreferredZones[0]) && a.links.CanTakeWork(server) &&
		a.links.GetSessionCount(server) < 2*referenceCount+spareSessionCount
}
