package server

import "sync"

// queue hands items from any number of goroutines to one consumer, which takes many at a time. Each
// item has a weight, and the queue is full while the weights add up to its limit.
type queue[T any] struct {
	limit int
	wake  func() // called when the queue stops being empty

	mutex    sync.Mutex
	hasSpace sync.Cond
	items    []weighted[T]
	weight   int
	isClosed bool
}

type weighted[T any] struct {
	item   T
	weight int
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
		q.items, q.weight = append(q.items, weighted[T]{item, weight}), q.weight+weight
	}
	q.mutex.Unlock()
	if wasEmpty {
		q.wake()
	}
}

// take clears buffer and fills it with the oldest items, until their weights reach maxWeight.
func (q *queue[T]) take(buffer []T, maxWeight int) []T {
	clear(buffer)
	buffer = buffer[:0]
	q.mutex.Lock()
	defer q.mutex.Unlock()
	takenWeight := 0
	for _, next := range q.items {
		if takenWeight >= maxWeight {
			q.wake()
			break
		}
		buffer, takenWeight = append(buffer, next.item), takenWeight+next.weight
	}
	if q.weight >= q.limit {
		q.hasSpace.Broadcast()
	}
	q.weight -= takenWeight
	clear(q.items[:len(buffer)])
	if len(buffer) == len(q.items) {
		q.items = q.items[:0]
	} else {
		q.items = q.items[len(buffer):]
	}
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
