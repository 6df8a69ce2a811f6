package server

import "sync"

// queue hands items from any number of goroutines to one consumer, which takes many at a time. Each
// item has a weight, and the queue is full while the weights add up to its limit.
type queue[T any] struct {
	limit int
	wake  func() // called when the queue stops being empty

	mutex    sync.Mutex
	hasSpace sync.Cond
	items    []T
	weight   int
	isClosed bool
}

func newQueue[T any](limit int, wake func()) *queue[T] {
	q := &queue[T]{limit: limit, wake: wake}
	q.hasSpace.L = &q.mutex
	return q
}

// push adds an item whose number something else bounds, even if the queue is full.
func (q *queue[T]) push(item T) {
	q.mutex.Lock()
	q.appendAndUnlock(item, 0)
}

// pushUnlessFull reports whether it added item.
func (q *queue[T]) pushUnlessFull(item T, weight int) bool {
	q.mutex.Lock()
	if q.weight >= q.limit {
		q.mutex.Unlock()
		return false
	}
	q.appendAndUnlock(item, weight)
	return true
}

// pushBlocking waits while the queue is full and open.
func (q *queue[T]) pushBlocking(item T, weight int) {
	q.mutex.Lock()
	for q.weight >= q.limit && !q.isClosed {
		q.hasSpace.Wait()
	}
	q.appendAndUnlock(item, weight)
}

func (q *queue[T]) appendAndUnlock(item T, weight int) {
	wasEmpty := len(q.items) == 0
	if !q.isClosed {
		q.items, q.weight = append(q.items, item), q.weight+weight
	}
	q.mutex.Unlock()
	if wasEmpty {
		q.wake()
	}
}

// take removes and returns all items. It keeps buffer, the result of an earlier call, for the next ones.
func (q *queue[T]) take(buffer []T) []T {
	clear(buffer)
	q.mutex.Lock()
	defer q.mutex.Unlock()
	if q.weight >= q.limit {
		q.hasSpace.Broadcast()
	}
	buffer, q.items, q.weight = q.items, buffer[:0], 0
	return buffer
}

// close discards all present and future items.
func (q *queue[T]) close() {
	q.mutex.Lock()
	defer q.mutex.Unlock()
	q.isClosed, q.items, q.weight = true, nil, 0
	q.hasSpace.Broadcast()
}

// signal makes a channel of capacity 1 readable.
func signal(channel chan struct{}) {
	select {
	case channel <- struct{}{}:
	default:
	}
}
