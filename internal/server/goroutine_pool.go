package server

import (
	"context"
	"sync"
)

// maxIdleGoroutines wait for further tasks, which then need not grow a new stack.
const maxIdleGoroutines = 1024

// goroutinePool reuses goroutines until its instance stops. It is safe for concurrent use.
type goroutinePool struct {
	instance *instance

	mutex sync.Mutex
	idle  []chan func(context.Context) // the most recently used last
}

// startGoroutine runs task on a goroutine of its own, and does not block. Only the instance's goroutines may call it.
func (p *goroutinePool) startGoroutine(task func(context.Context)) {
	p.mutex.Lock()
	var next chan func(context.Context)
	if last := len(p.idle) - 1; last >= 0 {
		next, p.idle = p.idle[last], p.idle[:last]
	}
	if p.mutex.Unlock(); next == nil {
		p.instance.tasks.Go(func() { p.runTasks(task) })
	} else {
		next <- task
	}
}

func (p *goroutinePool) runTasks(task func(context.Context)) {
	// With a context of its own, the tasks' timeouts do not contend for the lock of a shared one.
	ctx, cancel := context.WithCancel(p.instance.ctx)
	defer cancel()
	next := make(chan func(context.Context), 1)
	for task(ctx); p.addIdle(next); task(ctx) {
		select {
		case <-ctx.Done():
			return
		case task = <-next:
		}
	}
}

// addIdle reports whether the goroutine should wait for a task on next.
func (p *goroutinePool) addIdle(next chan func(context.Context)) (isAdded bool) {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	if isAdded = len(p.idle) < maxIdleGoroutines; isAdded {
		p.idle = append(p.idle, next)
	}
	return isAdded
}
