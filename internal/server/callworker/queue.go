package callworker

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"sync"
	"time"

	"github.com/dalmoor-freight/qgraph/internal/client/txn"
	"github.com/dalmoor-freight/qgraph/internal/protocol/sequencer"
)

// tickInterval is the resolution of a sequencer's timers.
const tickInterval = 10 * time.Millisecond

var errInDoubt = errors.New("the outcome of the call's batch is not known")

// queue runs the sequencer of one shard's calls, and is its sequencer.Environment. mutex guards all later fields.
type queue struct {
	worker *Worker
	shard  uint32

	mutex     sync.Mutex
	sequencer *sequencer.Sequencer
	hasTicker bool
	// While takesNextRun is set, StartRun sets nextRun instead of starting a task. So one goroutine runs the calls of a hot
	// object in turn, with warm caches.
	takesNextRun bool
	nextRun      *run
}

// lock precedes each input of the sequencer, and returns its time.
func (q *queue) lock() (now time.Duration) {
	q.mutex.Lock()
	if q.sequencer == nil {
		q.sequencer = sequencer.New(q.shard, q)
	}
	return q.worker.runtime.GetMonotonicTime()
}

func (q *queue) unlock() {
	if !q.hasTicker && q.sequencer.HasQueues() {
		q.hasTicker = true
		q.worker.startTask(q.runTicker)
	}
	q.mutex.Unlock()
}

func (q *queue) runTicker(ctx context.Context) {
	for hasQueues := true; hasQueues && q.worker.runtime.Sleep(ctx, tickInterval, nil) == nil; q.unlock() {
		now := q.lock()
		q.sequencer.Advance(now)
		hasQueues = q.sequencer.HasQueues()
		q.hasTicker = hasQueues
	}
}

// addCall starts c, which has been admitted, now or in its turn.
func (q *queue) addCall(c *call) {
	timeout := c.request.GetTimeout()
	c.sequenced = sequencer.Transaction{
		Owner: c, Key: c.request.Key, Priority: cmp.Or(c.request.Priority, c.request.AttemptTime),
		MaxQueueDelay: c.request.GetMaxQueueDelay(), HasDefaultDelay: c.request.MaxQueueDelayMs == 0,
		LatestStart: c.deadline - timeout/commitTimeDivisor, ListsWrites: q.worker.retainsChanges.Load(),
	}
	now := q.lock()
	defer q.unlock()
	if q.sequencer.CountWaiting(c.request.Key) >= maxSlotsPerQueue {
		c.slot.Release()
	}
	q.sequencer.Add(&c.sequenced, now)
}

// StartRun implements sequencer.Environment.
func (q *queue) StartRun(t *sequencer.Transaction) {
	r := &run{queue: q, call: t.Owner.(*call)}
	r.hasTurn.Store(t.HasTurn())
	if q.takesNextRun && q.nextRun == nil {
		q.nextRun = r
		return
	}
	q.worker.startTask(func(ctx context.Context) {
		for next := r; next != nil; {
			next = next.execute(ctx)
		}
	})
}

// Finish implements sequencer.Environment.
func (q *queue) Finish(t *sequencer.Transaction, outcome sequencer.Outcome) {
	switch c, w := t.Owner.(*call), q.worker; outcome {
	case sequencer.Committed:
		c.isInAttempt.Store(t.HasWrites())
		w.finishCall(c, c.functionError)
	case sequencer.InDoubt:
		w.finishCall(c, errInDoubt)
	case sequencer.Overloaded:
		c.isShed = true
		w.finishCall(c, fmt.Errorf("%w: too many calls wait for the objects of key %.100q to start this one in time", txn.ErrOverloaded, c.request.Key))
	case sequencer.Detached:
		w.startTask(func(ctx context.Context) { w.runTransaction(ctx, c, nil) })
	}
}
