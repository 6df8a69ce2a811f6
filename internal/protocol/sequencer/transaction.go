package sequencer

import (
	"slices"
	"time"

	"github.com/dalmoor-freight/qgraph/internal/base/rwset"
	"github.com/dalmoor-freight/qgraph/internal/base/wire"
)

const (
	// A transaction that has been deferred more often keeps the turn while it waits, because it could otherwise starve.
	deferralsBeforePause = 2
	// A transaction is Detached after maxRetries runs that were deferred, stale or refused in a conflict.
	maxRetries = 16
)

// state is the state of a Transaction.
type state uint8

const (
	// stateRunning: its function runs, with the turn of its queue or without.
	stateRunning state = iota
	// stateWaiting: it waits for the turn.
	stateWaiting
	// stateFetching: it waits for a read, and then runs again.
	stateFetching
	// stateBlocked: it waits for the end of a batch that it cannot join or follow, and then runs again.
	stateBlocked
	// stateMerged: it is a member of an unfinished batch.
	stateMerged
	// stateFinished is final.
	stateFinished
)

// Outcome tells how a transaction has left the Sequencer.
type Outcome uint8

const (
	// Committed: the last run has committed or, if it has no writes, its reads are validated (C2).
	Committed Outcome = iota
	// InDoubt: an attempt with its writes may commit. No other may carry them (C1).
	InDoubt
	// Overloaded: it has not committed, because its queue is too long.
	Overloaded
	// Detached: it has not committed, and must run as an ordinary transaction, which finds its error (M3).
	Detached
)

// Transaction is a function that may have to run several times. The caller sets the exported fields before Sequencer.Add.
type Transaction struct {
	// Key names the object that the transaction is most likely to share with others.
	Key string
	// Priority is the cluster time of its start.
	Priority uint64
	// MaxQueueDelay bounds the time from its first wait for the turn to the start of any run.
	MaxQueueDelay time.Duration
	// HasDefaultDelay makes MaxQueueDelay apply only if it arrives behind a full batch. Otherwise it waits until LatestStart,
	// so a stall or a few slow reruns refuse nothing that can still commit.
	HasDefaultDelay bool
	// LatestStart is the time after which no run starts.
	LatestStart time.Duration
	// ListsWrites is set if its attempt also carries the puts that it overwrites, for the change feed (H7).
	ListsWrites bool
	// Owner is for the Environment.
	Owner any

	// The caller sets these before each Sequencer.FinishRun.
	ResultBytes int
	RunTime     time.Duration

	// Accesses is the read and write sets of the last complete run.
	Accesses []rwset.Access

	state      state
	number     uint64        // in the order of arrival
	queue      *queue        // see getQueue
	lock       *Lock         // that lists its keys, until it has been merged
	blocker    *Batch        // whose change the last run could not read, or nil
	copies     []*wire.Item  // that it has fetched before it had a queue
	enqueuedAt time.Duration // 0 until its first wait

	deferralCount, retryCount int
	hasFailed                 bool // it may have caused a failure other than a conflict
}

// HasWrites reports whether the last complete run of t has changed an object.
func (t *Transaction) HasWrites() bool { return t.hasAccess((*rwset.Access).HasChange) }

// HasTurn reports whether other transactions wait for the run of t.
func (t *Transaction) HasTurn() bool { return t.queue != nil && t.getQueue().turn == t }

// getQueue returns the queue that t has joined, or nil.
func (t *Transaction) getQueue() *queue {
	for t.queue != nil && t.queue.successor != nil {
		t.queue = t.queue.successor
	}
	return t.queue
}

func (t *Transaction) isExpired(now time.Duration) bool {
	return now > t.LatestStart || now-t.enqueuedAt > t.MaxQueueDelay
}

func (t *Transaction) hasAccess(isMatch func(*rwset.Access) bool) bool {
	for i := range t.Accesses {
		if isMatch(&t.Accesses[i]) {
			return true
		}
	}
	return false
}

func (s *Sequencer) startRun(t *Transaction) {
	t.state, t.blocker = stateRunning, nil
	s.environment.StartRun(t)
}

// enqueue makes t wait for the turn of its queue, behind the transactions that arrived before it.
func (s *Sequencer) enqueue(t *Transaction) {
	q := t.getQueue()
	if q.turn == t {
		q.turn = nil
	}
	if t.enqueuedAt == 0 {
		t.enqueuedAt = s.now
	}
	t.state = stateWaiting
	index, _ := slices.BinarySearchFunc(q.waiting, t, compareArrivals)
	q.waiting = slices.Insert(q.waiting, index, t)
}

// retry follows a run of t that cannot commit.
func (s *Sequencer) retry(t *Transaction) {
	if t.retryCount++; t.retryCount < maxRetries {
		s.enqueue(t)
	} else {
		s.finish(t, Detached)
	}
}

// suspend follows a run of t that has to be repeated after an event.
func (s *Sequencer) suspend(t *Transaction, waitState state) {
	t.state = waitState
	if q := t.getQueue(); q.turn == t && t.deferralCount <= deferralsBeforePause {
		q.turn = nil
	}
}

// block makes t wait for the end of b.
func (s *Sequencer) block(t *Transaction, b *Batch) {
	t.lock, b.blocked = nil, append(b.blocked, t)
	s.suspend(t, stateBlocked)
	if q := t.getQueue(); q.turn == t && q.open == b {
		s.closeBatch(q)
	}
}

// resume follows the event for which t was suspended. If t has kept the turn, it runs before any other.
func (s *Sequencer) resume(t *Transaction) {
	q := t.getQueue()
	if t.retryCount++; t.retryCount >= maxRetries {
		s.finish(t, Detached)
	} else if q.turn == t && !t.isExpired(s.now) {
		q.turnStartedAt = s.now
		s.startRun(t)
	} else {
		s.enqueue(t)
	}
}

func (s *Sequencer) finish(t *Transaction, outcome Outcome) {
	s.leaveQueue(t)
	s.environment.Finish(t, outcome)
}
