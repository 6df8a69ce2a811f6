package server

import (
	"context"
	"runtime"
	"slices"
	"sync/atomic"
	"time"
)

const (
	// These include the event loop's thread. A single further one gains less than it costs.
	minExecutorThreadCount, maxExecutorThreadCount = 3, 8
	executorsPerGoroutine                          = 2 // more than one evens out the work
)

// executorPool runs the executors' tasks on goroutines beside the event loop. Each takes the next task that is
// left, so one that is slow to wake delays nothing.
type executorPool struct {
	current  atomic.Pointer[taskGroup]
	wakeups  []chan struct{} // one per goroutine
	busyTime atomic.Int64    // of the goroutines
	// Each taskGroup is one handoff. A yield for a second goroutine would only take the event loop's processor.
	handoffs *handoffMonitor
}

type taskGroup struct {
	task            func(index int)
	taskCount       int
	started         atomic.Uint32 // a bit per task
	unfinishedCount atomic.Int32
	isClaimed       atomic.Bool // a goroutine or the event loop has begun to run tasks
	done            chan struct{}
	reportDone      func()
}

func newExecutorPool(handoffs *handoffMonitor) *executorPool {
	p := &executorPool{handoffs: handoffs}
	if runtime.GOMAXPROCS(0) < minExecutorThreadCount {
		return p
	}
	for range min(runtime.GOMAXPROCS(0), maxExecutorThreadCount) - 1 {
		p.wakeups = append(p.wakeups, make(chan struct{}, 1))
	}
	return p
}

func (p *executorPool) countExecutors() int { return executorsPerGoroutine * len(p.wakeups) }

// start calls reportDone after the last task.
func (p *executorPool) start(taskCount int, task func(index int), reportDone func()) {
	group := &taskGroup{task: task, taskCount: taskCount, done: make(chan struct{}), reportDone: reportDone}
	group.unfinishedCount.Store(int32(taskCount))
	p.handoffs.recordRequest()
	p.current.Store(group)
	for _, wakeup := range p.wakeups {
		if len(wakeup) == 0 { // the only sender is here
			wakeup <- struct{}{}
		}
	}
}

func (p *executorPool) takeBusyTime() time.Duration { return time.Duration(p.busyTime.Swap(0)) }

func (p *executorPool) isDone() bool { return p.current.Load().unfinishedCount.Load() == 0 }

// wait runs the tasks that are left, so it needs no goroutine of the pool.
func (p *executorPool) wait() {
	group := p.current.Load()
	p.runTasks(group, 0)
	<-group.done
}

// runTasks begins at first, so that an executor tends to stay on one goroutine.
func (p *executorPool) runTasks(g *taskGroup, first int) {
	if !g.isClaimed.Swap(true) {
		p.handoffs.recordStart()
	}
	for offset := range g.taskCount {
		index := (first + offset) % g.taskCount
		if bit := uint32(1) << index; g.started.Or(bit)&bit != 0 {
			continue
		}
		if g.task(index); g.unfinishedCount.Add(-1) == 0 {
			close(g.done)
			g.reportDone()
		}
	}
}

func (p *executorPool) serve(ctx context.Context, wakeup chan struct{}) {
	first := executorsPerGoroutine * slices.Index(p.wakeups, wakeup)
	for {
		select {
		case <-wakeup:
			start := time.Now()
			p.runTasks(p.current.Load(), first)
			p.busyTime.Add(int64(time.Since(start)))
		case <-ctx.Done():
			return
		}
	}
}

// ShouldRunInParallel implements node.Environment.
func (i *instance) ShouldRunInParallel() bool { return i.parallelism.isParallel }

// StartParallelWork implements node.Environment.
func (i *instance) StartParallelWork(taskCount int, task func(index int)) {
	i.executors.start(taskCount, task, i.poller.Wake)
}

// IsParallelWorkDone implements node.Environment.
func (i *instance) IsParallelWorkDone() bool { return i.executors.isDone() }

// WaitForParallelWork implements node.Environment.
func (i *instance) WaitForParallelWork() { i.executors.wait() }
