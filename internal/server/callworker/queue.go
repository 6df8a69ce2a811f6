package callworker

import (
	"context"
	"slices"
	"sync"
	"time"

	"github.com/dalmoor-freight/qgraph/internal/base/funcabi"
)

const (
	// After two calls of a shard have used the same object, its next turnsPerOverlap calls take turns.
	turnsPerOverlap = 16
	// A call whose reads were stale at the end of this many runs falls back to an ordinary transaction.
	maxStaleRuns = 8
	// This many runs in a call's turn end at a read that needs a request. Later ones wait for it, without the turn.
	maxDeferredReads = 3
)

// queue orders the calls of one shard (C3). They run in parallel until they overlap. Then one goroutine at a time
// has the turn, and runs them one after the other. It gives up the turn before it waits for anything.
//
// A method whose name ends in "Locked" needs mutex.
type queue struct {
	worker *Worker
	shard  uint32

	mutex     sync.Mutex
	waiting   []*call // for the turn; oldest first
	isRunning bool    // a goroutine has the turn
	taskCount int     // of the goroutines that run calls or commit batches
	// turnCount is the number of further calls that take the turn.
	turnCount int
	overlay   overlay
	open      *batch // nil unless a call waits for an earlier batch
	putCount  uint64
	// turnTime is the smoothed time between the turns of two waiting calls. lastTurnAt is 0 if none waited then.
	turnTime, lastTurnAt time.Duration
}

// addCall starts c, which has been admitted, now or in its turn.
func (q *queue) addCall(c *call) {
	q.mutex.Lock()
	defer q.mutex.Unlock()
	if q.turnCount == 0 {
		q.startTaskLocked(func(ctx context.Context) { q.runCall(ctx, c, false) })
		return
	}
	if err := q.checkWaitLocked(c); err != nil {
		q.worker.refuseCall(c, err)
		return
	}
	if len(q.waiting)+q.open.countCalls() >= maxSlotsPerQueue {
		q.worker.engine.ReleaseSlot(&c.slot)
	}
	q.waiting = append(q.waiting, c)
	q.startRunnerLocked()
}

// requeueLocked makes calls run again, before those that have not run yet.
func (q *queue) requeueLocked(calls ...*call) {
	if len(calls) > 0 {
		q.waiting, q.turnCount = slices.Insert(q.waiting, 0, calls...), turnsPerOverlap
	}
	q.startRunnerLocked()
}

func (q *queue) startRunnerLocked() {
	if !q.isRunning && len(q.waiting) > 0 && !q.open.isFull() {
		q.isRunning = true
		q.startTaskLocked(q.runWaitingCalls)
	}
}

func (q *queue) startTaskLocked(task func(context.Context)) {
	q.taskCount++
	q.worker.startTask(func(ctx context.Context) {
		defer q.finishTask()
		task(ctx)
	})
}

// finishTask empties the overlay if no call is left that could use it.
func (q *queue) finishTask() {
	q.mutex.Lock()
	defer q.mutex.Unlock()
	if q.taskCount--; q.taskCount == 0 {
		q.overlay = overlay{fallback: q.overlay.fallback}
	}
}

// runWaitingCalls starts with the turn, and returns once it has lost it.
func (q *queue) runWaitingCalls(ctx context.Context) {
	for {
		now := q.worker.runtime.GetMonotonicTime()
		c, hasTurn := q.takeCall(now)
		if c != nil && c.isTooLate(now) {
			q.worker.refuseCall(c, errTooLate)
		} else if c != nil {
			hasTurn = q.runCall(ctx, c, hasTurn)
		}
		if !hasTurn {
			return
		}
	}
}

// takeCall returns the next call for the goroutine that has the turn, or nil, and whether it keeps the turn.
func (q *queue) takeCall(now time.Duration) (c *call, hasTurn bool) {
	q.mutex.Lock()
	defer q.mutex.Unlock()
	if len(q.waiting) > 0 && !q.open.isFull() {
		c, q.waiting[0] = q.waiting[0], nil
		q.waiting = q.waiting[1:]
		q.recordTurnLocked(now)
		hasTurn = q.turnCount > 0 || c.runCount > 0
		q.turnCount = max(q.turnCount-1, 0)
	}
	if !hasTurn {
		q.releaseTurnLocked()
	}
	return c, hasTurn
}

func (q *queue) releaseTurnLocked() {
	q.isRunning = false
	q.startRunnerLocked()
}

// runCall runs c once, and then its deferred read or the commit of a batch that it starts. It reports whether it still
// has the turn.
func (q *queue) runCall(ctx context.Context, c *call, hasTurn bool) bool {
	r := &run{queue: q, call: c}
	r.hasTurn.Store(hasTurn)
	if isTaken := q.worker.runTransaction(ctx, c, r); isTaken && r.fetch != nil {
		q.runBlockingTask(ctx, r, func(ctx context.Context) { q.fetchAndRequeue(ctx, r) })
	} else if isTaken {
		if started := q.mergeRun(c, r.hasMissedWrite()); started != nil {
			q.runBlockingTask(ctx, r, func(ctx context.Context) { q.commitBatch(ctx, started) })
		}
	}
	return r.hasTurn.Swap(false)
}

// runBlockingTask follows r. If calls wait for its turn, task gets another goroutine, so that they run on the same core.
func (q *queue) runBlockingTask(ctx context.Context, r *run, task func(context.Context)) {
	q.mutex.Lock()
	keepsTurn := r.hasTurn.Load() && len(q.waiting) > 0
	if keepsTurn {
		q.startTaskLocked(task)
	}
	q.mutex.Unlock()
	if !keepsTurn {
		r.Yield()
		task(ctx)
	}
}

func (q *queue) fetchAndRequeue(ctx context.Context, r *run) {
	c, runtime := r.call, q.worker.runtime
	ctx, cancel := runtime.WithTimeout(ctx, c.deadline-runtime.GetMonotonicTime())
	defer cancel()
	hasItems := r.fetch(ctx)
	q.mutex.Lock()
	defer q.mutex.Unlock()
	c.runCount++
	if c.deferredReadCount++; !hasItems {
		c.deferredReadCount = maxDeferredReads
	}
	q.waiting = slices.Insert(q.waiting, 0, c)
	q.startRunnerLocked()
}

// mergeRun decides what becomes of the run that c has just ended. isStale is set if that is known to have missed a
// write. It returns a batch that the caller must commit, or nil.
func (q *queue) mergeRun(c *call, isStale bool) (started *batch) {
	q.mutex.Lock()
	defer q.mutex.Unlock()
	d := verdict{isStale: isStale}
	for i := range c.accesses {
		q.overlay.checkAccess(&d, &c.accesses[i])
	}
	switch {
	case d.awaitsFallback && c.awaitedFallback != nil && c.awaitedFallback != q.overlay.fallback:
		q.startFallbackLocked(c) // the conflicts persist, so the advisory lock has to order the calls
		return nil
	case !d.isBlocked && d.isStale:
		if c.staleRunCount++; c.staleRunCount < maxStaleRuns {
			q.requeueLocked(c)
		} else {
			q.startFallbackLocked(c)
		}
		return nil
	case len(d.predecessors) == 0:
		return q.startSoleBatchLocked(c)
	}
	if q.turnCount = turnsPerOverlap; q.open == nil {
		started = &batch{objectsByKey: map[string]*object{}, wake: make(chan struct{}, 1)}
		q.open, q.overlay.batches = started, append(q.overlay.batches, started)
	}
	for _, predecessor := range d.predecessors {
		if predecessor != q.open && !slices.Contains(q.open.predecessors, predecessor) {
			q.open.predecessors = append(q.open.predecessors, predecessor)
		}
	}
	if !d.isBlocked && q.open.canAdd(c) {
		q.open.addMember(c, &q.overlay, q.drawVersionLocked())
	} else {
		if d.awaitsFallback {
			c.awaitedFallback = q.overlay.fallback
		}
		q.open.deferred = append(q.open.deferred, c)
	}
	return started
}

func (q *queue) drawVersionLocked() uint64 {
	q.putCount++
	return funcabi.MinProvisionalVersion + q.putCount
}

// startSoleBatchLocked returns the sealed batch of a call that follows no other.
func (q *queue) startSoleBatchLocked(c *call) *batch {
	b, v := new(batch), &q.overlay
	if !c.hasWrites() { // no call waits for a validation
		v = new(overlay)
	}
	v.batches = append(v.batches, b)
	b.addMember(c, v, q.drawVersionLocked())
	if v != &q.overlay {
		for _, o := range b.objects {
			o.source = q.overlay.writes[o.Key]
		}
	}
	b.seal()
	return b
}
