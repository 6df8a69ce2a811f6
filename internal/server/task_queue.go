package server

import (
	"context"
	"sync"
	"sync/atomic"
	"time"

	"github.com/dalmoor-freight/qgraph/internal/base/fifo"
)

// delegationTimeout bounds a task's wait for a helper. The helpers may be preempted, or too few for the calls.
const delegationTimeout = time.Millisecond

// taskQueue starts the call worker's tasks in order. It is safe for concurrent use.
//
// While a task is queued, exactly one goroutine without a task is runnable. It gets a processor once one is free, so a
// task that blocks delays no other. Until then the running goroutines take the queued tasks, with warm caches.
//
// While the event loop delegates, the spinning helpers take the tasks instead. A further thread would take the core of
// one of them (journal/call-time.md).
type taskQueue struct {
	goroutines  goroutinePool
	wakeHelpers func() // set by newHelperPool

	isDelegated atomic.Bool
	queuedCount atomic.Int64

	mutex    sync.Mutex
	queued   []queuedTask
	isWaking bool // the goroutine without a task exists
}

type queuedTask struct {
	run      func(context.Context)
	queuedAt time.Duration
}

func newTaskQueue(i *instance) *taskQueue { return &taskQueue{goroutines: goroutinePool{instance: i}} }

// startTask does not block. Only the event loop and other tasks may call it. task must obey the rules of borrowedContext.
func (q *taskQueue) startTask(task func(context.Context)) {
	now := q.goroutines.instance.getMonotonicTime()
	q.mutex.Lock()
	q.queued = append(q.queued, queuedTask{task, now})
	if q.queuedCount.Add(1); q.isDelegated.Load() {
		q.mutex.Unlock()
		q.wakeHelpers()
	} else {
		q.wakeAndUnlock()
	}
}

// setDelegated runs in each iteration of the event loop. It starts the tasks that no helper has taken in time.
func (q *taskQueue) setDelegated(isDelegated bool) {
	if q.isDelegated.Load() == isDelegated && !q.hasDelegatedTask() {
		return
	}
	now := q.goroutines.instance.getMonotonicTime()
	q.mutex.Lock()
	if q.isDelegated.Store(isDelegated); !isDelegated || len(q.queued) > 0 && now-q.queued[0].queuedAt > delegationTimeout {
		q.wakeAndUnlock()
	} else {
		q.mutex.Unlock()
	}
}

func (q *taskQueue) hasDelegatedTask() bool { return q.queuedCount.Load() > 0 && q.isDelegated.Load() }

// runDelegatedTask runs the oldest task, if there is one, on the goroutine of a helper. If the task blocks or takes long,
// another goroutine calls resumeHelper at once, and the caller has to stop acting as that helper.
func (q *taskQueue) runDelegatedTask(ctx context.Context, resumeHelper func(context.Context)) (hasRun, isReplaced bool) {
	if !q.hasDelegatedTask() {
		return false, false
	}
	now := q.goroutines.instance.getMonotonicTime()
	q.mutex.Lock()
	task := q.takeTaskLocked()
	if q.mutex.Unlock(); task == nil {
		return false, false
	}
	borrowed := &borrowedContext{Context: ctx, goroutines: &q.goroutines, resumeOwner: resumeHelper, returnDeadline: now + maxBorrowedTime}
	task(borrowed)
	return true, borrowed.isReturned.Swap(true)
}

// takeTaskLocked returns nil if no task is queued.
func (q *taskQueue) takeTaskLocked() (task func(context.Context)) {
	if len(q.queued) > 0 {
		task = q.queued[0].run
		q.queued = fifo.RemoveAt(q.queued, 0)
		q.queuedCount.Add(-1)
	}
	return task
}

func (q *taskQueue) wakeAndUnlock() {
	if q.isWaking || len(q.queued) == 0 {
		q.mutex.Unlock()
		return
	}
	q.isWaking = true
	q.mutex.Unlock()
	q.goroutines.instance.handoffs.recordRequest()
	q.goroutines.startGoroutine(q.drainQueue)
}

func (q *taskQueue) drainQueue(ctx context.Context) {
	q.goroutines.instance.handoffs.recordStart()
	q.mutex.Lock()
	for q.isWaking = false; len(q.queued) > 0; q.mutex.Lock() {
		task := q.takeTaskLocked()
		q.wakeAndUnlock()
		task(ctx)
	}
	q.mutex.Unlock()
}
