package server

import (
	"context"
	"runtime"
	"sync/atomic"
	"time"
)

const (
	maxLaneThreadCount = 8
	// A thread without a task polls for this long before it sleeps, because waking it takes about as long.
	laneSpinDuration = 50 * time.Microsecond
)

// lanePool runs the tasks of a flush on the event loop and on further goroutines. Each takes the next
// task that is left, so a goroutine that is slow to wake delays nothing.
type lanePool struct {
	current atomic.Pointer[taskGroup]
	wakeups []chan struct{} // one per goroutine
	done    chan struct{}
}

type taskGroup struct {
	task                          func(index int)
	taskCount                     int32
	startedCount, unfinishedCount atomic.Int32
}

func newLanePool() *lanePool {
	p := &lanePool{done: make(chan struct{}, 1)}
	for range min(runtime.GOMAXPROCS(0), maxLaneThreadCount) - 1 {
		p.wakeups = append(p.wakeups, make(chan struct{}, 1))
	}
	return p
}

// countLanes returns more lanes than goroutines, which evens out their work.
func (p *lanePool) countLanes() int { return 2 * len(p.wakeups) }

// run implements node.Environment.RunParallel.
func (p *lanePool) run(taskCount int, task func(index int)) {
	group := &taskGroup{task: task, taskCount: int32(taskCount)}
	group.unfinishedCount.Store(group.taskCount)
	group.startedCount.Store(1)
	p.current.Store(group)
	for _, wakeup := range p.wakeups {
		signal(wakeup)
	}
	task(0)
	group.unfinishedCount.Add(-1)
	group.runTasks()
	isFinished := func() bool { return group.unfinishedCount.Load() == 0 }
	for !spinUntil(isFinished) {
		<-p.done
	}
}

func (g *taskGroup) runTasks() (hasFinishedLast bool) {
	for index := g.startedCount.Add(1) - 1; index < g.taskCount; index = g.startedCount.Add(1) - 1 {
		g.task(int(index))
		hasFinishedLast = g.unfinishedCount.Add(-1) == 0
	}
	return hasFinishedLast
}

func (p *lanePool) serve(ctx context.Context, wakeup chan struct{}) {
	var last *taskGroup
	for {
		select {
		case <-wakeup:
		case <-ctx.Done():
			return
		}
		if p.current.Load() == last {
			continue
		}
		for hasGroup := true; hasGroup; hasGroup = spinUntil(func() bool { return p.current.Load() != last }) {
			if last = p.current.Load(); last.runTasks() {
				signal(p.done)
			}
		}
	}
}

func spinUntil(isMet func() bool) bool {
	for start := time.Now(); !isMet(); {
		if time.Since(start) > laneSpinDuration {
			return false
		}
	}
	return true
}

// RunParallel implements node.Environment.
func (i *instance) RunParallel(taskCount int, task func(index int)) { i.lanes.run(taskCount, task) }
