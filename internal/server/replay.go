package server

import (
	"cmp"
	"sync"
	"sync/atomic"
)

// replayer runs the node's reads and writes of the store during a replay, many at a time. No event loop runs yet.
type replayer struct {
	queued []asyncWork
}

// asyncWork is the arguments of node.Environment.RunAsync.
type asyncWork struct {
	work func() error
	done func()
	err  error // of work
}

// runAsyncWork is a node.AsyncWorkRunner. Each completion may start more work.
func (r *replayer) runAsyncWork(afterCompletion func()) (err error) {
	for len(r.queued) > 0 && err == nil {
		started := r.queued
		r.queued = nil
		finished := make(chan *asyncWork, workerCount) // bounds the loaded values that the cache does not count yet
		var workers sync.WaitGroup
		var nextIndex atomic.Int64
		for range min(workerCount, len(started)) { // a goroutine per read would spend a third of its time growing its stack
			workers.Go(func() {
				for index := nextIndex.Add(1) - 1; index < int64(len(started)); index = nextIndex.Add(1) - 1 {
					started[index].err = started[index].work()
					finished <- &started[index]
				}
			})
		}
		for range started {
			next := <-finished
			if err = cmp.Or(err, next.err); err == nil {
				next.done()
				afterCompletion()
			}
			*next = asyncWork{}
		}
		workers.Wait()
	}
	return err
}
