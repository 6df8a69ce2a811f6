package callworker

import (
	"context"
	"fmt"

	"github.com/dalmoor-freight/qgraph/internal/client/txn"
)

// Calls pass the admission of the worker's txn.Engine, like any client's transactions. One that joins a long queue
// gives up its slot, so that a hot object cannot use up all of them. The queue then limits the wait.

const (
	// Shorter queues keep their slots: in an overload every queue would otherwise grow, and each call run several times.
	maxSlotsPerQueue = 8
	// No run starts in the last 1/commitTimeDivisor of a call's timeout, because its client might not learn the outcome.
	commitTimeDivisor = 3
)

// admitCall adds c to its queue, now or once the server has capacity, or refuses it.
func (w *Worker) admitCall(c *call) {
	q := &w.queues[c.request.Shard]
	if w.engine.TryAdmit(&c.slot) {
		q.addCall(c)
		return
	}
	w.startTask(func(ctx context.Context) {
		if err := w.engine.Admit(ctx, &c.slot, c.chooseQueueDelays()); err != nil {
			w.refuseCall(c, fmt.Errorf("%w: the server receives more calls than the cluster completes", txn.ErrOverloaded))
		} else {
			q.addCall(c)
		}
	})
}

// chooseQueueDelays leaves half of the timeout for the sequencer's queue and the commit.
func (c *call) chooseQueueDelays() txn.QueueDelays {
	maxDelay := c.request.GetTimeout() / 2
	if c.request.MaxQueueDelayMs != 0 {
		return txn.QueueDelays{Max: min(c.request.GetMaxQueueDelay(), maxDelay)}
	}
	return txn.QueueDelays{Max: maxDelay, MaxExpected: maxDelay / 2}
}

// refuseCall answers c, which no attempt carries. Its client does not repeat it.
func (w *Worker) refuseCall(c *call, err error) {
	c.isShed = true
	w.finishCall(c, err)
}

func newQueueDelayError(c *call) error {
	return fmt.Errorf("%w: too many calls wait for the objects of key %.100q to start this one within %v",
		txn.ErrOverloaded, c.request.Key, c.request.GetMaxQueueDelay())
}
