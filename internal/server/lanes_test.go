package server

import (
	"context"
	"sync"
	"testing"
	"time"
)

func TestLanePoolRunsEachTaskOnceBeforeItReturns(t *testing.T) {
	ctx, cancel := context.WithCancel(t.Context())
	var goroutines sync.WaitGroup
	defer goroutines.Wait()
	defer cancel()
	pool := newLanePool()
	for _, wakeup := range pool.wakeups {
		goroutines.Go(func() { pool.serve(ctx, wakeup) })
	}
	for round := range 2000 {
		if round == 1900 {
			cancel() // the caller then runs all tasks itself
		}
		runCounts := make([]int, 1+round%9)
		pool.run(len(runCounts), func(index int) {
			if (round+index)%97 == 0 {
				time.Sleep(4 * laneSpinDuration)
			}
			runCounts[index]++
		})
		for index, count := range runCounts {
			if count != 1 {
				t.Fatalf("task %d of round %d ran %d times, expected once", index, round, count)
			}
		}
	}
}
