package barrier

import (
	"slices"
	"time"

	"github.com/dalmoor-freight/qgraph/internal/base/committime"
	"github.com/dalmoor-freight/qgraph/internal/base/wire"
	"github.com/dalmoor-freight/qgraph/internal/protocol/link"
	"github.com/dalmoor-freight/qgraph/internal/protocol/nodestate"
)

// Leaders is what a Participant needs of the shards that its server leads.
type Leaders interface {
	// FindLeaderIndex returns the first log index of this server's leadership of shard, or 0 if it has none.
	FindLeaderIndex(shard uint32) uint64
	// CloseTime is paxos.Replica.CloseTime of a shard that this server leads.
	CloseTime(shard uint32, proposed committime.Time, mayDefer bool, done func(closed committime.Time))
	// ResumeVotes is called when IsPaused has become false.
	ResumeVotes()
}

// Participant is one server's side of barriers. Several can overlap while their coordinator changes.
type Participant struct {
	process *nodestate.State
	links   *link.Table
	leaders Leaders

	pauses   []pause
	pausedAt time.Duration
	closings []*closing
}

type pause struct {
	barrierID     uint64
	deadline      time.Duration
	leaderIndexes []uint64 // parallel to the request's shards
}

// closing is a CLOSE request that waits for the echoes of its shards' quorums.
type closing struct {
	coordinator  uint32
	request      *wire.BarrierRequest
	deadline     time.Duration
	pendingCount int
	retryShards  []uint32 // their quorums had not synced a time limit past the cut
	isAnswered   bool
}

// NewParticipant returns a Participant that is not paused.
func NewParticipant(state *nodestate.State, links *link.Table, leaders Leaders) *Participant {
	return &Participant{process: state, links: links, leaders: leaders}
}

// IsPaused reports whether the server's leaders must append no vote. Executors may call it in parallel.
func (p *Participant) IsPaused() bool { return len(p.pauses) > 0 }

// HandleBatch processes the barrier requests in batch.
func (p *Participant) HandleBatch(from uint32, batch *wire.PeerBatch) {
	for _, request := range batch.BarrierRequests {
		switch request.Step {
		case wire.BarrierStep_BARRIER_STEP_CHECK:
			p.sendReply(from, request, &wire.BarrierReply{LostShards: p.listLostShards(request, nil)})
		case wire.BarrierStep_BARRIER_STEP_PAUSE:
			p.pauseVotes(from, request)
		case wire.BarrierStep_BARRIER_STEP_CLOSE:
			p.startClosing(from, request)
			p.endPauses(func(ended pause) bool { return ended.barrierID == request.Id })
		case wire.BarrierStep_BARRIER_STEP_CANCEL:
			p.endPauses(func(ended pause) bool { return ended.barrierID == request.Id })
			p.sendReply(from, request, &wire.BarrierReply{})
		}
	}
}

// listLostShards returns the request's shards that this server does not lead or, unless expectedIndexes is
// nil, has not led since it had those leader indexes.
func (p *Participant) listLostShards(request *wire.BarrierRequest, expectedIndexes []uint64) (lost []uint32) {
	for i, shard := range request.Shards {
		index := p.leaders.FindLeaderIndex(shard)
		if index == 0 || expectedIndexes != nil && index != expectedIndexes[i] {
			lost = append(lost, shard)
		}
	}
	return lost
}

func (p *Participant) getDeadline(request *wire.BarrierRequest) time.Duration {
	return p.process.Now + time.Duration(request.TimeoutMs)*time.Millisecond
}

func (p *Participant) pauseVotes(coordinator uint32, request *wire.BarrierRequest) {
	if !p.IsPaused() {
		p.pausedAt = p.process.Now
	}
	started := pause{barrierID: request.Id, deadline: p.getDeadline(request)}
	for _, shard := range request.Shards {
		started.leaderIndexes = append(started.leaderIndexes, p.leaders.FindLeaderIndex(shard))
	}
	p.pauses = append(p.pauses, started)
	p.sendReply(coordinator, request, &wire.BarrierReply{
		Time: p.process.CommitClock.GetHighestTime(), LostShards: p.listLostShards(request, nil),
	})
}

func (p *Participant) endPauses(hasEnded func(pause) bool) {
	wasPaused := p.IsPaused()
	p.pauses = slices.DeleteFunc(p.pauses, hasEnded)
	if wasPaused && !p.IsPaused() {
		p.process.Counters.VotePauses++
		p.process.Counters.VotePauseMicroseconds += uint64((p.process.Now - p.pausedAt).Microseconds())
		p.leaders.ResumeVotes()
	}
}

// startClosing precedes the end of the barrier's pause, so that the next votes have times above the cut.
func (p *Participant) startClosing(coordinator uint32, request *wire.BarrierRequest) {
	index := slices.IndexFunc(p.pauses, func(started pause) bool { return started.barrierID == request.Id })
	if index < 0 {
		p.sendReply(coordinator, request, &wire.BarrierReply{HasTimedOut: true})
		return
	}
	if lost := p.listLostShards(request, p.pauses[index].leaderIndexes); len(lost) > 0 {
		p.sendReply(coordinator, request, &wire.BarrierReply{LostShards: lost})
		return
	}
	c := &closing{coordinator: coordinator, request: request, deadline: p.getDeadline(request), pendingCount: len(request.Shards)}
	p.closings = append(p.closings, c)
	p.closeShards(c, request.Shards)
}

func (p *Participant) closeShards(c *closing, shards []uint32) {
	for _, shard := range shards {
		if p.leaders.FindLeaderIndex(shard) == 0 {
			p.recordClosedTime(c, shard, 0)
			return
		}
		p.leaders.CloseTime(shard, c.request.Cut, false, func(closed committime.Time) { p.recordClosedTime(c, shard, closed) })
	}
}

func (p *Participant) recordClosedTime(c *closing, shard uint32, closed committime.Time) {
	switch {
	case closed == 0:
		p.answerClosing(c, &wire.BarrierReply{LostShards: []uint32{shard}})
	case closed < c.request.Cut:
		c.retryShards = append(c.retryShards, shard)
	case c.pendingCount == 1:
		p.answerClosing(c, &wire.BarrierReply{})
	default:
		c.pendingCount--
	}
}

func (p *Participant) answerClosing(c *closing, reply *wire.BarrierReply) {
	if !c.isAnswered {
		c.isAnswered = true
		p.sendReply(c.coordinator, c.request, reply)
	}
}

func (p *Participant) sendReply(coordinator uint32, request *wire.BarrierRequest, reply *wire.BarrierReply) {
	reply.Id, reply.Step = request.Id, request.Step
	batch := p.links.Send(coordinator)
	batch.BarrierReplies = append(batch.BarrierReplies, reply)
}

// Tick ends the pauses and closings that have timed out, and repeats the closings that waited for a sync.
func (p *Participant) Tick() {
	p.endPauses(func(started pause) bool { return p.process.Now > started.deadline })
	p.closings = slices.DeleteFunc(p.closings, func(c *closing) bool { return c.isAnswered || p.process.Now > c.deadline })
	for _, c := range p.closings {
		shards := c.retryShards
		c.retryShards = nil
		p.closeShards(c, shards)
	}
}
