package server

import (
	"context"
	"runtime"
	"slices"
	"sync/atomic"
)

const (
	// These include the event loop's thread. A single further one gains less than it costs.
	minLaneThreadCount, maxLaneThreadCount = 3, 8
	lanesPerGoroutine                      = 2 // more than one evens out the work
)

// lanePool runs the lanes' tasks on goroutines beside the event loop. Each takes the next task that is
// left, so one that is slow to wake delays nothing.
type lanePool struct {
	current  atomic.Pointer[taskGroup]
	wakeups  []chan struct{} // one per goroutine
	cores    coreMonitor
	handoffs *handoffMonitor
}

type taskGroup struct {
	task            func(index int)
	taskCount       int
	started         atomic.Uint32 // a bit per task
	unfinishedCount atomic.Int32
	done            chan struct{}
	reportDone      func()
}

func newLanePool(handoffs *handoffMonitor) *lanePool {
	p := &lanePool{handoffs: handoffs}
	if runtime.GOMAXPROCS(0) < minLaneThreadCount {
		return p
	}
	for range min(runtime.GOMAXPROCS(0), maxLaneThreadCount) - 1 {
		p.wakeups = append(p.wakeups, make(chan struct{}, 1))
	}
	return p
}

func (p *lanePool) countLanes() int { return lanesPerGoroutine * len(p.wakeups) }

// start calls reportDone after the last task.
func (p *lanePool) start(taskCount int, task func(index int), reportDone func()) {
	group := &taskGroup{task: task, taskCount: taskCount, done: make(chan struct{}), reportDone: reportDone}
	group.unfinishedCount.Store(int32(taskCount))
	p.current.Store(group)
	for _, wakeup := range p.wakeups {
		if len(wakeup) == 0 { // the only sender is here
			p.handoffs.recordRequest()
			wakeup <- struct{}{}
		}
	}
}

func (p *lanePool) isDone() bool { return p.current.Load().unfinishedCount.Load() == 0 }

// wait runs the tasks that are left, so it needs no goroutine of the pool.
func (p *lanePool) wait() {
	group := p.current.Load()
	group.runTasks(0)
	<-group.done
}

// runTasks begins at first, so that a lane tends to stay on one goroutine.
func (g *taskGroup) runTasks(first int) {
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

func (p *lanePool) serve(ctx context.Context, wakeup chan struct{}) {
	first := lanesPerGoroutine * slices.Index(p.wakeups, wakeup)
	for {
		select {
		case <-wakeup:
			p.handoffs.recordStart()
			p.current.Load().runTasks(first)
		case <-ctx.Done():
			return
		}
	}
}

// HasIdleCores implements node.Environment. Pacing means that this thread waits for a core, whatever
// the mean usage of the cores.
func (i *instance) HasIdleCores() bool {
	return i.pacer.interval == 0 && i.lanes.cores.hasIdleCores(i.getMonotonicTime(), readCoreUsage)
}

// StartParallelWork implements node.Environment.
func (i *instance) StartParallelWork(taskCount int, task func(index int)) {
	i.lanes.start(taskCount, task, i.poller.Wake)
}

// IsParallelWorkDone implements node.Environment.
func (i *instance) IsParallelWorkDone() bool { return i.lanes.isDone() }

// WaitForParallelWork implements node.Environment.
func (i *instance) WaitForParallelWork() { i.lanes.wait() }
