package server

import (
	"context"
	"sync"
)

// maxIdleGoroutines wait for further tasks, which then need not grow a new stack.
const maxIdleGoroutines = 1024

// goroutinePool runs each task on a goroutine of its own, until its instance stops. It is safe for concurrent use.
type goroutinePool struct {
	instance *instance

	mutex sync.Mutex
	idle  []chan func(context.Context) // the most recently used last
}

// startTask does not block. Only the event loop and other tasks may call it.
func (p *goroutinePool) startTask(task func(context.Context)) {
	p.mutex.Lock()
	var tasks chan func(context.Context)
	if last := len(p.idle) - 1; last >= 0 {
		tasks, p.idle = p.idle[last], p.idle[:last]
	}
	p.mutex.Unlock()
	if tasks == nil {
		created := make(chan func(context.Context), 1)
		p.instance.tasks.Go(func() { p.runTasks(created) })
		tasks = created
	}
	p.instance.handoffs.recordRequest()
	tasks <- task
}

func (p *goroutinePool) runTasks(tasks chan func(context.Context)) {
	// With a context of its own, the tasks' timeouts do not contend for the lock of a shared one.
	ctx, cancel := context.WithCancel(p.instance.ctx)
	defer cancel()
	for isKept := true; isKept; isKept = p.addIdle(tasks) {
		select {
		case <-ctx.Done():
			return
		case task := <-tasks:
			p.instance.handoffs.recordStart()
			task(ctx)
		}
	}
}

func (p *goroutinePool) addIdle(tasks chan func(context.Context)) (isAdded bool) {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	if isAdded = len(p.idle) < maxIdleGoroutines; isAdded {
		p.idle = append(p.idle, tasks)
	}
	return isAdded
}
