package sequencer

import (
	"cmp"
	"slices"
	"strings"
	"time"

	"github.com/dalmoor-freight/qgraph/internal/base/fifo"
)

const (
	// maxWaitingTransactions is the share of the server's memory that one queue may use.
	maxWaitingTransactions = 2000
	// maxQueueKeys bounds the keys that lead new transactions to one queue. One with another key joins after its first run.
	maxQueueKeys = 64
)

// queue has the transactions that use one contended object, or several that some transaction has used together.
// It exists while it has a transaction, a batch or a lock.
type queue struct {
	keys             []string
	transactionCount int
	// successor is set once this queue has become a part of that one.
	successor *queue
	// isContended is false if the last run has not followed another. New transactions then run in parallel.
	isContended bool

	waiting []*Transaction // in the order of arrival
	// turn runs, or waits while the queue pauses for it. It is nil if the next transaction may run.
	turn          *Transaction
	turnStartedAt time.Duration

	batches []*Batch // unfinished
	open    *Batch   // the element of batches that takes further members, or nil
	copies  copySet
	lock    *Lock // nil while the queue is optimistic
}

func compareArrivals(a, b *Transaction) int { return cmp.Compare(a.number, b.number) }

// admits reports whether t may wait in q. It uses the measured delay of the oldest waiter, and predicts nothing.
func (q *queue) admits(t *Transaction, now time.Duration) bool {
	return len(q.waiting) == 0 || len(q.waiting) < maxWaitingTransactions && now-q.waiting[0].enqueuedAt <= t.MaxQueueDelay
}

func (s *Sequencer) expireWaiters(q *queue) {
	q.waiting = slices.DeleteFunc(q.waiting, func(t *Transaction) bool {
		isExpired := t.isExpired(s.now)
		if isExpired {
			s.finish(t, Overloaded)
		}
		return isExpired
	})
}

// mayMerge reports whether the run that t has just ended may join a batch. It would otherwise make the run that has the
// turn stale, or be refused because of the queue's own lock.
func (q *queue) mayMerge(t *Transaction) bool {
	if q.lock != nil {
		return q.turn == t && q.lock.state == lockGranted
	}
	return (q.turn == t || q.turn == nil) && !q.open.isFull()
}

// openQueue returns the queue of key, and creates it if there is none.
func (s *Sequencer) openQueue(key string) *queue {
	q := s.queuesByKey[key]
	if q == nil {
		q = &queue{isContended: true}
		s.queues = append(s.queues, q)
		s.addQueueKey(q, key)
	}
	return q
}

func (s *Sequencer) addQueueKey(q *queue, key string) {
	if s.queuesByKey == nil {
		s.queuesByKey = map[string]*queue{}
	}
	if len(q.keys) < maxQueueKeys && s.queuesByKey[key] == nil {
		key = strings.Clone(key)
		s.queuesByKey[key], q.keys = q, append(q.keys, key)
	}
}

// chooseQueue returns the queue in which t follows the batches that its run overlaps, and makes t a part of it.
func (s *Sequencer) chooseQueue(t *Transaction, found *overlap) *queue {
	q := t.getQueue()
	for _, b := range found.batches {
		q = cmp.Or(q, b.queue)
	}
	if q == nil {
		q = s.openQueue(found.key)
	}
	for _, b := range found.batches {
		switch other := b.queue; {
		case other == nil:
			b.queue, q.batches = q, append(q.batches, b)
		case other != q && other.lock == nil && q.lock == nil:
			s.mergeQueues(q, other)
		}
	}
	s.joinQueue(t, q)
	return q
}

// joinQueue makes t a part of q, unless it has a queue. That one then takes the copies that t has fetched.
func (s *Sequencer) joinQueue(t *Transaction, q *queue) {
	if t.queue == nil {
		t.queue = q
		q.transactionCount++
		s.addQueueKey(q, t.Key)
	}
	s.addCopies(t.getQueue(), t.copies)
	t.copies = nil
}

// leaveQueue returns the queue that t has left, or nil.
func (s *Sequencer) leaveQueue(t *Transaction) *queue {
	q := t.getQueue()
	t.state, t.queue, t.lock = stateFinished, nil, nil
	if q != nil {
		q.transactionCount--
		if q.turn == t {
			q.turn = nil
		}
	}
	return q
}

// mergeQueues makes other a part of q. Two queues that overlap would make each other's runs stale, and their batches
// would form one chain of small ones. Neither has a lock.
func (s *Sequencer) mergeQueues(q, other *queue) {
	s.closeBatch(other)
	for _, b := range other.batches {
		b.queue = q
	}
	q.batches = append(q.batches, other.batches...)
	q.waiting = slices.SortedFunc(slices.Values(append(q.waiting, other.waiting...)), compareArrivals)
	q.transactionCount += other.transactionCount
	keys := other.keys
	s.removeQueue(other)
	for _, key := range keys {
		s.addQueueKey(q, key)
	}
	*other = queue{successor: q}
}

func (s *Sequencer) removeQueue(q *queue) {
	s.dropCopies(q)
	for _, key := range q.keys {
		delete(s.queuesByKey, key)
	}
	q.keys = nil
	s.queues = slices.DeleteFunc(s.queues, func(other *queue) bool { return other == q })
}

// advanceQueue follows each change of q, which may be nil. It starts whatever no longer has to wait.
func (s *Sequencer) advanceQueue(q *queue) {
	if q == nil || q.successor != nil {
		return
	}
	if q.lock != nil {
		s.advanceLock(q)
	}
	if q.lock == nil && q.open != nil && len(q.open.predecessors) == 0 && !s.expectsMembers(q) {
		s.closeBatch(q)
	}
	for q.turn == nil && !q.open.isFull() {
		index := q.findNextWaiter()
		if index < 0 {
			break
		}
		t := q.waiting[index]
		q.waiting = fifo.RemoveAt(q.waiting, index)
		if t.isExpired(s.now) {
			s.finish(t, Overloaded)
			continue
		}
		q.turn, q.turnStartedAt = t, s.now
		s.startRun(t)
	}
	if q.lock == nil && q.open != nil && len(q.open.predecessors) == 0 && q.turn == nil { // the waiters have expired
		s.closeBatch(q)
	}
	if q.transactionCount == 0 && len(q.batches) == 0 && q.lock == nil {
		s.removeQueue(q)
	}
}

// expectsMembers reports whether the open batch of q should wait for runs that are ready, as after a refusal. Each attempt
// would otherwise carry only the first of them, and find only its failure.
func (s *Sequencer) expectsMembers(q *queue) bool {
	isReady := q.turn == nil && len(q.waiting) > 0 || q.turn != nil && q.turn.state == stateRunning
	return isReady && !q.open.isFull() && s.now-q.open.openedAt < s.commitTime/2
}

// findNextWaiter returns the index of the waiter that may take the turn, or -1.
func (q *queue) findNextWaiter() int {
	switch {
	case len(q.waiting) == 0 || q.lock != nil && q.lock.state != lockGranted:
		return -1
	case q.lock != nil && len(q.lock.members) > 0:
		return slices.IndexFunc(q.waiting, func(t *Transaction) bool { return t.lock == q.lock })
	}
	return 0
}
