package frontend

import (
	"cmp"
	"math"
	"slices"
	"time"

	"github.com/dalmoor-freight/qgraph/internal/base/fifo"
	"github.com/dalmoor-freight/qgraph/internal/base/timeouts"
	"github.com/dalmoor-freight/qgraph/internal/base/wire"
)

// A request waits until it could no longer commit in time, or for its MaxQueueDelayMs. Nothing is refused earlier until the
// object is overloaded: its oldest request has waited for a third of that limit, and the queue is clearly longer than what
// it serves within the limit, at the rate that it has had during that wait, and its delay grows accordingly. The queue is then
// cut to a little less than it serves, and refuses the arrivals that would exceed that (journal/lock-admission.md).
const (
	// A shorter wait, or one with fewer grants, measures a burst or a stall, and not the queue.
	measuredDelayDivisor = 3
	minServedCount       = 16
	// marginDivisor gives the part of a timeout that is left for the batch's runs, and of a limit for a varying rate.
	marginDivisor = 8
	// A stall of a few round trips can make the rate look this many margins too low.
	overloadMargins = 3
	// An object may use this multiple of what is left of the budget, so that its backlog does not starve the others.
	maxShareOfRest = 4
)

// waitList has the lock requests of all sessions for one contended object.
type waitList struct {
	waiters      []*lockRequest // in the order of their grants: by the age of their transactions
	waitingSince time.Duration  // when waiters was last empty
	waitingBytes int
	// arrivalCount and grantCount count all requests so far.
	arrivalCount, grantCount int
	// stalledTime sums the times in which requests have waited for long after the end of the last lease, as in a failover.
	// It includes the turns of slow clients, which get fewer as the queue grows.
	stalledTime, leaseEndsAt time.Duration
	slowTurnStartedAt        time.Duration // 0 unless the last grant went to a slow client

	// These are from the last measureDelay, and zero while no request waits.
	measuredAt     time.Duration
	delay          time.Duration // of the oldest request of a running client
	servingTime    time.Duration // the part of delay that is no stall
	servedCount    int           // the requests that were granted during that delay
	isOverloaded   bool
	suspendedCount int // the requests of the other clients
}

func (w *waitList) addWaiter(r *lockRequest) {
	w.arrivalCount++
	r.arrivalNumber, r.earlierGrantCount, r.earlierDelay = w.arrivalCount, w.grantCount, w.delay
	if len(w.waiters) == 0 {
		w.waitingSince = r.arrivedAt
	}
	w.waiters, w.waitingBytes = slices.Insert(w.waiters, w.findIndex(r), r), w.waitingBytes+r.bytes
	r.earlierStalledTime = w.stalledTime + w.measureStall(r.arrivedAt)
}

// measureStall returns the length of the current stall, or 0. A request must be waiting.
func (w *waitList) measureStall(now time.Duration) time.Duration {
	if w.slowTurnStartedAt != 0 {
		return now - max(w.slowTurnStartedAt, w.waitingSince)
	}
	if gap := now - max(w.leaseEndsAt, w.waitingSince); gap > timeouts.Poll {
		return gap
	}
	return 0
}

// recordGrant precedes the first lease of the grant, and the removal of its members.
func (w *waitList) recordGrant(now time.Duration, memberCount int, isClientSlow bool) {
	w.stalledTime += w.measureStall(now)
	if w.grantCount, w.slowTurnStartedAt = w.grantCount+memberCount, 0; isClientSlow {
		w.slowTurnStartedAt = now
	}
}

func compareArrivals(a, b *lockRequest) int { return cmp.Compare(a.arrivalNumber, b.arrivalNumber) }

// findIndex returns the number of waiters that are ahead of r.
func (w *waitList) findIndex(r *lockRequest) int {
	index, _ := slices.BinarySearchFunc(w.waiters, r, func(a, b *lockRequest) int {
		return cmp.Or(cmp.Compare(a.Priority, b.Priority), compareArrivals(a, b))
	})
	return index
}

func (w *waitList) removeWaiter(r *lockRequest) {
	w.waiters, w.waitingBytes = fifo.RemoveAt(w.waiters, w.findIndex(r)), w.waitingBytes-r.bytes
	if len(w.waiters) == 0 {
		w.delay, w.servedCount, w.suspendedCount, w.isOverloaded = 0, 0, 0, false
	}
}

// computeMaxWait returns how long r may wait for its grant.
func (r *lockRequest) computeMaxWait() time.Duration {
	const roundTripsPerCommit = 4
	maxWait := cmp.Or(time.Duration(r.MaxQueueDelayMs)*time.Millisecond, math.MaxInt64)
	if timeout := time.Duration(r.TimeoutMs) * time.Millisecond; timeout != 0 {
		commitTime := r.getRunTime() + roundTripsPerCommit*time.Duration(r.RoundTripUs)*time.Microsecond
		// One slow run or round trip must not refuse the transaction, unless others would wait for its turn in vain.
		if statistics := r.queue.statistics; !statistics.hasBacklog(r.arrivedAt) || !statistics.averages.isClientSlow(r) {
			commitTime = min(commitTime, timeout/2)
		}
		maxWait = min(maxWait, timeout-timeout/marginDivisor-commitTime)
	}
	return maxWait
}

func (r *lockRequest) isExpired(now time.Duration) bool { return now-r.arrivedAt > r.maxWait }

// exceedsWait reports whether r, with aheadCount requests before it, would wait for longer than r.maxWait plus marginCount
// margins. It is false without a measurement, and for a request that has had a grant or has waited for long: others pass it.
func (w *waitList) exceedsWait(r *lockRequest, aheadCount int, marginCount, now time.Duration) bool {
	age, measuredDelay := now-r.arrivedAt, r.maxWait/measuredDelayDivisor
	if r.GrantCount > 0 || w.delay <= measuredDelay || age > measuredDelay || w.servedCount < minServedCount {
		return false
	}
	return age+w.servingTime/time.Duration(w.servedCount)*time.Duration(aheadCount)-marginCount*(r.maxWait/marginDivisor) > r.maxWait
}

// measureDelay returns the requests that are not postponed, and whose clients are not suspended. oldest has arrived first.
func (w *waitList) measureDelay(now time.Duration) (active []*lockRequest, oldest *lockRequest) {
	active = w.waiters
	isPassed := func(r *lockRequest) bool { return r.isPostponed() || r.queue.session.grants.isSuspended(now) }
	if slices.ContainsFunc(active, isPassed) {
		active = slices.DeleteFunc(slices.Clone(active), isPassed)
	}
	w.measuredAt, w.suspendedCount = now, len(w.waiters)-len(active)
	if len(active) > 0 {
		oldest = slices.MinFunc(active, compareArrivals)
		w.delay, w.servedCount = now-oldest.arrivedAt, w.grantCount-oldest.earlierGrantCount
		w.servingTime = w.delay - (w.stalledTime + w.measureStall(now) - oldest.earlierStalledTime)
	}
	w.isOverloaded = w.isOverloaded && len(active) > 0 && w.delay > active[len(active)-1].maxWait/measuredDelayDivisor
	return active, oldest
}

// projectDelay returns the delay, in seconds, after it has grown once more by the factor by which it has since oldest arrived.
// Queues that share objects also share one rate, so one of them can get longer while no wait does.
func (w *waitList) projectDelay(oldest *lockRequest) float64 {
	return w.servingTime.Seconds() * w.delay.Seconds() / max(oldest.earlierDelay, time.Microsecond).Seconds()
}

// listLateRequests returns the requests that have expired, or that w is too long for.
func (w *waitList) listLateRequests(now time.Duration) (late []*lockRequest) {
	active, oldest := w.measureDelay(now)
	threshold, marginCount := time.Duration(overloadMargins), time.Duration(1)
	if oldest != nil && oldest.isExpired(now+oldest.maxWait/marginDivisor) { // expiries would cap the queue's length
		threshold = 0
	}
	for index := 0; index < len(active) && !w.isOverloaded; index++ {
		if r := active[index]; w.exceedsWait(r, index, threshold, now) && (threshold == 0 || w.projectDelay(oldest) > r.maxWait.Seconds()) {
			w.isOverloaded, marginCount = true, -1
		}
	}
	for index, r := range active {
		if w.isOverloaded && w.exceedsWait(r, index-len(late), marginCount, now) {
			late = append(late, r)
		}
	}
	for _, r := range w.waiters {
		if r.isExpired(now) {
			late = append(late, r)
		}
	}
	return late
}

// checkAvailability returns a failure if the transaction of r is unlikely to commit now. It must then hold no lock.
func (ls *lockService) checkAvailability(r *lockRequest) *wire.Failure {
	for _, part := range r.Parts {
		if ls.routes.FindLeader(part.Shard) == 0 {
			return wire.NewFailure(wire.Code_CODE_RETRY, "shard %d has no leader", part.Shard)
		}
	}
	return ls.checkOutage(r)
}

// admitLockRequest returns nil if r may wait in q.
func (ls *lockService) admitLockRequest(q *lockQueue, r *lockRequest) *wire.Failure {
	if failure := ls.checkAvailability(r); failure != nil {
		return failure
	}
	w := &q.statistics.waitList
	isTooLong := w.isOverloaded && w.exceedsWait(r, w.findIndex(r)-w.suspendedCount, -1, ls.process.Now)
	isFull := len(w.waiters) >= maxShareOfRest*(ls.limits.Requests-ls.lockRequestCount) ||
		ls.lockRequestCount > 0 && w.waitingBytes > maxShareOfRest*(ls.limits.RequestBytes-ls.lockRequestBytes-r.bytes)
	if !isTooLong && !isFull {
		return nil
	}
	ls.process.Counters.OverloadRefusals++
	ls.process.Counters.LockQueueRefusals++
	return wire.NewLockQueueFailure(q.key, len(w.waiters), !isTooLong)
}

// refuseBlockedMembers refuses the members of lock that fail checkAvailability, and reports whether there was one.
func (ls *lockService) refuseBlockedMembers(lock *advisoryLock) (hasRefused bool) {
	for _, member := range lock.members {
		if failure := ls.checkAvailability(member); failure != nil {
			ls.answerLockRequest(member, &wire.Response{Failure: failure})
			hasRefused = true
		}
	}
	return hasRefused
}

// refuseLateRequests runs once per tick for each w.
func (ls *lockService) refuseLateRequests(w *waitList) {
	if w.measuredAt != ls.process.Now {
		for _, r := range slices.Backward(w.listLateRequests(ls.process.Now)) {
			ls.withdrawRequest(r)
		}
	}
}

// cancelLockRequest takes a wire.Release that may name a waiting request of s.
func (ls *lockService) cancelLockRequest(s *session, member uint64) {
	if r := ls.waitersByName[waiterName{s, member}]; r != nil {
		ls.withdrawRequest(r)
	}
}

// withdrawRequest refuses r, unless it is a member of a lock that is being acquired.
func (ls *lockService) withdrawRequest(r *lockRequest) {
	lock := r.queue.pending
	if !lock.isEnded && slices.Contains(lock.members, r) {
		return
	}
	if r == lock.oldest { // the leader has its keys and its age
		ls.endLock(lock, nil)
		lock.needsRestart = true
	}
	ls.refuseLockRequest(r)
}

// removeExpiredRequests precedes a step of the lock of q. It refuses the next members that have expired, have no client,
// or are affected by an outage that has begun since their arrival.
func (ls *lockService) removeExpiredRequests(q *lockQueue) {
	for index := 0; index < min(len(q.requests), maxBatchMembers); {
		if r := q.requests[index]; q.session.isClosed || r.isExpired(ls.process.Now) {
			ls.refuseLockRequest(r)
		} else if ls.outages.current.Load() == nil {
			index++
		} else if failure := ls.checkAvailability(r); failure != nil {
			ls.answerLockRequest(r, &wire.Response{Failure: failure})
		} else {
			index++
		}
	}
}

func (ls *lockService) refuseLockRequest(r *lockRequest) {
	ls.answerLockRequest(r, &wire.Response{Failure: wire.NewLockQueueFailure(r.queue.key, len(r.queue.statistics.waiters), false)})
}

// grantHistory keeps a client that has stopped from holding a lock for each of its waiting requests. It is a part of a session.
type grantHistory struct {
	// These describe the grants that the client has not answered. They are 0 if there is none.
	firstGrantedAt, lastLeaseEndsAt time.Duration
}

// recordGrant follows a grant to the session.
func (g *grantHistory) recordGrant(now, lease time.Duration) {
	g.firstGrantedAt, g.lastLeaseEndsAt = cmp.Or(g.firstGrantedAt, now), now+lease
}

// isSuspended reports whether the client has let a lease expire in silence. It gets no grant until it sends anything, or
// for twice as long as it has been silent. So it blocks the others for a falling share of the time.
func (g *grantHistory) isSuspended(now time.Duration) bool {
	return g.firstGrantedAt != 0 && now >= g.lastLeaseEndsAt &&
		now < g.lastLeaseEndsAt+max(2*(g.lastLeaseEndsAt-g.firstGrantedAt), maxPendingTime)
}
