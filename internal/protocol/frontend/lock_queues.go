package frontend

import (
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
	waitersByName                      map[waiterName]*lockRequest
	lockRequestCount, lockRequestBytes int
	lockStatistics                     lockStatistics
}

type waiterName struct {
	session *session
	member  uint64
}

type lockQueueName struct {
	session *session
	key     string // "": the request has no contended key
}

// lockQueue has one session's requests for one contended object. Only the oldest waits at the leader, and its grant
// covers the others too.
type lockQueue struct {
	lockQueueName
	statistics    *keyStatistics
	requests      []*lockRequest // oldest first
	pending       *advisoryLock  // that is being acquired
	deferralCount int            // of pending; see deferLock
	overlapScore  int            // see recordOverlap
}

type lockRequest struct {
	*wire.LockRequest
	requestID          uint64
	bytes              int
	itemCount          int
	arrivedAt, maxWait time.Duration
	postponement       time.Duration // see turnAverages
	queue              *lockQueue
	checkedOutage      *outage // see checkOutage
	// These are the counts of its waitList when it arrived.
	arrivalNumber, earlierGrantCount int
	earlierStalledTime, earlierDelay time.Duration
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
		if index > 0 && runTime > max(maxBatchRunTime, maxBatchRoundTrips*r.getRoundTrip()) {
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
		q = &lockQueue{lockQueueName: name, statistics: statistics}
	}
	r.queue = q
	r.maxWait = r.computeMaxWait()
	r.postponement = q.statistics.averages.computePostponement(r)
	if failure := ls.admitLockRequest(q, r); failure != nil {
		ls.sessions.sendResponse(s, request.Id, &wire.Response{Failure: failure})
		return
	}
	if isShared {
		ls.lockQueues[name] = q
	}
	q.statistics.addWaitingRequest(r, ls.process.Now)
	ls.waitersByName[waiterName{s, r.Member}] = r
	ls.chargeRequest(s, 1, r.bytes)
	index := q.findIndex(r)
	q.requests = slices.Insert(q.requests, index, r)
	if shard, _ := r.findShard(key); isShared && q.statistics.hasBacklog(ls.process.Now) && ls.leadsShard(shard) {
		ls.prefetchReads(r, shard)
	}
	// A redirected request, or a member of a failed batch, keeps its age at the leader.
	if q.pending == nil || index == 0 && q.pending.members == nil {
		ls.startLock(q, 0)
	}
}

func (q *lockQueue) findIndex(r *lockRequest) int {
	return sort.Search(len(q.requests), func(i int) bool { return q.requests[i].Priority > r.Priority })
}

// answerLockRequest removes r from its queue.
func (ls *lockService) answerLockRequest(r *lockRequest, response *wire.Response) {
	q := r.queue
	q.statistics.removeWaiter(r)
	delete(ls.waitersByName, waiterName{q.session, r.Member})
	ls.chargeRequest(q.session, -1, -r.bytes)
	q.requests = fifo.RemoveAt(q.requests, slices.Index(q.requests, r))
	if len(q.requests) == 0 && ls.lockQueues[q.lockQueueName] == q {
		delete(ls.lockQueues, q.lockQueueName)
	}
	ls.sessions.sendResponse(q.session, r.requestID, response)
}
