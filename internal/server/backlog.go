package server

import (
	"sync/atomic"
	"time"
)

// lastingBacklog is how long the client queue may stay non-empty before new requests are refused.
const lastingBacklog = 300 * time.Millisecond

// backlogDetector tells a standing queue, which only adds delay, from a burst or a pause.
type backlogDetector struct {
	since     time.Duration // the first of the consecutive iterations that left requests queued, or 0
	isLasting atomic.Bool
}

func (d *backlogDetector) recordIteration(now time.Duration, isQueueEmpty bool) {
	if isQueueEmpty {
		d.since = 0
	} else if d.since == 0 {
		d.since = now
	}
	if isLasting := d.since != 0 && now-d.since > lastingBacklog; isLasting != d.isLasting.Load() {
		d.isLasting.Store(isLasting)
	}
}
