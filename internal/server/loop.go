package server

import (
	"context"
	"runtime"
	"time"

	"github.com/dalmoor-freight/qgraph/internal/base/wire"
	"github.com/dalmoor-freight/qgraph/internal/protocol/node"
)

// A queue's weights are bytes.
const (
	eventOverheadBytes   = 512
	maxPeerQueueBytes    = 4 << 20
	maxRequestQueueBytes = 32 << 20
)

// event is an input of the node: a call, a peer's batch, a client's requests, or else a link reset.
type event struct {
	call      func()
	source    uint32 // a server
	batch     *wire.PeerBatch
	ownsBatch bool // batch is from wire.PeerBatch.TakeOver
	session   *session
	requests  *wire.RequestFrame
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
	defer i.acquireIO() // no helper may use the poller or the log afterwards
	var events []event
	var start, periodicTick time.Duration
	for {
		now := i.getMonotonicTime()
		nextTick := max(periodicTick, i.node.GetEarliestTickTime())
		deadline := min(nextTick, max(i.handoffs.yieldIfOverdue(now), start+i.pacer.interval))
		i.poller.SetQueueing(i.parallelism.shouldUseHelpers())
		i.waitForInput(start+i.pacer.interval, deadline)
		if i.ctx.Err() != nil {
			return nil
		}
		start = i.getMonotonicTime()
		i.node.SetTime(start)
		isTickDue := start+paceInterval >= nextTick // a slightly early tick saves a wake-up
		if isTickDue {
			i.node.SetLoopTimes(i.loopMeter.measureTick(start, i.poller.TakeSleepTimes()))
		}
		if isTickDue && !i.io.isHeldByLoop {
			// A helper that stalls must not make the peers look silent.
			i.acquireIO()
			i.poller.Wait(0, 0)
		}
		events = i.handleInputs(events)
		if isTickDue {
			i.stopOnError(i.logWriter.maintainIdleLog())
		}
		if i.canDelegateIO() {
			i.io.release()
		}
		if isTickDue {
			periodicTick = max(periodicTick, start-node.TickInterval/2) + node.TickInterval
			i.runTick()
		}
		i.calls.exchangeWithWorker()
		i.node.EmitOutput()
		i.helpers.writeUntilHelperWakes()
		if i.io.isHeldByLoop || !i.canDelegateIO() {
			i.acquireIO()
			i.startSync()
		}
		if i.node.FinishFlush() {
			i.poller.Wake()
		}
		if i.parallelism.helperCount > 0 {
			i.parallelism.recordIteration(start, i.getMonotonicTime())
		}
		i.clusterTime.Store(i.node.GetClusterTime())
		i.server.metrics.loopIterations.Add(1)
	}
}

// waitForInput returns when there is input or at deadline, but not before pauseEnd unless deadline is.
func (i *instance) waitForInput(pauseEnd, deadline time.Duration) {
	if i.canDelegateIO() {
		i.io.release()
		start := i.getMonotonicTime()
		i.poller.WaitActively(func() bool { return !i.helpers.isPolling() || i.getMonotonicTime() >= deadline })
		i.loopMeter.activeWaitTime += i.getMonotonicTime() - start
		return
	}
	if !i.io.isHeldByLoop {
		i.acquireIO()
		i.startSync() // that the helper has left
	}
	i.poller.SetIdle(i.node.IsIdle())
	i.poller.SetBusyPolling(i.server.config.BusyPoll && i.pacer.interval == 0)
	now := i.getMonotonicTime()
	i.poller.Wait(pauseEnd-now, deadline-now)
}

// handleInputs returns buffer for the next call.
func (i *instance) handleInputs(buffer []event) []event {
	// A connection's queued reset or earlier batches precede its polled batches.
	mayDeliver := i.io.isHeldByLoop
	buffer = i.peerEvents.take(buffer)
	i.handleEvents(buffer)
	if mayDeliver {
		i.isDelivering.Store(true)
		i.poller.Deliver()
		i.isDelivering.Store(false)
		i.stopOnError(i.logWriter.pollSync()) // after Deliver, which consumes the sync's wake-up
	}
	if sequence := i.logWriter.syncedSequence.Load(); sequence > i.syncedSequence {
		i.syncedSequence = sequence
		i.node.HandleLogSynced(sequence)
	}
	buffer = i.clientEvents.take(buffer)
	i.handleEvents(buffer)
	return buffer
}

// startSync keeps one sync in flight while there is something to sync. The caller holds the ioLock.
func (i *instance) startSync() {
	sequence := i.logWriter.syncedSequence.Load()
	if i.stopOnError(i.logWriter.pollSync()); i.logWriter.syncedSequence.Load() != sequence {
		i.poller.Wake() // a helper may have consumed the sync's own wake-up
	}
	if i.logWriter.canSync() {
		i.stopOnError(i.logWriter.startSync())
	}
}

func (i *instance) runTick() {
	i.checkFunctionHealth()
	i.checkCertificateHealth()
	i.node.SetWallTime(time.Now())
	i.node.SetReadDelay(i.store.MeasureReadDelay(i.getMonotonicTime()))
	i.node.Tick()
	i.logHealth()
	i.logSilences()
	i.recordLoopStall()
	i.isUnhealthySessionServer.Store(i.node.IsUnhealthySessionServer() || i.isDraining.Load())
	if i.node.IsIdle() {
		i.pacer.reset()
	} else {
		i.pacer.endTick(i.node.CountHotTurns())
		// A busy loop never parks. The runtime would take it for a goroutine that has to be preempted, and its
		// monitor thread would then poll every 20 us. Beside helpers that costs less than the threads that a yield wakes.
		if !i.canDelegateIO() {
			runtime.Gosched()
		}
		i.pacer.beginTick(i.getMonotonicTime())
	}
	i.server.metrics.paceMicroseconds.Store(uint64(i.pacer.interval.Microseconds()))
}

func (i *instance) handleEvents(events []event) {
	for _, next := range events {
		switch {
		case next.batch != nil:
			if i.node.HandlePeerBatch(next.source, next.batch); next.ownsBatch {
				next.batch.Release()
			}
		case next.requests != nil && next.session.isEvicted:
		case next.requests != nil:
			next.session.requestCount += len(next.requests.Requests)
			next.session.recordReads(next.requests.Requests)
			i.node.HandleRequestFrame(next.session.id, next.requests)
		case next.call != nil:
			next.call()
		default:
			i.node.HandleLinkReset(next.source)
		}
	}
}
