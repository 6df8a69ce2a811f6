package server

import "time"

const (
	// A gap between two ticks that is longer than this is a stall. A saturated loop stays below it,
	// because it bounds the work of one iteration.
	stallThreshold = 50 * time.Millisecond
	lagWindow      = time.Second
	// A server is slow once it has been stalled for half of slowWindowCount consecutive windows, so a
	// single pause does not count. It recovers after normalWindowCount with less than a tenth.
	slowWindowCount   = 2
	normalWindowCount = 10
)

// lagDetector decides from the times of the event loop's ticks whether the server is short of CPU.
type lagDetector struct {
	lastTick, windowStart, stalled time.Duration
	contraryCount                  int // consecutive windows that contradict isSlow
	isSlow                         bool
}

// recordTick reports whether a window has ended.
func (d *lagDetector) recordTick(now time.Duration) bool {
	if d.lastTick == 0 {
		d.windowStart = now
	} else if gap := now - d.lastTick; gap > stallThreshold {
		d.stalled += gap
	}
	d.lastTick = now
	length := now - d.windowStart
	if length < lagWindow {
		return false
	}
	isContrary, requiredCount := d.stalled > length/2, slowWindowCount
	if d.isSlow {
		isContrary, requiredCount = d.stalled < length/10, normalWindowCount
	}
	if d.contraryCount++; !isContrary {
		d.contraryCount = 0
	} else if d.contraryCount == requiredCount {
		d.isSlow, d.contraryCount = !d.isSlow, 0
	}
	d.windowStart, d.stalled = now, 0
	return true
}

// checkLag moves leadership off a server that is slower than its peers. At most F servers do that: if
// more are slow, the whole cluster is overloaded, and handovers would only concentrate the load on the rest.
func (i *instance) checkLag() {
	if !i.lag.recordTick(i.getMonotonicTime()) || i.isDraining.Load() {
		return
	}
	isDegraded := i.lag.isSlow && (i.isDegraded || i.node.HasMoreTickLagThanPeers()) &&
		i.node.CountDegradedPredecessors() < int(i.node.GetLayout().FaultTolerance)
	if isDegraded != i.isDegraded {
		i.server.logger.Warn("the event loop's lag has changed", "takes_leadership", !isDegraded)
		i.isDegraded = isDegraded
		i.node.SetDegraded(isDegraded)
	}
}
