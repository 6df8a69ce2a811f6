package shard

import "slices"

// A server answers at most largeReadBytesPerTick of large reads per tick, and one more per lane.
// Copying more would delay the other requests, and the pings by which its peers know that it lives.
const (
	largeReadBytes        = 8 << 10
	largeReadBytesPerTick = 4 << 20
)

// largeReadQueue has the reads of a lane that wait for the next tick's budget, oldest first.
type largeReadQueue struct {
	largeReadByteCount int // in this tick
	deferredReads      []deferredRead
}

type deferredRead struct {
	leader  *leader
	request *request
}

func (n *Lane) hasLargeReadBudget() bool {
	return n.largeReadByteCount < largeReadBytesPerTick/len(n.host.Lanes)
}

// chargeRead reports whether r, whose objects are loaded, may be answered now. Otherwise it waits.
func (l *leader) chargeRead(r *request) bool {
	byteCount := 0
	for _, o := range r.holder.objects {
		byteCount += len(o.body.Content)
	}
	switch {
	case byteCount < largeReadBytes:
	case l.lane.hasLargeReadBudget():
		l.lane.largeReadByteCount += min(byteCount, maxResponseBytes)
	default:
		if !r.isDeferred {
			r.isDeferred, l.lane.deferredReads = true, append(l.lane.deferredReads, deferredRead{l, r})
		}
		return false
	}
	return true
}

// ResumeLargeReads starts the budget of a tick.
func (h *Host) ResumeLargeReads() {
	for _, n := range h.Lanes {
		n.resumeLargeReads()
	}
}

func (n *Lane) resumeLargeReads() {
	n.largeReadByteCount = 0
	resumedCount := 0
	for ; resumedCount < len(n.deferredReads) && n.hasLargeReadBudget(); resumedCount++ {
		if read := n.deferredReads[resumedCount]; read.leader.isCurrent() {
			read.request.isDeferred = false
			read.leader.wake(read.request)
			read.leader.runRequests()
		}
	}
	n.deferredReads = slices.Delete(n.deferredReads, 0, resumedCount)
}
