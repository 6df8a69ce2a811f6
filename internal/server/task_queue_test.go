package server

import (
	"context"
	"runtime"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/dalmoor-freight/qgraph/internal/net/transport"
)

func newTestQueue(t *testing.T) *taskQueue {
	i := &instance{ctx: t.Context(), startTime: time.Now()}
	t.Cleanup(i.tasks.Wait)
	return newTaskQueue(i)
}

func TestBlockedTasksDelayNoLaterTask(t *testing.T) {
	const blockedCount = 100
	tasks, release := newTestQueue(t), make(chan struct{})
	var finished sync.WaitGroup
	finished.Add(blockedCount)
	for range blockedCount {
		tasks.startTask(func(context.Context) { <-release; finished.Done() })
	}
	tasks.startTask(func(context.Context) { close(release) })
	finished.Wait()
}

func TestOneWakeUpRunsManyTasks(t *testing.T) {
	defer runtime.GOMAXPROCS(runtime.GOMAXPROCS(1))
	const taskCount, maxWakeUpCount = 1000, 50 // a preemption adds one
	tasks := newTestQueue(t)
	var finished sync.WaitGroup
	finished.Add(taskCount)
	for range taskCount {
		tasks.startTask(func(context.Context) { finished.Done() })
	}
	finished.Wait()
	if count := tasks.goroutines.instance.handoffs.requestedCount.Load(); count > maxWakeUpCount {
		t.Fatalf("%d tasks took %d wake-ups, expected at most %d", taskCount, count, maxWakeUpCount)
	}
}

// startTestHelpers returns a delegating queue, and a pool with one helper that runs its tasks.
func startTestHelpers(t *testing.T) (*taskQueue, *helperPool) {
	poller, err := transport.NewPoller()
	if err != nil {
		t.Fatal(err)
	}
	t.Cleanup(poller.Close)
	tasks := newTestQueue(t)
	i := tasks.goroutines.instance
	helpers := newHelperPool(poller, &i.handoffs, func() bool { return false }, tasks, reservedThreadCount+2)
	i.tasks.Go(func() { helpers.serve(i.ctx, pollingHelperIndex+1) })
	tasks.setDelegated(true)
	return tasks, helpers
}

// Nothing calls setDelegated again, so a lost wake-up of the helper would block the test.
func TestHelperRunsDelegatedTasksWithoutWakeUps(t *testing.T) {
	tasks, _ := startTestHelpers(t)
	finished := make(chan struct{}, 1)
	for round := range 200 {
		for start := time.Now(); time.Since(start) < helperSpinTimeout*time.Duration(90+round%40)/100; {
		}
		tasks.startTask(func(context.Context) { finished <- struct{}{} })
		<-finished
	}
	if count := tasks.goroutines.instance.handoffs.requestedCount.Load(); count != 0 {
		t.Fatalf("the tasks woke %d goroutines, expected 0", count)
	}
}

func TestHelperIsReplacedWhileItsTaskBlocksOrComputes(t *testing.T) {
	tasks, helpers := startTestHelpers(t)
	const blockedCount = 20
	release := make(chan struct{})
	var isReleased atomic.Bool
	var finished sync.WaitGroup
	finished.Add(blockedCount + 1)
	for range blockedCount {
		tasks.startTask(func(ctx context.Context) {
			defer finished.Done()
			select {
			case <-release:
			case <-ctx.Done():
			}
		})
	}
	tasks.startTask(func(ctx context.Context) {
		defer finished.Done()
		for ctx.Err() == nil && !isReleased.Load() {
		}
	})
	lastStarted := make(chan struct{})
	tasks.startTask(func(context.Context) { close(lastStarted) })
	<-lastStarted

	var started sync.WaitGroup // each task of the executors waits for the other, so the helper must take one
	started.Add(2)
	helpers.start(2, func(int) {
		started.Done()
		started.Wait()
	})
	helpers.wait()
	close(release)
	isReleased.Store(true)
	finished.Wait()

	var runningCount atomic.Int32
	for range blockedCount {
		finished.Add(1)
		tasks.startTask(func(context.Context) {
			defer finished.Done()
			if count := runningCount.Add(1); count != 1 {
				t.Errorf("%d goroutines act as the helper, expected 1", count)
			}
			time.Sleep(time.Millisecond)
			runningCount.Add(-1)
		})
	}
	finished.Wait()
}

func TestDelegatedTaskStartsWithoutAHelper(t *testing.T) {
	for name, staysDelegated := range map[string]bool{"after the timeout": true, "when the helpers stop": false} {
		t.Run(name, func(t *testing.T) {
			tasks, finished := newTestQueue(t), make(chan struct{})
			tasks.wakeHelpers = func() {}
			tasks.setDelegated(true)
			tasks.startTask(func(context.Context) { close(finished) })
			if staysDelegated {
				time.Sleep(2 * delegationTimeout)
			}
			tasks.setDelegated(staysDelegated)
			<-finished
		})
	}
}
