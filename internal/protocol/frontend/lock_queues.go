package frontend

import (
	"math"
	"slices"
	"sort"
	"time"

	"github.com/dalmoor-freight/qgraph/internal/base/fifo"
	"github.com/dalmoor-freight/qgraph/internal/base/wire"
)

// The constants come from journal/advisory-locks.md.
const (
	maxBatchMembers = 64
	// A batch locks the keys of all its members while they run in turn, and saves each about a round trip. So their
	// run times add up to at most maxBatchRunTime, or maxBatchRoundTrips of the client if that is longer.
	maxBatchRunTime    = 10 * time.Millisecond
	maxBatchRoundTrips = 8
	// A transaction with more items, run time or failed grants would delay or fail the others, so it runs alone.
	maxMemberItems   = 256
	maxMemberRunTime = 20 * time.Millisecond
	maxMemberGrants  = 6
)

// lockQueueTable has the requests for advisory locks. They have a budget of their own, so that a hot object cannot
// use up that of the other requests.
type lockQueueTable struct {
	lockQueues                         map[lockQueueName]*lockQueue // those that further requests may join
	lockRequestCount, lockRequestBytes int
	lockStatistics                     lockStatistics
}

type lockQueueName struct {
	session *session
	key     string // "": the request has no contended key
}

// lockQueue has one session's requests for one contended object. Only the oldest waits at the leader, and its grant
// covers the others too.
type lockQueue struct {
	lockQueueName
	statistics *keyStatistics
	requests   []*lockRequest // oldest first
	pending    *advisoryLock  // that is being acquired
	// grantInterval is the smoothed time between two grants.
	grantInterval, lastGrantAt time.Duration
	// batchCapacity is the smoothed number of members that a grant could have had.
	batchCapacity float64
	overlapScore  int // see recordOverlap
}

type lockRequest struct {
	*wire.LockRequest
	requestID uint64
	bytes     int
	itemCount int
	arrivedAt time.Duration
}

// getRemainingMs returns what is left of r.TimeoutMs, which stays 0 for no timeout.
func (r *lockRequest) getRemainingMs(now time.Duration) uint32 {
	if r.TimeoutMs == 0 {
		return 0
	}
	return uint32(max(int64(r.TimeoutMs)-(now-r.arrivedAt).Milliseconds(), 1))
}

func (r *lockRequest) getRunTime() time.Duration { return time.Duration(r.RunUs) * time.Microsecond }

func (r *lockRequest) canShareLock() bool {
	return !r.RunsAlone && r.itemCount <= maxMemberItems && r.GrantCount < maxMemberGrants &&
		r.getRunTime() <= maxMemberRunTime
}

// countNextMembers returns how many of q.requests form the next batch.
func (q *lockQueue) countNextMembers() int {
	candidates, runTime := q.requests[:min(len(q.requests), maxBatchMembers)], time.Duration(0)
	for index, r := range candidates {
		runTime += r.getRunTime()
		if index > 0 && runTime > max(maxBatchRunTime, maxBatchRoundTrips*time.Duration(r.RoundTripUs)*time.Microsecond) {
			return index
		}
		if index > 0 && q.hasLongRun(r) && r.addsContendedKey(candidates[0]) {
			return index
		}
	}
	return len(candidates)
}

func (ls *lockService) requestLock(s *session, request *wire.Request) {
	r := &lockRequest{
		LockRequest: request.GetLock(), requestID: request.Id, bytes: request.SizeVT(), arrivedAt: ls.process.Now,
	}
	ls.addRangeKey(r)
	for _, part := range r.Parts {
		r.itemCount += len(part.Reads) + len(part.Writes)
	}
	key, statistics := ls.lockStatistics.chooseQueueKey(r)
	name := lockQueueName{s, key}
	q, isShared := ls.lockQueues[name], name.key != "" && r.canShareLock()
	if q == nil || !isShared {
		q = &lockQueue{lockQueueName: name, statistics: statistics, lastGrantAt: ls.process.Now}
	}
	if failure := ls.admitLockRequest(q, r); failure != nil {
		ls.sessions.sendResponse(s, request.Id, &wire.Response{Failure: failure})
		return
	}
	if isShared {
		ls.lockQueues[name] = q
	}
	q.statistics.addWaitingRequest(ls.process.Now)
	ls.lockRequestCount++
	ls.lockRequestBytes += r.bytes
	index := q.findIndex(r)
	q.requests = slices.Insert(q.requests, index, r)
	if shard, _ := r.findShard(key); isShared && q.statistics.hasBacklog(ls.process.Now) && ls.leadsShard(shard) {
		ls.prefetchReads(r, shard)
	}
	// The members of a failed batch keep their age at the leader.
	if q.pending == nil || index == 0 && r.GrantCount > 0 && q.pending.members == nil {
		ls.startLock(q, 0)
	}
}

// isClientSilent reports whether the client has sent nothing since a recent grant, whose lease has thus expired. If it
// has stopped, each of its further batches would cost the others a lease too.
func (q *lockQueue) isClientSilent(now time.Duration) bool {
	return q.grantInterval != 0 && q.session.requestedAt <= q.lastGrantAt && now < q.lastGrantAt+maxPendingTime
}

func (q *lockQueue) findIndex(r *lockRequest) int {
	return sort.Search(len(q.requests), func(i int) bool { return q.requests[i].Priority > r.Priority })
}

// estimateWait returns the time until the grant of a request that has aheadCount others before it in q.
func (q *lockQueue) estimateWait(aheadCount int, now time.Duration) time.Duration {
	minWait := time.Duration(aheadCount/maxBatchMembers+1) * q.grantInterval
	if aheadCount == 0 {
		return minWait
	}
	wait := time.Duration(aheadCount/max(int(math.Round(q.batchCapacity)), 1)+1) * q.grantInterval
	if now < q.statistics.overloadEndsAt {
		return wait
	}
	// Overlapping queues get their grants in bursts, and grantInterval is too high after a gap. The age of the oldest
	// request bounds that error, which small batches would multiply by aheadCount.
	return max(minWait, min(wait, 3*(now-q.requests[0].arrivedAt)/2))
}

func (ls *lockService) admitLockRequest(q *lockQueue, r *lockRequest) *wire.Failure {
	for _, part := range r.Parts { // a transaction that cannot commit must not hold a lock
		if ls.routes.FindLeader(part.Shard) == 0 {
			return wire.NewFailure(wire.Code_CODE_RETRY, "shard %d has no leader", part.Shard)
		}
	}
	// The leader estimates the time of the clients ahead, and knows nothing of their members.
	wait := q.estimateWait(q.findIndex(r), ls.process.Now)
	if r.GrantCount == 0 {
		// The other clients' batches grow to twice their present mean size before their grants.
		wait = max(wait, time.Duration(2*q.statistics.waitingCount-len(q.requests))*q.statistics.memberTime)
	}
	isTooLate := wire.ExceedsTimeout(wait, r.TimeoutMs)
	isFull := ls.lockRequestCount >= ls.limits.Requests ||
		ls.lockRequestCount > 0 && ls.lockRequestBytes+r.bytes > ls.limits.RequestBytes
	if isTooLate && ls.process.Now < q.statistics.overloadEndsAt {
		q.statistics.overloadEndsAt = ls.process.Now + overloadWindow
	}
	if isTooLate || isFull {
		ls.process.Counters.OverloadRefusals++
		return wire.NewLockQueueFailure(q.key, q.statistics.waitingCount, !isTooLate)
	}
	return nil
}

// answerLockRequest removes r from q.
func (ls *lockService) answerLockRequest(q *lockQueue, r *lockRequest, response *wire.Response) {
	q.statistics.waitingCount--
	ls.lockRequestCount--
	ls.lockRequestBytes -= r.bytes
	q.requests = fifo.RemoveAt(q.requests, slices.Index(q.requests, r))
	if len(q.requests) == 0 && ls.lockQueues[q.lockQueueName] == q {
		delete(ls.lockQueues, q.lockQueueName)
	}
	ls.sessions.sendResponse(q.session, r.requestID, response)
}

// isLate reports whether r has no time left to commit in a batch of memberCount members.
func (q *lockQueue) isLate(r *lockRequest, memberCount int, now time.Duration) bool {
	const roundTripsPerCommit = 3
	batchTime := max(time.Duration(memberCount)*q.statistics.memberTime, r.getRunTime())
	commitTime := batchTime + roundTripsPerCommit*time.Duration(r.RoundTripUs)*time.Microsecond
	// Only a grant corrects these estimates. After a stall, they must not refuse every request for good.
	commitTime = max(min(commitTime, time.Duration(r.TimeoutMs)*time.Millisecond/2), time.Millisecond)
	return wire.ExceedsTimeout(commitTime, r.getRemainingMs(now))
}

// refuseLateRequests removes the requests of q that have no time left to commit, or no client.
func (ls *lockService) refuseLateRequests(q *lockQueue) {
	memberCount := q.countNextMembers()
	for index := 0; index < min(len(q.requests), maxBatchMembers); {
		r := q.requests[index]
		if q.session.isClosed || q.isLate(r, min(len(q.requests), memberCount), ls.process.Now) {
			if !q.session.isClosed {
				q.statistics.overloadEndsAt = ls.process.Now + overloadWindow
			}
			ls.answerLockRequest(q, r, &wire.Response{Failure: wire.NewLockQueueFailure(q.key, q.statistics.waitingCount, false)})
		} else {
			index++
		}
	}
}
