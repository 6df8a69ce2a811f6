package server

import (
	"context"
	"runtime"
	"sync/atomic"
	"time"

	"golang.org/x/sys/cpu"

	"github.com/dalmoor-freight/qgraph/internal/net/transport"
)

// journal/helper-threads.md has the measurements behind these constants.
const (
	// The event loop and the background work have one thread each, and helpers the others. More would gain little, because
	// most of an iteration is then left to the loop.
	reservedThreadCount, maxHelperCount = 2, 3
	// helperSpinTimeout covers the gaps between jobs. Waking a thread takes about as long as its job.
	helperSpinTimeout = 2 * time.Millisecond
	// helperYieldInterval bounds the time for which a spinning helper keeps a task of the event loop from its processor.
	helperYieldInterval = 400 * time.Microsecond
	// pollingHelperIndex is the helper that calls helperPool.poll.
	pollingHelperIndex = 0
	// The event loop polls for itself once that helper has not done so for pollingTimeout.
	pollingTimeout = 200 * time.Microsecond
	// minPreemptionTime is far more than one round of spinning takes.
	minPreemptionTime = 100 * time.Microsecond
)

// helperPool runs the executors' tasks and the socket writes on goroutines beside the event loop. Each takes the next one that is
// left, and so does the loop. A helper that is slow to wake therefore delays nothing. One also reads the sockets and starts the syncs,
// and the others run function calls.
type helperPool struct {
	poller       *transport.Poller
	handoffs     *handoffMonitor
	poll         func() (hasWorked bool)
	callTasks    *taskQueue
	helpers      []helper
	current      atomic.Pointer[taskGroup]
	origin       time.Time
	_            cpu.CacheLinePad
	pollingUntil atomic.Int64 // since origin
}

type helper struct {
	needsWakeup                              atomic.Bool
	wakeup                                   chan struct{}
	resume                                   func(context.Context) // after a call has kept its goroutine
	_                                        cpu.CacheLinePad      // the event loop reads needsWakeup for each job
	workingTime, spinningTime, preemptedTime atomic.Int64
	_                                        cpu.CacheLinePad
}

type taskGroup struct {
	task            func(index int)
	taskCount       int
	started         atomic.Uint32 // a bit per task
	unfinishedCount atomic.Int32
}

func newHelperPool(poller *transport.Poller, handoffs *handoffMonitor, poll func() bool, callTasks *taskQueue, threadCount int) *helperPool {
	p := &helperPool{poller: poller, handoffs: handoffs, poll: poll, callTasks: callTasks, origin: time.Now(), helpers: make([]helper, min(max(threadCount-reservedThreadCount, 0), maxHelperCount))}
	for index := range p.helpers {
		p.helpers[index].wakeup = make(chan struct{}, 1)
		p.helpers[index].resume = func(ctx context.Context) { p.serveFromJob(ctx, index) }
	}
	p.current.Store(new(taskGroup))
	poller.SetJobHandler(p.wakeHelpers)
	callTasks.wakeHelpers = p.wakeHelpers
	return p
}

// countExecutors gives one to the event loop and one to each helper.
func (p *helperPool) countExecutors() int { return 1 + len(p.helpers) }

// canRunCalls reports whether there is a helper that does not poll.
func (p *helperPool) canRunCalls() bool { return len(p.helpers) > 1 }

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

func (p *helperPool) takeTimes() (times helperTimes) {
	for index := range p.helpers {
		h := &p.helpers[index]
		times.working += time.Duration(h.workingTime.Swap(0))
		times.spinning += time.Duration(h.spinningTime.Swap(0))
		times.preempted += time.Duration(h.preemptedTime.Swap(0))
	}
	return times
}

// wait runs the tasks that are left, so it needs no helper.
func (p *helperPool) wait() {
	group := p.current.Load()
	for group.runTask(0) {
	}
	p.poller.RunJobsUntil(func() bool { return group.unfinishedCount.Load() == 0 })
}

// writeUntilHelperWakes runs on the event loop.
func (p *helperPool) writeUntilHelperWakes() {
	for !p.isPolling() && p.poller.RunJob() {
	}
}

// isPolling reports whether the polling helper is running. The kernel may have given its core to another thread.
func (p *helperPool) isPolling() bool { return int64(time.Since(p.origin)) < p.pollingUntil.Load() }

// renewPolling rarely writes pollingUntil, which the event loop reads while it waits.
func (p *helperPool) renewPolling() {
	if until := int64(time.Since(p.origin) + pollingTimeout); until-p.pollingUntil.Load() > int64(pollingTimeout/10) {
		p.pollingUntil.Store(until)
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

// runJob does one of each kind of job, and reports whether there was any. The event loop waits for a task, so that is first.
func (p *helperPool) runJob(helperIndex int) bool {
	hasWorked := p.current.Load().runTask(1 + helperIndex)
	if helperIndex == pollingHelperIndex {
		p.renewPolling()
		hasWorked = p.poll() || hasWorked
	}
	return p.poller.RunJob() || hasWorked
}

// serve returns when ctx ends, or once another goroutine has replaced this one.
func (p *helperPool) serve(ctx context.Context, helperIndex int) {
	if p.waitForJob(ctx, helperIndex) {
		p.serveFromJob(ctx, helperIndex)
	}
}

func (p *helperPool) serveFromJob(ctx context.Context, helperIndex int) {
	for !p.runJobsUntilIdle(ctx, helperIndex) && p.waitForJob(ctx, helperIndex) {
	}
}

// waitForJob returns false when ctx ends.
func (p *helperPool) waitForJob(ctx context.Context, helperIndex int) bool {
	h := &p.helpers[helperIndex]
	h.needsWakeup.Store(true)
	if !p.runJob(helperIndex) && !p.callTasks.hasDelegatedTask() { // that was added before the store
		select {
		case <-h.wakeup:
		case <-ctx.Done():
		}
	}
	h.needsWakeup.Store(false)
	return ctx.Err() == nil
}

// runJobsUntilIdle yields its processor only to a goroutine that waits for one. Each yield wakes another thread, which can
// take the core of an event loop.
func (p *helperPool) runJobsUntilIdle(ctx context.Context, helperIndex int) (isReplaced bool) {
	for workedAt := time.Now(); time.Since(workedAt) < helperSpinTimeout; {
		hasWorked, isReplaced := p.runJobsFor(ctx, helperYieldInterval, helperIndex)
		if isReplaced {
			return true
		} else if hasWorked {
			workedAt = time.Now()
		}
		if p.handoffs.isPending() {
			if helperIndex == pollingHelperIndex {
				p.pollingUntil.Store(0)
			}
			runtime.Gosched()
		}
	}
	return false
}

// runJobsFor reports whether there was a job. After interval it returns as soon as there is none.
func (p *helperPool) runJobsFor(ctx context.Context, interval time.Duration, helperIndex int) (hasWorked, isReplaced bool) {
	var times helperTimes
	h, origin := &p.helpers[helperIndex], time.Now()
	for now := time.Duration(0); now < interval || hasWorked && now < 10*interval; {
		start := now
		if hasWorked = p.runJob(helperIndex); !hasWorked && helperIndex != pollingHelperIndex {
			if hasWorked, isReplaced = p.callTasks.runDelegatedTask(ctx, h.resume); isReplaced {
				break
			}
		}
		if !hasWorked {
			transport.YieldCore()
		}
		now = time.Since(origin)
		switch {
		case hasWorked:
			times.working += now - start
		case now-start >= minPreemptionTime:
			times.preempted += now - start
		default:
			times.spinning += now - start
		}
	}
	h.workingTime.Add(int64(times.working))
	h.spinningTime.Add(int64(times.spinning))
	h.preemptedTime.Add(int64(times.preempted))
	return times.working > 0, isReplaced
}

// ShouldRunInParallel implements node.Environment.
func (i *instance) ShouldRunInParallel() bool { return i.parallelism.shouldUseHelpers() }

// StartParallelWork implements node.Environment.
func (i *instance) StartParallelWork(taskCount int, task func(index int)) {
	i.helpers.start(taskCount, task)
}

// WaitForParallelWork implements node.Environment.
func (i *instance) WaitForParallelWork() { i.helpers.wait() }
