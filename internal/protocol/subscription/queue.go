package subscription

import "github.com/dalmoor-freight/qgraph/internal/base/prefetch"

type subscription struct {
	hash, version uint64
	subscriber    uint32
}

// Queue performs the operations of a Table in order, but later, once their slots have been prefetched.
// Every slot is a cache miss, and this overlaps them.
type Queue struct {
	table      *Table
	operations []subscription // an invalidation has no subscriber
}

// NewQueue returns a queue for NewTable(capacity, notify). notify must not use the queue.
func NewQueue(capacity int, notify func(subscriber uint32, hash, version uint64)) *Queue {
	return &Queue{table: NewTable(capacity, notify)}
}

// Subscribe queues Table.Subscribe.
func (q *Queue) Subscribe(subscriber uint32, hash, version uint64) {
	if subscriber != 0 {
		q.push(subscription{hash, version, subscriber})
	}
}

// Invalidate queues Table.Invalidate.
func (q *Queue) Invalidate(hash, version uint64) { q.push(subscription{hash: hash, version: version}) }

func (q *Queue) push(operation subscription) {
	if len(q.operations) == prefetch.Window {
		q.Flush()
	}
	q.table.Prefetch(operation.hash)
	q.operations = append(q.operations, operation)
}

// Flush performs the queued operations.
func (q *Queue) Flush() {
	for _, operation := range q.operations {
		if operation.subscriber == 0 {
			q.table.Invalidate(operation.hash, operation.version)
		} else {
			q.table.Subscribe(operation.subscriber, operation.hash, operation.version)
		}
	}
	q.operations = q.operations[:0]
}

// RequestSweep is that of the Table.
func (q *Queue) RequestSweep() { q.table.RequestSweep() }

// Sweep follows the queued operations with Table.Sweep.
func (q *Queue) Sweep(isClosed func(subscriber uint32) bool) {
	q.Flush()
	q.table.Sweep(isClosed)
}
