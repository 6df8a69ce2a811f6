package server

import (
	"context"
	"sync"
	"sync/atomic"
	"testing"
	"time"
)

func TestExecutorPoolRunsEachTaskOnceBeforeWaitReturns(t *testing.T) {
	ctx, cancel := context.WithCancel(t.Context())
	var goroutines sync.WaitGroup
	defer goroutines.Wait()
	defer cancel()
	pool := newExecutorPool(new(handoffMonitor))
	var reportCount atomic.Int32
	for _, wakeup := range pool.wakeups {
		goroutines.Go(func() { pool.serve(ctx, wakeup) })
	}
	for round := range 2000 {
		if round == 1900 {
			cancel() // the caller then runs all tasks itself
		}
		runCounts := make([]int, 1+round%9)
		pool.start(len(runCounts), func(index int) {
			if (round+index)%97 == 0 {
				time.Sleep(200 * time.Microsecond)
			}
			runCounts[index]++
		}, func() { reportCount.Add(1) })
		pool.wait()
		for index, count := range runCounts {
			if count != 1 {
				t.Fatalf("task %d of round %d ran %d times, expected once", index, round, count)
			}
		}
	}
	if goroutines.Wait(); reportCount.Load() != 2000 {
		t.Errorf("%d rounds were reported, expected 2000", reportCount.Load())
	}
}
