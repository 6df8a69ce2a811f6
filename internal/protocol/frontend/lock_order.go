package frontend

import (
	"cmp"
	"math"
	"time"
)

// A turn lasts one round trip of its client, however many members it has. The mean wait is lowest if each client's turns
// are as far apart as the square root of their length. So a slow client gets fewer, with larger batches, and is refused
// before it makes all others late (journal/turns-on-hot-objects.md).

// turnAverages describes the recent grants on one contended object.
type turnAverages struct {
	medianRoundTrip time.Duration
	meanWait        time.Duration // of the oldest member, unless its client is slow
	maxWait         time.Duration // of the last such member
}

func (r *lockRequest) getRoundTrip() time.Duration {
	return time.Duration(r.RoundTripUs) * time.Microsecond
}

// isPostponed reports whether the wait of r says more about its client than about its queue.
func (r *lockRequest) isPostponed() bool { return r.postponement > r.maxWait/marginDivisor }

func (a *turnAverages) recordGrant(oldest *lockRequest, isClientSlow bool, now time.Duration) {
	const smoothing = 16
	a.medianRoundTrip = cmp.Or(a.medianRoundTrip, oldest.getRoundTrip())
	step := a.medianRoundTrip / smoothing
	a.medianRoundTrip += min(max(oldest.getRoundTrip()-a.medianRoundTrip, -step), step)
	if !isClientSlow {
		a.meanWait += (now - oldest.arrivedAt - a.meanWait) / smoothing
		a.maxWait = oldest.maxWait
	}
}

func (a *turnAverages) isClientSlow(r *lockRequest) bool {
	const noiseFactor = 2 // by which an estimate varies without a cause in its client
	return a.medianRoundTrip != 0 && r.getRoundTrip() > noiseFactor*a.medianRoundTrip+leaseTimeoutExtension+r.getRunTime()
}

// limitSlowLease returns the lease of a slow client while others wait. It is at most a part of their time.
func (a *turnAverages) limitSlowLease(lease time.Duration) time.Duration {
	const maxWaitDivisor = 4
	if a.maxWait <= 0 {
		return lease
	}
	return min(lease, a.maxWait/maxWaitDivisor)
}

// computePostponement returns how long after its arrival r counts as having arrived.
func (a *turnAverages) computePostponement(r *lockRequest) time.Duration {
	if !a.isClientSlow(r) {
		return 0
	}
	return time.Duration(float64(a.meanWait) * (math.Sqrt(float64(r.getRoundTrip())/float64(a.medianRoundTrip)) - 1))
}
