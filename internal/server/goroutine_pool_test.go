package server

import (
	"context"
	"runtime"
	"sync"
	"testing"
)

func newTestPool(t *testing.T) *goroutinePool {
	i := &instance{ctx: t.Context()}
	t.Cleanup(i.tasks.Wait)
	return &goroutinePool{instance: i}
}

func TestBlockedTasksDelayNoLaterTask(t *testing.T) {
	const blockedCount = 100
	pool, release := newTestPool(t), make(chan struct{})
	var finished sync.WaitGroup
	finished.Add(blockedCount)
	for range blockedCount {
		pool.startTask(func(context.Context) { <-release; finished.Done() })
	}
	pool.startTask(func(context.Context) { close(release) })
	finished.Wait()
}

func TestOneWakeUpRunsManyTasks(t *testing.T) {
	defer runtime.GOMAXPROCS(runtime.GOMAXPROCS(1))
	const taskCount, maxWakeUpCount = 1000, 50 // a preemption adds one
	pool := newTestPool(t)
	var finished sync.WaitGroup
	finished.Add(taskCount)
	for range taskCount {
		pool.startTask(func(context.Context) { finished.Done() })
	}
	finished.Wait()
	if count := pool.instance.handoffs.requestedCount.Load(); count > maxWakeUpCount {
		t.Fatalf("%d tasks took %d wake-ups, expected at most %d", taskCount, count, maxWakeUpCount)
	}
}
