// Package closing is an exhaustive model of H4 on one replica set: the leader of ballot 0 closes a
// time while other servers are elected, restart on old disks or lose power.
package closing

import (
	"errors"
	"math/bits"

	"github.com/dalmoor-freight/qgraph/spec/history/explore"
)

const (
	serverCount  = 3
	allServers   = 1<<serverCount - 1
	ballotCount  = 3
	restartLimit = 2
)

// Mutation removes one clause from H4.
type Mutation uint8

const (
	NoMutation Mutation = iota
	LeaderClosesWithoutQuorum
	EchoIgnoresPromise
	EchoIgnoresSyncedLimit
	PromiseOmitsTime
	RejoinDoesNotSyncLimit
)

// ErrClosedTime is the only property.
var ErrClosedTime = errors.New("a later leader can vote at or below the closed time")

// server keeps one bit of each time: whether it has reached the time that is being closed.
type server struct {
	hasTime, hasSyncedLimit bool
	isLearner               bool // no configuration names this incarnation (S11)
	hasOldDisk              bool
	promise                 uint8
}

type ballot struct {
	candidate           uint8
	isActive, isElected bool  // isActive: the process of candidate still runs
	incarnationSet      uint8 // bit set of the servers that have not restarted since phase 1a (S12)
	promises            uint8 // the subset that promised
	voterPromises       uint8 // bit set of the voters that promised
}

type state struct {
	servers      [serverCount]server
	ballots      [ballotCount]ballot
	lastBallot   uint8
	echoes       uint8 // bit set; an echo outlives the process that sent it
	restartCount uint8
	hasLostPower bool
	hasLowLeader bool // a leader of a later ballot was elected without the time
}

type model struct{ Mutation Mutation }

type visitor = func(explore.Step, state)

func isMajority(servers uint8) bool { return 2*bits.OnesCount8(servers) > serverCount }

func (m *model) BuildInitialState() (s state) {
	s.servers[0].hasTime, s.ballots[0] = true, ballot{isActive: true, isElected: true}
	return s
}

func (m *model) CheckState(s *state, _ bool) error {
	if s.hasLowLeader && (isMajority(s.echoes) || m.Mutation == LeaderClosesWithoutQuorum && s.echoes&1 != 0) {
		return ErrClosedTime
	}
	return nil
}

func (m *model) VisitSuccessors(s *state, visit visitor) {
	for index := range uint8(serverCount) {
		m.visitClosing(s, index, visit)
		m.visitElections(s, index, visit)
		m.visitRejoin(s, index, visit)
		m.visitRestarts(s, index, visit)
	}
	if !s.hasLostPower {
		next := *s
		next.hasLostPower = true
		for index := range uint8(serverCount) {
			next.restartServer(index)
		}
		visit(explore.NewStep("all servers lose power"), next)
	}
}

func (m *model) visitClosing(s *state, index uint8, visit visitor) {
	current := s.servers[index]
	if current.hasTime && !current.hasSyncedLimit {
		next := *s
		next.servers[index].hasSyncedLimit = true
		visit(explore.NewStep("%d syncs its limit", index), next)
	}
	if !s.ballots[0].isActive {
		return
	}
	next := *s
	if !current.hasTime {
		next.servers[index].hasTime = true
		visit(explore.NewStep("%d hears the time", index), next)
	} else if !current.isLearner && (current.promise == 0 || m.Mutation == EchoIgnoresPromise) &&
		(current.hasSyncedLimit || m.Mutation == EchoIgnoresSyncedLimit) {
		next.echoes |= 1 << index
		visit(explore.NewStep("%d echoes", index), next)
	}
}

func (m *model) visitElections(s *state, index uint8, visit visitor) {
	if number := s.lastBallot + 1; number < ballotCount {
		next := *s
		next.lastBallot, next.ballots[number] = number, ballot{candidate: index, isActive: true, incarnationSet: allServers}
		m.addPromise(&next, number, index)
		visit(explore.NewStep("%d starts ballot %d", index, number), next)
	}
	for number := s.servers[index].promise + 1; number < ballotCount; number++ {
		if s.ballots[number].isActive {
			next := *s
			m.addPromise(&next, number, index)
			visit(explore.NewStep("%d promises ballot %d", index, number), next)
		}
	}
}

// addPromise elects the candidate with a majority of voters (S11), or with every server (S12).
func (m *model) addPromise(s *state, number, index uint8) {
	b, acceptor := &s.ballots[number], &s.servers[index]
	candidate := &s.servers[b.candidate]
	acceptor.promise, b.promises = number, b.promises|b.incarnationSet&(1<<index)
	if !acceptor.isLearner {
		b.voterPromises |= 1 << index
	}
	candidate.hasTime = candidate.hasTime || acceptor.hasTime && m.Mutation != PromiseOmitsTime
	if !b.isElected && (isMajority(b.voterPromises) || b.promises == allServers) {
		b.isElected, s.hasLowLeader = true, s.hasLowLeader || !candidate.hasTime
	}
}

// visitRejoin lets the newest leader swap a learner in (S13). The learner syncs that leader's entries.
func (m *model) visitRejoin(s *state, index uint8, visit visitor) {
	number := s.lastBallot
	for !s.ballots[number].isElected {
		number--
	}
	if !s.servers[index].isLearner || !s.ballots[number].isActive || s.servers[index].promise > number {
		return
	}
	next := *s
	// The change needs a quorum that has promised no later ballot. Those servers' logs then exceed
	// the log of every pending candidate, so they refuse it (S1).
	var accepts, voterAccepts uint8
	for i, acceptor := range s.servers {
		if acceptor.promise <= number {
			if accepts |= 1 << i; !acceptor.isLearner {
				voterAccepts |= 1 << i
			}
		}
	}
	if !isMajority(voterAccepts) && (accepts != allServers || s.ballots[number].incarnationSet != allServers) {
		return
	}
	clear(next.ballots[number+1:])
	learner := &next.servers[index]
	learner.isLearner, learner.hasOldDisk, learner.promise = false, false, number
	learner.hasTime = learner.hasTime || s.servers[s.ballots[number].candidate].hasTime
	if m.Mutation != RejoinDoesNotSyncLimit {
		learner.hasSyncedLimit = learner.hasTime
	}
	visit(explore.NewStep("%d becomes a voter", index), next)
}

// visitRestarts keeps the fault bound: at most one server has an old disk and has not rejoined.
func (m *model) visitRestarts(s *state, index uint8, visit visitor) {
	if s.restartCount == restartLimit {
		return
	}
	next := *s
	next.restartCount++
	next.restartServer(index)
	visit(explore.NewStep("%d restarts", index), next)
	for _, other := range s.servers {
		if other.hasOldDisk {
			return
		}
	}
	next.servers[index] = server{isLearner: true, hasOldDisk: true}
	visit(explore.NewStep("%d restarts on an old disk", index), next)
}

func (s *state) restartServer(index uint8) {
	s.servers[index].hasTime, s.servers[index].isLearner = s.servers[index].hasSyncedLimit, true
	for number := range s.ballots {
		b := &s.ballots[number]
		if b.incarnationSet &^= 1 << index; b.candidate == index {
			*b = ballot{isElected: b.isElected}
		}
	}
}
