package shard

import (
	"slices"
	"time"

	"github.com/dalmoor-freight/qgraph/internal/wire"
)

const (
	// A request that has waited this long is refused, and its client tries again.
	waitTimeout        = 2 * time.Second
	maxWaitingRequests = 8192
)

// request is a message that may have to wait for storage, a lock or a reservation. It is evaluated
// from the start each time it runs, so it never acts on what it saw before a wait (S3).
type request struct {
	from    uint32
	prepare *wire.Prepare      // one of these
	message *wire.ShardRequest //
	inquiry *wire.Inquiry      // a Decide(commit) that needs counters from storage
	holder  *holder
	vote    *vote // that prepare may become

	// barrier is the end of the log when the request arrived. A read need not wait for later votes.
	barrier   uint64
	deadline  time.Duration
	loadCount int
	arrivedAt time.Duration
	queuedAt  *object // in that object's reservation queue

	isWaiting, isRunnable, isDeferred, isFinished bool
}

type requestQueue struct {
	runnable       []*request
	isRunning      bool
	waiting        []*request // may include finished requests
	waitingCount   int
	queuedPrepares attemptTable[*request]
}

// startRequest evaluates r for the first time, and queues it if it does not finish.
func (l *leader) startRequest(r *request) {
	r.barrier, r.arrivedAt = l.replica.GetLastIndex(), l.lane.Process.Now
	l.evaluate(r)
	if r.isFinished {
		return
	}
	if l.waitingCount >= maxWaitingRequests && r.inquiry == nil {
		l.lane.Process.Counters.OverloadRefusals++
		l.refuse(r, wire.NewFailure(wire.Code_CODE_OVERLOADED, "shard %d has %d waiting requests", l.number, l.waitingCount))
		return
	}
	r.isWaiting, r.deadline = true, r.deadline+l.lane.Process.Now+waitTimeout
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
	case r.prepare != nil:
		l.evaluatePrepare(r)
	case r.inquiry != nil:
		l.evaluateCommit(r)
	case r.message.Read != nil:
		l.evaluateRead(r)
	case r.message.Validate != nil:
		l.evaluateValidation(r)
	default:
		l.evaluateScan(r)
	}
}

func (l *leader) wake(r *request) {
	if !r.isRunnable && !r.isFinished {
		r.isRunnable = true
		l.runnable = append(l.runnable, r)
	}
}

// wakeWaiters follows any change of h that may unblock others.
func (l *leader) wakeWaiters(h *holder) {
	for _, r := range h.waiters {
		l.wake(r)
	}
	h.waiters = nil
	for _, o := range h.objects {
		if len(o.reservationQueue) > 0 {
			l.wake(o.reservationQueue[0])
		}
	}
}

// runRequests evaluates the woken requests. Every entry point of the leader ends with it.
func (l *leader) runRequests() {
	if l.isRunning {
		return
	}
	l.isRunning = true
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
func (l *leader) waitFor(r *request, blocker *holder) {
	if failure := l.checkPending(blocker); failure != nil {
		l.refuse(r, failure)
		return
	}
	l.lane.Process.Counters.LockWaits++
	blocker.isContended = true
	blocker.waiters = append(blocker.waiters, r)
}

func (l *leader) checkPending(blocker *holder) *wire.Failure {
	if v := blocker.vote; v != nil && l.lane.Process.Now-v.votedAt > pendingTimeout+v.allowance {
		return wire.NewFailure(wire.Code_CODE_UNAVAILABLE, "an object on shard %d is locked by attempt %v, which is pending on shards %v",
			l.number, v.getAttemptID(), v.Participants[:min(len(v.Participants), 16)])
	}
	return nil
}

// dequeue ends r without touching its claims.
func (l *leader) dequeue(r *request) {
	r.isFinished = true
	l.leaveReservationQueue(r)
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
		l.releaseClaims(r.holder)
	}
	l.closeHolder(r.holder)
}

func (l *leader) refuse(r *request, failure *wire.Failure) {
	l.finish(r)
	l.sendFailure(r, failure)
}

func (l *leader) sendFailure(r *request, failure *wire.Failure) {
	switch {
	case r.prepare != nil:
		l.lane.Links.SendVoteReply(r.from, &wire.VoteReply{Run: r.prepare.Run, Shard: l.number, Failure: failure})
	case r.inquiry != nil:
		l.lane.sendAnswer(r.from, r.inquiry, &wire.Answer{State: wire.AttemptState_ATTEMPT_STATE_NOT_LEADER})
	default:
		l.lane.sendResponse(r.from, r.message, &wire.ShardResponse{Failure: failure})
	}
}

func (l *leader) tickRequests() {
	for _, r := range l.waiting {
		if !r.isFinished && r.inquiry == nil && l.lane.Process.Now > r.deadline {
			code := wire.Code_CODE_RETRY
			if r.queuedAt != nil {
				code = wire.Code_CODE_LOCKED // a long reservation queue is no sign of a failover
			}
			l.refuse(r, wire.NewFailure(code, "a request waited over %v at shard %d", waitTimeout, l.number))
		}
	}
	l.waiting = slices.DeleteFunc(l.waiting, func(r *request) bool { return r.isFinished })
}
