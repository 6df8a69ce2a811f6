package session

import (
	"runtime"
	"slices"
	"sync"
)

// functionsPerGoroutine is the length of a yieldQueue for which one more goroutine starts.
const functionsPerGoroutine = 16

// yieldQueue runs functions after the goroutines that were runnable when they were added. It runs them
// back to back: a write to a socket then finds the kernel's code and data in the processor's caches, and needs no goroutine of
// its own. The zero value is empty, and an empty queue has no goroutine.
type yieldQueue struct {
	mutex     sync.Mutex
	functions []func()
}

// add queues function, which must not block.
func (q *yieldQueue) add(function func()) {
	q.mutex.Lock()
	defer q.mutex.Unlock()
	if len(q.functions)%functionsPerGoroutine == 0 {
		go q.drain()
	}
	q.functions = append(q.functions, function)
}

func (q *yieldQueue) drain() {
	runtime.Gosched()
	var taken [functionsPerGoroutine]func()
	for _, function := range taken[:q.take(taken[:])] {
		function()
	}
}

// take moves the oldest functions to destination, and returns their number.
func (q *yieldQueue) take(destination []func()) int {
	q.mutex.Lock()
	defer q.mutex.Unlock()
	count := copy(destination, q.functions)
	q.functions = slices.Delete(q.functions, 0, count)
	return count
}
