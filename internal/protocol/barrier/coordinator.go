package barrier

import (
	"slices"
	"time"

	"github.com/dalmoor-freight/qgraph/internal/base/committime"
	"github.com/dalmoor-freight/qgraph/internal/base/wire"
	"github.com/dalmoor-freight/qgraph/internal/protocol/link"
	"github.com/dalmoor-freight/qgraph/internal/protocol/nodestate"
	"github.com/dalmoor-freight/qgraph/internal/protocol/route"
)

const (
	// A pause may last minPauseTimeout plus pauseTimeoutFactor times the first round. That doubles with each
	// consecutive barrier that has timed out, up to maxPauseTimeout, so that a slow cluster completes one too.
	minPauseTimeout    = 50 * time.Millisecond
	maxPauseTimeout    = 1500 * time.Millisecond
	pauseTimeoutFactor = 4
	maxDoublingCount   = 5
	// roundTimeout bounds the two rounds in which no vote is paused.
	roundTimeout = 1500 * time.Millisecond
	// After a pause, votes run for at least pauseSpacingFactor times as long before the next one.
	pauseSpacingFactor = 2
	maxWaitingCount    = 1024
)

// Callback gets the time of a barrier's cut, or the reason why the caller has to ask again.
type Callback func(cut committime.Time, failure *wire.Failure)

// Coordinator runs one barrier at a time. Requests that arrive meanwhile share the next one.
type Coordinator struct {
	process  *nodestate.State
	links    *link.Table
	routes   *route.Table
	interval time.Duration

	waiting       []Callback
	current       *attempt // or nil
	nextStartAt   time.Duration
	doublingCount int
}

// attempt is a barrier in progress.
type attempt struct {
	id             uint64
	callbacks      []Callback
	targets        []target
	step           wire.BarrierStep
	cut            committime.Time
	roundStartedAt time.Duration
	deadline       time.Duration
}

// target is a server, and the shards that the routes say it leads.
type target struct {
	server    uint32
	shards    []uint32
	isPending bool
}

// NewCoordinator returns a Coordinator that completes at most one barrier per interval.
func NewCoordinator(state *nodestate.State, links *link.Table, routes *route.Table, interval time.Duration) *Coordinator {
	return &Coordinator{process: state, links: links, routes: routes, interval: interval}
}

// RequestBarrier calls callback once, with the result of a barrier that starts after this call.
func (c *Coordinator) RequestBarrier(callback Callback) {
	if len(c.waiting) >= maxWaitingCount {
		callback(0, wire.NewFailure(wire.Code_CODE_OVERLOADED, "%d requests wait for a barrier", len(c.waiting)))
		return
	}
	c.waiting = append(c.waiting, callback)
	c.startIfDue()
}

// Tick voids a barrier whose round has timed out, and starts the next one when it is due.
func (c *Coordinator) Tick() {
	if a := c.current; a != nil {
		c.checkRound(a)
	}
	c.startIfDue()
}

func (c *Coordinator) checkRound(a *attempt) {
	for _, t := range a.targets {
		switch {
		case !t.isPending:
		case c.links.IsSuspected(t.server):
			c.voidBarrier("server %d is unreachable", t.server)
			return
		case c.process.Now > a.deadline:
			c.extendPauseTimeout()
			c.voidBarrier("server %d did not answer within %v", t.server, a.deadline-a.roundStartedAt)
			return
		}
	}
}

func (c *Coordinator) extendPauseTimeout() {
	c.doublingCount = min(c.doublingCount+1, maxDoublingCount)
}

func (c *Coordinator) startIfDue() {
	if c.current != nil || len(c.waiting) == 0 || c.process.Now < c.nextStartAt {
		return
	}
	a := &attempt{id: c.process.DrawID(), callbacks: c.waiting}
	c.current, c.waiting = a, nil
	for shard := range uint32(len(c.process.Layout.Shards)) {
		server := c.routes.FindLeader(shard)
		if server == 0 {
			c.voidBarrier("shard %d has no leader", shard)
			return
		}
		t := a.findTarget(server)
		if t == nil {
			a.targets = append(a.targets, target{server: server})
			t = &a.targets[len(a.targets)-1]
		}
		t.shards = append(t.shards, shard)
	}
	c.startRound(wire.BarrierStep_BARRIER_STEP_CHECK, roundTimeout)
}

func (a *attempt) findTarget(server uint32) *target {
	if index := slices.IndexFunc(a.targets, func(t target) bool { return t.server == server }); index >= 0 {
		return &a.targets[index]
	}
	return nil
}

func (c *Coordinator) startRound(step wire.BarrierStep, timeout time.Duration) {
	a, now := c.current, c.process.Now
	if a.step == wire.BarrierStep_BARRIER_STEP_PAUSE {
		c.nextStartAt = now + pauseSpacingFactor*min(now-a.roundStartedAt, maxPauseTimeout)
	}
	a.step, a.roundStartedAt, a.deadline = step, now, now+timeout
	for i := range a.targets {
		t := &a.targets[i]
		t.isPending = true
		batch := c.links.SendRequest(t.server)
		batch.BarrierRequests = append(batch.BarrierRequests, &wire.BarrierRequest{
			Id: a.id, Step: step, Shards: t.shards, TimeoutMs: uint32(timeout.Milliseconds()), Cut: a.cut,
		})
	}
}

// HandleBatch processes the barrier replies in batch.
func (c *Coordinator) HandleBatch(from uint32, batch *wire.PeerBatch) {
	for _, reply := range batch.BarrierReplies {
		if a := c.current; a != nil && a.id == reply.Id && a.step == reply.Step {
			c.handleReply(a, from, reply)
		}
	}
}

func (c *Coordinator) handleReply(a *attempt, from uint32, reply *wire.BarrierReply) {
	for _, shard := range reply.LostShards {
		c.routes.HandleNotLeader(from, shard)
	}
	switch {
	case len(reply.LostShards) > 0:
		c.voidBarrier("the leader of shard %d has changed", reply.LostShards[0])
		return
	case reply.HasTimedOut:
		c.extendPauseTimeout()
		c.voidBarrier("it timed out on server %d", from)
		return
	}
	a.findTarget(from).isPending = false
	a.cut = max(a.cut, committime.RoundUp(reply.Time))
	if slices.ContainsFunc(a.targets, func(t target) bool { return t.isPending }) {
		return
	}
	switch a.step {
	case wire.BarrierStep_BARRIER_STEP_CHECK:
		timeout := (minPauseTimeout + pauseTimeoutFactor*(c.process.Now-a.roundStartedAt)) << c.doublingCount
		c.startRound(wire.BarrierStep_BARRIER_STEP_PAUSE, min(timeout, maxPauseTimeout))
	case wire.BarrierStep_BARRIER_STEP_PAUSE:
		c.startRound(wire.BarrierStep_BARRIER_STEP_CLOSE, roundTimeout)
	default:
		c.process.Counters.Barriers++
		c.doublingCount, c.nextStartAt = 0, max(c.nextStartAt, c.process.Now+c.interval)
		c.finishBarrier(a.cut, nil)
	}
}

func (c *Coordinator) voidBarrier(format string, arguments ...any) {
	c.process.Counters.BarriersVoided++
	if c.current.step == wire.BarrierStep_BARRIER_STEP_PAUSE {
		c.startRound(wire.BarrierStep_BARRIER_STEP_CANCEL, 0)
	}
	c.finishBarrier(0, wire.NewFailure(wire.Code_CODE_RETRY, "the barrier is void, because "+format, arguments...))
}

func (c *Coordinator) finishBarrier(cut committime.Time, failure *wire.Failure) {
	callbacks := c.current.callbacks
	c.current = nil
	for _, callback := range callbacks {
		callback(cut, failure)
	}
}
