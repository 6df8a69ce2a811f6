package participant

import (
	"cmp"
	"slices"
	"time"

	"github.com/dalmoor-freight/qgraph/internal/base/timeouts"
	"github.com/dalmoor-freight/qgraph/internal/base/wire"
)

const maxWaitingRequests = 8192

// request is a message that may have to wait for storage, or a lock. It is evaluated
// from the start each time it runs, so it never acts on what it saw before a wait (S3).
type request struct {
	from            uint32
	prepare         *wire.Prepare         // one of these
	message         *wire.ShardRequest    //
	decisionRequest *wire.DecisionRequest // a Decide(commit) that needs counters from storage
	lockOwner       *lockOwner
	vote            *vote       // that prepare may become
	messages        *wire.Arena // has prepare or message

	// barrier is the end of the log when the request arrived. A read need not wait for later votes.
	barrier                  uint64
	deadline                 time.Duration
	loadCount                int
	loadedCount, loadedBytes int                  // see loadItems
	unneededBytes            int                  // see maxUnneededBytes
	entryChecks              map[*wire.Write]bool // see loadReplacedBody
	arrivedAt                time.Duration
	lock                     *advisoryLock // that message asks for, or nil
	view                     *viewState    // or nil
	intentWait               intentWait
	keepsIntents             bool // the transaction runs again with the copies that it has
	waitsForStorage          bool // see checkBacklog

	isOpen, isWaiting, isRunnable, isDeferred, isFinished bool
	// isReferenced is set once a queue or a callback has had the request, which may then outlive its end.
	isReferenced bool

	ownLockOwner lockOwner
}

// countItems returns the number of reads, writes, adds and ranges that r has in its arena.
func (r *request) countItems() int {
	if r.prepare != nil {
		return countItems(r.prepare.Part)
	}
	return countItems(r.message.Validate) + len(r.message.Read.GetKeys())
}

// requestHandler is what a requestQueue needs of its leader.
type requestHandler interface {
	// evaluate answers r, refuses it, or makes it wait.
	evaluate(r *request)
	// leaveQueues follows the end of r.
	leaveQueues(r *request)
	// expireLeases may wake requests.
	expireLeases()
}

// requestQueue has the requests that wait. It runs them again, and ends them.
type requestQueue struct {
	term
	objects *objectTable
	handler requestHandler

	runnable       []*request
	isRunning      bool
	waiting        []*request // may include finished requests
	waitingCount   int
	queuedPrepares attemptTable[*request]
	intentWaiters  []*request
}

// startRequest evaluates r for the first time, and queues it if it does not finish.
func (q *requestQueue) startRequest(r *request) {
	r.barrier, r.arrivedAt = q.replica.GetLastIndex(), q.executor.Process.Now
	q.handler.evaluate(r)
	if r.isFinished {
		return
	}
	r.isReferenced = true
	if q.waitingCount >= maxWaitingRequests && r.decisionRequest == nil {
		q.executor.Process.Counters.OverloadRefusals++
		q.executor.Process.Counters.ShardBacklogRefusals++
		q.refuse(r, wire.NewFailure(wire.Code_CODE_OVERLOADED, "shard %d has %d waiting requests", q.number, q.waitingCount))
		return
	}
	r.isWaiting, r.deadline = true, r.deadline+q.executor.Process.Now+timeouts.Outage
	if timeoutMs := max(r.message.GetRead().GetTimeoutMs(), r.message.GetScan().GetTimeoutMs()); timeoutMs != 0 {
		r.deadline = min(r.deadline, r.arrivedAt+time.Duration(timeoutMs)*time.Millisecond) // nobody waits for it afterwards
	}
	q.waiting = append(q.waiting, r)
	q.waitingCount++
	q.scheduleTicks()
	if r.prepare != nil {
		q.queuedPrepares.set(getPrepareID(r.prepare), r)
	}
}

func (q *requestQueue) wake(r *request) {
	if !r.isRunnable && !r.isFinished {
		r.isRunnable = true
		q.runnable = append(q.runnable, r)
	}
}

// wakeWaiters follows any change of h that may unblock others.
func (q *requestQueue) wakeWaiters(h *lockOwner) {
	for _, r := range h.Data.waiters {
		q.wake(r)
	}
	h.Data.waiters = nil
}

// runRequests evaluates the woken requests. Every entry point of the leader ends with it.
func (q *requestQueue) runRequests() {
	if q.isRunning {
		return
	}
	q.isRunning = true
	q.handler.expireLeases() // a lease may be much shorter than a tick
	for i := 0; i < len(q.runnable); i++ {
		r := q.runnable[i]
		r.isRunnable = false
		if !r.isFinished && r.loadCount == 0 {
			q.handler.evaluate(r)
		}
	}
	clear(q.runnable)
	q.runnable, q.isRunning = q.runnable[:0], false
}

// waitFor parks r until blocker changes, or refuses r if blocker is a pending attempt.
func (q *requestQueue) waitFor(r *request, blocker *lockOwner) {
	if failure := q.checkPending(blocker); failure != nil {
		q.refuse(r, failure)
		return
	}
	q.executor.Process.Counters.LockWaits++
	blocker.Data.isContended = true
	blocker.Data.waiters = append(blocker.Data.waiters, r)
}

// refuseAsOverdue refuses r, which needs the objects with keys that the overdue vote blocker locks.
func (q *requestQueue) refuseAsOverdue(r *request, blocker *lockOwner, keys []string) {
	failure := cmp.Or(q.checkPending(blocker), wire.NewOverdueFailure(nil))
	failure.StaleKeys = keys
	q.refuse(r, failure)
}

// checkPending fails fast if blocker is a vote that has been undecided for timeouts.Outage and its timeout extension.
func (q *requestQueue) checkPending(blocker *lockOwner) *wire.Failure {
	if v := blocker.Data.vote; v != nil && q.executor.Process.Now-v.votedAt > timeouts.Outage+v.timeoutExtension {
		return wire.NewFailure(wire.Code_CODE_UNAVAILABLE, "an object on shard %d is locked by attempt %v, which is pending on shards %v",
			q.number, q.discloseAttemptID(v), v.Participants[:min(len(v.Participants), 16)])
	}
	return nil
}

// discloseAttemptID returns the ID of v as other clients may see it: redacted, unless the retaining shard has chosen v (S16).
func (q *requestQueue) discloseAttemptID(v *vote) wire.AttemptID {
	if v.FindRetainingShard() == q.number && v.index <= q.replica.GetAppliedIndex() {
		return v.getAttemptID()
	}
	return v.getAttemptID().Redact()
}

// dequeue ends r without touching its lock requests.
func (q *requestQueue) dequeue(r *request) {
	r.isFinished = true
	q.handler.leaveQueues(r)
	if r.prepare != nil || r.message.GetValidate() != nil || r.message.GetLock() != nil {
		q.endIntents(r)
	}
	if r.isWaiting {
		q.waitingCount--
		if r.prepare != nil {
			q.queuedPrepares.delete(getPrepareID(r.prepare))
		}
	}
}

func (q *requestQueue) finish(r *request) {
	q.dequeue(r)
	if r.prepare != nil {
		q.releaseLockRequests(r.lockOwner)
	}
	q.objects.locks.Close(r.lockOwner)
}

func (q *requestQueue) refuse(r *request, failure *wire.Failure) {
	q.finish(r)
	q.sendFailure(r, failure)
}

func (q *requestQueue) sendFailure(r *request, failure *wire.Failure) {
	switch {
	case r.prepare != nil:
		q.executor.Links.SendVoteReply(r.from, &wire.VoteReply{Run: r.prepare.Run, Shard: q.number, Failure: failure})
	case r.decisionRequest != nil:
		q.executor.sendAnswer(r.from, r.decisionRequest, &wire.Answer{State: wire.AttemptState_ATTEMPT_STATE_NOT_LEADER})
	default:
		q.executor.sendResponse(r.from, r.message, &wire.ShardResponse{Failure: failure})
	}
}

// tickRequests refuses the requests that have waited too long. Their clients try again.
func (q *requestQueue) tickRequests() {
	q.wakeIntentWaiters()
	for _, r := range q.waiting {
		if r.waitsForStorage {
			q.wake(r)
		}
		if !r.isFinished && r.decisionRequest == nil && q.executor.Process.Now > r.deadline {
			code := wire.Code_CODE_RETRY
			if r.message.GetLock() != nil {
				code = wire.Code_CODE_LOCKED // a long queue is no sign of a failover
			}
			q.refuse(r, wire.NewFailure(code, "a request waited over %v at shard %d", r.deadline-r.arrivedAt, q.number))
		}
	}
	q.waiting = slices.DeleteFunc(q.waiting, func(r *request) bool { return r.isFinished })
}
