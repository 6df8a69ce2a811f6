package server

import (
	"context"
	"runtime"
	"sync/atomic"
	"time"

	"github.com/dalmoor-freight/qgraph/internal/net/transport"
)

// journal/helper-threads.md has the measurements behind these constants.
const (
	// The event loop and the background work have one thread each, and helpers the others.
	reservedThreadCount, maxHelperCount = 2, 6
	executorsPerThread                  = 2 // more than one evens out the work
	// helperSpinTimeout covers the gaps within an iteration. Waking a thread takes about as long as its task.
	helperSpinTimeout = 200 * time.Microsecond
	// joinSpinTimeout is when the event loop offers its processor to a helper that has been preempted in a task.
	joinSpinTimeout = 200 * time.Microsecond
)

// helperPool runs the executors' tasks and the socket writes on goroutines beside the event loop. Each takes the next one that is
// left, and so does the loop. A helper that is slow to wake therefore delays nothing.
type helperPool struct {
	poller     *transport.Poller
	helpers    []helper
	current    atomic.Pointer[taskGroup]
	awakeCount atomic.Int32
	busyTime   atomic.Int64 // of the helpers, without their spinning
}

type helper struct {
	needsWakeup atomic.Bool
	wakeup      chan struct{}
}

type taskGroup struct {
	task            func(index int)
	taskCount       int
	started         atomic.Uint32 // a bit per task
	unfinishedCount atomic.Int32
}

func newHelperPool(poller *transport.Poller, threadCount int) *helperPool {
	p := &helperPool{poller: poller, helpers: make([]helper, min(max(threadCount-reservedThreadCount, 0), maxHelperCount))}
	for index := range p.helpers {
		p.helpers[index].wakeup = make(chan struct{}, 1)
	}
	p.current.Store(new(taskGroup))
	poller.SetWriteHandler(p.wakeHelpers)
	return p
}

func (p *helperPool) countExecutors() int {
	if len(p.helpers) == 0 {
		return 1
	}
	return executorsPerThread * (1 + len(p.helpers))
}

func (p *helperPool) start(taskCount int, task func(index int)) {
	group := &taskGroup{task: task, taskCount: taskCount}
	group.unfinishedCount.Store(int32(taskCount))
	p.current.Store(group)
	p.wakeHelpers()
}

func (p *helperPool) wakeHelpers() {
	for index := range p.helpers {
		if h := &p.helpers[index]; h.needsWakeup.Load() && h.needsWakeup.Swap(false) {
			signal(h.wakeup)
		}
	}
}

func (p *helperPool) takeBusyTime() time.Duration { return time.Duration(p.busyTime.Swap(0)) }

// wait runs the tasks that are left, so it needs no helper.
func (p *helperPool) wait() {
	group := p.current.Load()
	for group.runTask(0) {
	}
	for start := time.Now(); group.unfinishedCount.Load() > 0; {
		if !p.poller.WriteQueued() && time.Since(start) > joinSpinTimeout {
			runtime.Gosched()
		}
	}
}

// writeUntilHelperWakes runs on the event loop.
func (p *helperPool) writeUntilHelperWakes() {
	for p.awakeCount.Load() == 0 && p.poller.WriteQueued() {
	}
}

// runTask reports whether a task was left. It searches from first, so that an executor tends to stay on one thread.
func (g *taskGroup) runTask(first int) bool {
	for offset := range g.taskCount {
		index := (first + offset) % g.taskCount
		if bit := uint32(1) << index; g.started.Load()&bit == 0 && g.started.Or(bit)&bit == 0 {
			g.task(index)
			g.unfinishedCount.Add(-1)
			return true
		}
	}
	return false
}

// runJob does a write, which is older than any task, or else a task. It reports whether there was one.
func (p *helperPool) runJob(helperIndex int) bool {
	return p.poller.WriteQueued() || p.current.Load().runTask(executorsPerThread*(1+helperIndex))
}

func (p *helperPool) serve(ctx context.Context, helperIndex int) {
	h := &p.helpers[helperIndex]
	for {
		h.needsWakeup.Store(true)
		if !p.runJob(helperIndex) { // that was added before the store
			select {
			case <-h.wakeup:
			case <-ctx.Done():
				return
			}
		}
		h.needsWakeup.Store(false)
		p.runJobsUntilIdle(helperIndex)
	}
}

func (p *helperPool) runJobsUntilIdle(helperIndex int) {
	p.awakeCount.Add(1)
	defer p.awakeCount.Add(-1)
	origin := time.Now()
	for now, workedAt := time.Duration(0), time.Duration(0); now-workedAt < helperSpinTimeout; {
		start, hasWorked := now, p.runJob(helperIndex)
		now = time.Since(origin)
		if hasWorked {
			workedAt = now
			p.busyTime.Add(int64(now - start))
		}
	}
}

// ShouldRunInParallel implements node.Environment.
func (i *instance) ShouldRunInParallel() bool { return i.parallelism.isParallel }

// StartParallelWork implements node.Environment.
func (i *instance) StartParallelWork(taskCount int, task func(index int)) {
	i.helpers.start(taskCount, task)
}

// WaitForParallelWork implements node.Environment.
func (i *instance) WaitForParallelWork() { i.helpers.wait() }
