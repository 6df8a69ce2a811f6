package server

import (
	"context"
	"sync"
	"testing"
	"time"

	"github.com/dalmoor-freight/qgraph/internal/net/transport"
)

func TestHelperPoolRunsEachTaskOnceBeforeWaitReturns(t *testing.T) {
	ctx, cancel := context.WithCancel(t.Context())
	var goroutines sync.WaitGroup
	defer goroutines.Wait()
	defer cancel()
	poller, err := transport.NewPoller()
	if err != nil {
		t.Fatal(err)
	}
	defer poller.Close()
	pool := newHelperPool(poller, new(handoffMonitor), func() bool { return false }, newTaskQueue(nil), 5)
	for index := range pool.helpers {
		goroutines.Go(func() { pool.serve(ctx, index) })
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
		})
		pool.wait()
		for index, count := range runCounts {
			if count != 1 {
				t.Fatalf("task %d of round %d ran %d times, expected once", index, round, count)
			}
		}
	}
}

// Each task waits for the other, so the round ends only if the helper wakes, also while it is about to park.
func TestHelperPoolLosesNoWakeup(t *testing.T) {
	ctx, cancel := context.WithCancel(t.Context())
	var goroutines sync.WaitGroup
	defer goroutines.Wait()
	defer cancel()
	poller, err := transport.NewPoller()
	if err != nil {
		t.Fatal(err)
	}
	defer poller.Close()
	pool := newHelperPool(poller, new(handoffMonitor), func() bool { return false }, newTaskQueue(nil), reservedThreadCount+1)
	goroutines.Go(func() { pool.serve(ctx, 0) })
	for round := range 500 {
		for start := time.Now(); time.Since(start) < helperSpinTimeout*time.Duration(75+round%55)/100; {
		}
		var started sync.WaitGroup
		started.Add(2)
		pool.start(2, func(int) {
			started.Done()
			started.Wait()
		})
		pool.wait()
	}
}
