package server

import (
	"sync"
	"sync/atomic"
)

// queue hands items from any number of goroutines to one consumer, which takes many at a time. Each
// item has a weight, and the queue is full while the weights add up to its limit.
type queue[T any] struct {
	limit int
	wake  func() // called when the queue stops being empty

	mutex    sync.Mutex
	hasSpace sync.Cond
	items    []T
	weight   atomic.Int64 // this and hasItems are also read without mutex
	hasItems atomic.Bool
	isClosed bool
}

func newQueue[T any](limit int, wake func()) *queue[T] {
	q := &queue[T]{limit: limit, wake: wake}
	q.hasSpace.L = &q.mutex
	return q
}

// push adds an item whose number something else bounds, even if the queue is full.
func (q *queue[T]) push(item T) { q.pushWeighted(item, 0) }

// pushWeighted is push for a producer that watches getWeight.
func (q *queue[T]) pushWeighted(item T, weight int) {
	q.mutex.Lock()
	q.appendAndUnlock(item, weight)
}

func (q *queue[T]) getWeight() int { return int(q.weight.Load()) }

func (q *queue[T]) isEmpty() bool { return !q.hasItems.Load() }

// pushUnlessFull reports whether it added item.
func (q *queue[T]) pushUnlessFull(item T, weight int) bool {
	q.mutex.Lock()
	if q.getWeight() >= q.limit {
		q.mutex.Unlock()
		return false
	}
	q.appendAndUnlock(item, weight)
	return true
}

// pushBlocking waits while the queue is full and open.
func (q *queue[T]) pushBlocking(item T, weight int) {
	q.mutex.Lock()
	for q.getWeight() >= q.limit && !q.isClosed {
		q.hasSpace.Wait()
	}
	q.appendAndUnlock(item, weight)
}

func (q *queue[T]) appendAndUnlock(item T, weight int) {
	wasEmpty := len(q.items) == 0
	if !q.isClosed {
		q.items = append(q.items, item)
		q.weight.Add(int64(weight))
		q.hasItems.Store(true)
	}
	q.mutex.Unlock()
	if wasEmpty {
		q.wake()
	}
}

// take removes and returns all items. It keeps buffer, the result of an earlier call, for the next ones.
func (q *queue[T]) take(buffer []T) []T {
	if clear(buffer); q.isEmpty() {
		return buffer[:0]
	}
	q.mutex.Lock()
	defer q.mutex.Unlock()
	if q.getWeight() >= q.limit {
		q.hasSpace.Broadcast()
	}
	buffer, q.items = q.items, buffer[:0]
	q.weight.Store(0)
	q.hasItems.Store(false)
	return buffer
}

// close discards all present and future items.
func (q *queue[T]) close() {
	q.mutex.Lock()
	defer q.mutex.Unlock()
	q.isClosed, q.items = true, nil
	q.weight.Store(0)
	q.hasItems.Store(false)
	q.hasSpace.Broadcast()
}

// signal makes a channel of capacity 1 readable.
func signal(channel chan struct{}) {
	select {
	case channel <- struct{}{}:
	default:
	}
}
