package callworker

import (
	"context"
	"fmt"
	"time"

	"github.com/dalmoor-freight/qgraph/internal/client/txn"
)

// Calls pass the admission of the worker's txn.Engine, like any client's transactions. One that joins a long queue
// gives up its slot, so that a hot object cannot use up all of them. The queue then limits the wait.

const (
	// Shorter queues keep their slots: in an overload every queue would otherwise grow, and each call run several times.
	maxSlotsPerQueue = 8
	// maxWaitingCalls keeps one shard from using up the server's Budget.
	maxWaitingCalls = maxCallCount / 2
	// A call may wait for the turn for 1/waitDivisor of its timeout, and needs as long for its run and commit.
	waitDivisor = 3
)

var errTooLate = fmt.Errorf("%w: the call has waited for other calls until shortly before its deadline", txn.ErrOverloaded)

// admitCall adds c to its queue, now or once the server has capacity, or refuses it.
func (w *Worker) admitCall(c *call) {
	q := &w.queues[c.request.Shard]
	if w.engine.TryAdmit(&c.slot) {
		q.addCall(c)
		return
	}
	w.startTask(func(ctx context.Context) {
		ctx, cancel := w.runtime.WithTimeout(ctx, c.request.GetTimeout()/2)
		defer cancel()
		if err := w.engine.Admit(ctx, &c.slot); err != nil {
			w.refuseCall(c, fmt.Errorf("%w: the server receives more calls than the cluster completes", txn.ErrOverloaded))
		} else {
			q.addCall(c)
		}
	})
}

// refuseCall answers c, which no attempt carries. Its client does not repeat it.
func (w *Worker) refuseCall(c *call, err error) {
	c.isShed = true
	w.finishCall(c, err)
}

// checkWaitLocked returns an error if c should not wait for the turn.
func (q *queue) checkWaitLocked(c *call) error {
	wait := time.Duration(len(q.waiting)) * q.turnTime
	if len(q.waiting) >= maxWaitingCalls || wait > c.request.GetTimeout()/waitDivisor {
		return fmt.Errorf("%w: %d calls wait for the objects of key %.100q", txn.ErrOverloaded, len(q.waiting), c.request.Key)
	}
	return nil
}

// recordTurnLocked follows the removal of a waiting call at now.
func (q *queue) recordTurnLocked(now time.Duration) {
	const smoothing = 64
	if q.lastTurnAt != 0 { // a stall counts for little, because it says nothing about the calls
		q.turnTime += (min(now-q.lastTurnAt, 4*txn.MaxSequencedRunTime) - q.turnTime) / smoothing
	}
	if q.lastTurnAt = now; len(q.waiting) == 0 {
		q.lastTurnAt = 0
	}
}

// isTooLate reports whether a run of c that starts at now might commit only after the deadline, when its client
// could no longer learn the outcome.
func (c *call) isTooLate(now time.Duration) bool {
	return c.deadline-now < c.request.GetTimeout()/waitDivisor
}
