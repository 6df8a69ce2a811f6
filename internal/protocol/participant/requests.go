package participant

import (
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

type requestQueue struct {
	runnable       []*request
	isRunning      bool
	waiting        []*request // may include finished requests
	waitingCount   int
	queuedPrepares attemptTable[*request]
	intentWaiters  []*request
}

// startRequest evaluates r for the first time, and queues it if it does not finish.
func (l *leader) startRequest(r *request) {
	r.barrier, r.arrivedAt = l.replica.GetLastIndex(), l.executor.Process.Now
	l.evaluate(r)
	if r.isFinished {
		return
	}
	r.isReferenced = true
	if l.waitingCount >= maxWaitingRequests && r.decisionRequest == nil {
		l.executor.Process.Counters.OverloadRefusals++
		l.refuse(r, wire.NewFailure(wire.Code_CODE_OVERLOADED, "shard %d has %d waiting requests", l.number, l.waitingCount))
		return
	}
	r.isWaiting, r.deadline = true, r.deadline+l.executor.Process.Now+timeouts.Outage
	if timeoutMs := max(r.message.GetRead().GetTimeoutMs(), r.message.GetScan().GetTimeoutMs()); timeoutMs != 0 {
		r.deadline = min(r.deadline, r.arrivedAt+time.Duration(timeoutMs)*time.Millisecond) // nobody waits for it afterwards
	}
	l.waiting = append(l.waiting, r)
	l.waitingCount++
	l.scheduleTicks()
	if r.prepare != nil {
		l.queuedPrepares.set(getPrepareID(r.prepare), r)
	}
}

func (l *leader) evaluate(r *request) {
	switch {
	case !l.replica.IsServing():
		l.refuse(r, notLeader)
	case r.decisionRequest != nil:
		l.evaluateCommit(r)
	case !r.isOpen && !l.openRequest(r):
	case r.prepare != nil:
		l.evaluatePrepare(r)
	case r.message.Catalog != nil:
		l.evaluateCatalogRequest(r)
	case r.message.Measure != nil:
		l.evaluateMeasurement(r)
	case r.message.Lock != nil:
		l.evaluateLock(r)
	case r.message.View != nil && r.message.Read != nil:
		l.evaluateTraversal(r)
	case r.message.View != nil:
		l.evaluateChanges(r)
	case r.message.Read != nil:
		l.evaluateRead(r)
	case r.message.Validate != nil:
		l.evaluateValidation(r)
	case l.checkScannedIndex(r):
		l.evaluateScan(r)
	}
}

// openRequest opens r's objects, unless r has to wait for the work budget or an advisory lock.
func (l *leader) openRequest(r *request) bool {
	r.isOpen = l.chargeItems(r) && (r.prepare == nil || l.admitWriter(r))
	switch {
	case !r.isOpen:
		return false
	case r.prepare != nil:
		l.locks.Enqueue(r.lockOwner, r.prepare.Part)
	default:
		l.openObjects(r)
	}
	l.prefetchFurtherBodies(r.lockOwner.Entries)
	return true
}

func (l *leader) wake(r *request) {
	if !r.isRunnable && !r.isFinished {
		r.isRunnable = true
		l.runnable = append(l.runnable, r)
	}
}

// wakeWaiters follows any change of h that may unblock others.
func (l *leader) wakeWaiters(h *lockOwner) {
	for _, r := range h.Data.waiters {
		l.wake(r)
	}
	h.Data.waiters = nil
}

// runRequests evaluates the woken requests. Every entry point of the leader ends with it.
func (l *leader) runRequests() {
	if l.isRunning {
		return
	}
	l.isRunning = true
	// A lease may be much shorter than a tick.
	l.executor.Process.Counters.ExpiredLocks += uint64(l.advisoryLocks.RemoveExpired(l.executor.Process.Now))
	for i := 0; i < len(l.runnable); i++ {
		r := l.runnable[i]
		r.isRunnable = false
		if !r.isFinished && r.loadCount == 0 {
			l.evaluate(r)
		}
	}
	clear(l.runnable)
	l.runnable, l.isRunning = l.runnable[:0], false
}

// waitFor parks r until blocker changes, or refuses r if blocker is a pending attempt.
func (l *leader) waitFor(r *request, blocker *lockOwner) {
	if failure := l.checkPending(blocker); failure != nil {
		l.refuse(r, failure)
		return
	}
	l.executor.Process.Counters.LockWaits++
	blocker.Data.isContended = true
	blocker.Data.waiters = append(blocker.Data.waiters, r)
}

// checkPending fails fast if blocker is a vote that has been undecided for timeouts.Outage and its timeout extension.
func (l *leader) checkPending(blocker *lockOwner) *wire.Failure {
	if v := blocker.Data.vote; v != nil && l.executor.Process.Now-v.votedAt > timeouts.Outage+v.timeoutExtension {
		return wire.NewFailure(wire.Code_CODE_UNAVAILABLE, "an object on shard %d is locked by attempt %v, which is pending on shards %v",
			l.number, l.discloseAttemptID(v), v.Participants[:min(len(v.Participants), 16)])
	}
	return nil
}

// discloseAttemptID returns the ID of v as other clients may see it: redacted, unless the retaining shard has chosen v (S16).
func (l *leader) discloseAttemptID(v *vote) wire.AttemptID {
	if v.FindRetainingShard() == l.number && v.index <= l.replica.GetAppliedIndex() {
		return v.getAttemptID()
	}
	return v.getAttemptID().Redact()
}

// dequeue ends r without touching its lock requests.
func (l *leader) dequeue(r *request) {
	r.isFinished = true
	l.leaveAdvisoryQueues(r)
	if r.prepare != nil || r.message.GetValidate() != nil || r.message.GetLock() != nil {
		l.endIntents(r)
	}
	if r.isWaiting {
		l.waitingCount--
		if r.prepare != nil {
			l.queuedPrepares.delete(getPrepareID(r.prepare))
		}
	}
}

func (l *leader) finish(r *request) {
	l.dequeue(r)
	if r.prepare != nil {
		l.releaseLockRequests(r.lockOwner)
	}
	l.locks.Close(r.lockOwner)
}

func (l *leader) refuse(r *request, failure *wire.Failure) {
	l.finish(r)
	l.sendFailure(r, failure)
}

func (l *leader) sendFailure(r *request, failure *wire.Failure) {
	switch {
	case r.prepare != nil:
		l.executor.Links.SendVoteReply(r.from, &wire.VoteReply{Run: r.prepare.Run, Shard: l.number, Failure: failure})
	case r.decisionRequest != nil:
		l.executor.sendAnswer(r.from, r.decisionRequest, &wire.Answer{State: wire.AttemptState_ATTEMPT_STATE_NOT_LEADER})
	default:
		l.executor.sendResponse(r.from, r.message, &wire.ShardResponse{Failure: failure})
	}
}

// tickRequests refuses the requests that have waited too long. Their clients try again.
func (l *leader) tickRequests() {
	l.wakeIntentWaiters()
	for _, r := range l.waiting {
		if !r.isFinished && r.decisionRequest == nil && l.executor.Process.Now > r.deadline {
			code := wire.Code_CODE_RETRY
			if r.message.GetLock() != nil {
				code = wire.Code_CODE_LOCKED // a long queue is no sign of a failover
			}
			l.refuse(r, wire.NewFailure(code, "a request waited over %v at shard %d", r.deadline-r.arrivedAt, l.number))
		}
	}
	l.waiting = slices.DeleteFunc(l.waiting, func(r *request) bool { return r.isFinished })
}
