package server

import (
	"context"
	"time"

	"github.com/dalmoor-freight/qgraph/internal/node"
	"github.com/dalmoor-freight/qgraph/internal/wire"
)

// A queue's weights are bytes. A client request also counts requestWeight, for the work it causes.
const (
	eventOverheadBytes   = 512
	requestWeight        = 2 << 10
	maxPeerQueueBytes    = 64 << 20
	maxClientQueueWeight = 8192 * requestWeight

	// One iteration of the loop takes at most this much from each queue, so that ticks and replies
	// stay timely. Work in progress, which comes from peers, gets more than new work does.
	peerBytesPerIteration    = 4 << 20
	clientWeightPerIteration = 512 * requestWeight
)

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
// by themselves when the server is busy.
func (i *instance) runEventLoop() error {
	ticker := time.NewTicker(node.TickInterval)
	defer ticker.Stop()
	var events []event
	for {
		isTickDue := false
		select {
		case <-i.wakeup:
		case <-ticker.C:
			isTickDue = true
		}
		if i.ctx.Err() != nil {
			return nil
		}
		i.node.SetTime(i.getMonotonicTime())
		if sequence := i.logWriter.syncedSequence.Load(); sequence > i.syncedSequence {
			i.syncedSequence = sequence
			i.node.HandleLogSynced(sequence)
		}
		events = i.peerEvents.take(events, peerBytesPerIteration)
		i.handleEvents(events)
		events = i.clientEvents.take(events, clientWeightPerIteration)
		i.handleEvents(events)
		if isTickDue {
			i.checkLag()
			i.node.Tick()
			i.isPoorHome.Store(i.node.IsPoorHome() || i.isDraining.Load())
		}
		i.node.Flush()
		i.clusterTime.Store(i.node.GetClusterTime())
		i.server.metrics.loopIterations.Add(1)
	}
}

func (i *instance) handleEvents(events []event) {
	for _, next := range events {
		switch {
		case next.batch != nil:
			i.node.HandlePeerBatch(next.source, next.batch)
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
