package server

import (
	"context"
	"math"
	"runtime"
	"time"

	"github.com/dalmoor-freight/qgraph/internal/node"
	"github.com/dalmoor-freight/qgraph/internal/wire"
)

// A queue's weights are bytes. A client request also counts requestWeight, for the work it causes.
const (
	eventOverheadBytes   = 512
	requestWeight        = 2 << 10
	maxPeerQueueBytes    = 4 << 20
	maxClientQueueWeight = 8192 * requestWeight

	// One iteration of the loop starts at most this much new work, so that ticks and replies stay timely.
	clientWeightPerIteration = 512 * requestWeight
)

// tickSlack lets an iteration run a tick early, which saves a wake-up.
const tickSlack = time.Millisecond

// event is an input of the node: a call, a peer's batch, a client's requests, or else a link reset.
type event struct {
	call     func()
	source   uint32 // a server
	batch    *wire.PeerBatch
	session  *session
	requests *wire.RequestBatch
}

func (i *instance) getMonotonicTime() time.Duration { return time.Since(i.startTime) + time.Second }

// receivePeerBatch blocks while the loop is behind, which pushes back on the peer's connection.
func (i *instance) receivePeerBatch(from uint32, batch *wire.PeerBatch) {
	if !i.server.hasHeardPeer.Load() {
		i.server.hasHeardPeer.Store(true)
	}
	i.peerEvents.pushBlocking(event{source: from, batch: batch}, batch.SizeVT()+eventOverheadBytes)
}

// call runs function on the event loop and waits for it. If it returns false, function may not have
// run, or may still be running.
func (i *instance) call(ctx context.Context, function func()) bool {
	done := make(chan struct{})
	i.peerEvents.pushBlocking(event{call: func() {
		function()
		close(done)
	}}, eventOverheadBytes)
	select {
	case <-done:
		return true
	case <-ctx.Done():
	case <-i.ctx.Done():
	}
	return false
}

// runEventLoop gives the node all inputs that have arrived and then flushes it once, so batches grow
// by themselves when the server is busy. The pacer makes them grow when its machine is.
func (i *instance) runEventLoop() error {
	defer i.poller.Close()
	var events []event
	var start, nextTick time.Duration
	for {
		now := i.getMonotonicTime()
		deadline := min(nextTick, max(i.handoffs.yieldIfOverdue(now), start+i.pacer.interval))
		if i.logWriter.canSync() {
			deadline = min(deadline, max(i.getSyncTime(), start+i.pacer.interval))
		}
		now = i.spinIfDue(now, deadline)
		i.poller.Wait(start+i.pacer.interval-now, deadline-now)
		if i.ctx.Err() != nil {
			return nil
		}
		start = i.getMonotonicTime()
		i.node.SetTime(start)
		events = i.handleInputs(events)
		if start+max(i.pacer.interval, tickSlack) >= nextTick {
			nextTick = max(nextTick, start-node.TickInterval/2) + node.TickInterval
			i.runTick()
		}
		if i.node.Flush() {
			i.poller.Wake()
		}
		i.requestSyncIfDue()
		i.clusterTime.Store(i.node.GetClusterTime())
		i.server.metrics.loopIterations.Add(1)
	}
}

// spinIfDue returns the time at its end.
func (i *instance) spinIfDue(now, deadline time.Duration) time.Duration {
	end := min(deadline, i.attempts.spinner.getSpinEnd())
	if end <= now || i.pacer.interval > 0 || !i.server.config.BusyPoll {
		return now
	}
	if i.poller.Spin(end - now) {
		i.attempts.spinner.lowerScore()
	}
	return i.getMonotonicTime()
}

// handleInputs returns buffer for the next call.
func (i *instance) handleInputs(buffer []event) []event {
	// A connection's queued reset or first batch precedes its polled batches.
	buffer = i.peerEvents.take(buffer, math.MaxInt)
	i.handleEvents(buffer)
	i.isDelivering.Store(true)
	i.poller.Deliver()
	i.isDelivering.Store(false)
	i.stopOnError(i.logWriter.pollSync()) // after Deliver, which consumes the sync's wake-up
	if sequence := i.logWriter.syncedSequence.Load(); sequence > i.syncedSequence {
		i.syncedSequence = sequence
		i.node.HandleLogSynced(sequence)
	}
	buffer = i.clientEvents.take(buffer, clientWeightPerIteration)
	i.handleEvents(buffer)
	return buffer
}

func (i *instance) getSyncTime() time.Duration {
	return max(i.lastSyncTime+i.pacer.syncInterval, i.attempts.getSyncTime())
}

func (i *instance) requestSyncIfDue() {
	i.stopOnError(i.logWriter.pollSync())
	if now := i.getMonotonicTime(); i.logWriter.canSync() && now >= i.getSyncTime() {
		i.lastSyncTime = now
		i.attempts.recordSyncStart()
		i.stopOnError(i.logWriter.startSync())
	}
}

func (i *instance) runTick() {
	i.checkLag()
	i.node.Tick()
	i.logWriter.maintainIdleLog()
	i.isUnhealthyHome.Store(i.node.IsUnhealthyHome() || i.isDraining.Load())
	i.pacer.endTick(i.readLoopStatistics)
	// The loop never parks. The runtime would take it for a goroutine that has to be preempted, and its
	// monitor thread would then poll every 20 us.
	runtime.Gosched()
	i.pacer.beginTick(i.readLoopStatistics)
	i.server.metrics.paceMicroseconds.Store(uint64(i.pacer.interval.Microseconds()))
}

func (i *instance) handleEvents(events []event) {
	for _, next := range events {
		switch {
		case next.batch != nil:
			i.node.HandlePeerBatch(next.source, next.batch)
		case next.requests != nil && next.session.isEvicted:
		case next.requests != nil:
			next.session.requestCount += len(next.requests.Requests)
			i.node.HandleRequests(next.session.id, next.requests)
		case next.call != nil:
			next.call()
		default:
			i.node.HandleLinkReset(next.source)
		}
	}
}
