package session

import (
	"sync"
	"testing"
)

func TestYieldQueueRunsEachFunctionOnce(t *testing.T) {
	var queue yieldQueue
	var remaining sync.WaitGroup // panics if a function runs twice, and never returns if one is lost
	for adder := range 8 {
		remaining.Go(func() {
			for range 1000 + adder {
				remaining.Add(1)
				queue.add(remaining.Done)
			}
		})
	}
	remaining.Wait()
	if count := queue.take(make([]func(), 1)); count != 0 {
		t.Errorf("the queue still has %d functions", count)
	}
}
