package server

import (
	"context"
	"sync"

	"github.com/dalmoor-freight/qgraph/internal/base/fifo"
)

// maxIdleGoroutines wait for further tasks, which then need not grow a new stack.
const maxIdleGoroutines = 1024

// goroutinePool starts tasks in order, until its instance stops. It is safe for concurrent use.
//
// While a task is queued, exactly one goroutine without a task is runnable. It gets a processor once one is free, so a
// task that blocks delays no other. Until then the running goroutines take the queued tasks, with warm caches.
type goroutinePool struct {
	instance *instance

	mutex    sync.Mutex
	queued   []func(context.Context)
	isWaking bool            // that goroutine exists
	idle     []chan struct{} // the most recently used last
}

// startTask does not block. Only the event loop and other tasks may call it.
func (p *goroutinePool) startTask(task func(context.Context)) {
	p.mutex.Lock()
	p.queued = append(p.queued, task)
	p.wakeAndUnlock()
}

func (p *goroutinePool) wakeAndUnlock() {
	if p.isWaking || len(p.queued) == 0 {
		p.mutex.Unlock()
		return
	}
	p.isWaking = true
	var wake chan struct{}
	if last := len(p.idle) - 1; last >= 0 {
		wake, p.idle = p.idle[last], p.idle[:last]
	}
	p.mutex.Unlock()
	if p.instance.handoffs.recordRequest(); wake == nil {
		p.instance.tasks.Go(p.runTasks)
	} else {
		wake <- struct{}{}
	}
}

func (p *goroutinePool) runTasks() {
	// With a context of its own, the tasks' timeouts do not contend for the lock of a shared one.
	ctx, cancel := context.WithCancel(p.instance.ctx)
	defer cancel()
	wake := make(chan struct{}, 1)
	for p.drainQueue(ctx, wake) {
		select {
		case <-ctx.Done():
			return
		case <-wake:
		}
	}
}

// drainQueue follows a wake-up. It reports whether the goroutine should wait for another on wake.
func (p *goroutinePool) drainQueue(ctx context.Context, wake chan struct{}) (isIdle bool) {
	p.instance.handoffs.recordStart()
	p.mutex.Lock()
	for p.isWaking = false; len(p.queued) > 0; p.mutex.Lock() {
		task := p.queued[0]
		p.queued = fifo.RemoveAt(p.queued, 0)
		p.wakeAndUnlock()
		task(ctx)
	}
	defer p.mutex.Unlock()
	if isIdle = len(p.idle) < maxIdleGoroutines; isIdle {
		p.idle = append(p.idle, wake)
	}
	return isIdle
}
