package sequencer

import (
	"slices"
	"time"

	"github.com/dalmoor-freight/qgraph/internal/base/funcabi"
	"github.com/dalmoor-freight/qgraph/internal/base/queuedelay"
	"github.com/dalmoor-freight/qgraph/internal/base/rwset"
	"github.com/dalmoor-freight/qgraph/internal/base/wire"
)

// Environment takes the outputs of a Sequencer. No method may block or call the Sequencer.
type Environment interface {
	// StartRun runs t on Sequencer.FindBody. One of FinishRun, DeferRun and Remove must follow.
	StartRun(t *Transaction)
	// StartAttempt commits b or, if no member writes, validates it. FinishAttempt must follow.
	StartAttempt(b *Batch)
	// RequestLock sends lock.Request. FinishLockRequest must follow.
	RequestLock(lock *Lock)
	// ReleaseLock ends an advisory lock that no attempt has used.
	ReleaseLock(grant *wire.LockGrant)
	// Finish ends the part of the Sequencer in t.
	Finish(t *Transaction, outcome Outcome)
}

// Sequencer has the transactions of one shard.
type Sequencer struct {
	environment Environment
	shard       uint32
	now         time.Duration

	overlay     overlay
	queues      []*queue
	queuesByKey map[string]*queue
	// commitTime is the smoothed duration of the successful attempts of queues.
	commitTime         time.Duration
	lastNumber         uint64 // of a Transaction
	provisionalVersion uint64 // of the last merged run
}

// New returns a Sequencer without transactions.
func New(shard uint32, environment Environment) *Sequencer {
	return &Sequencer{environment: environment, shard: shard, provisionalVersion: funcabi.MinProvisionalVersion}
}

// Add starts t, now or in its turn, or refuses it.
func (s *Sequencer) Add(t *Transaction, now time.Duration) {
	s.now = now
	s.lastNumber++
	t.number = s.lastNumber
	q := s.queuesByKey[t.Key]
	if t.HasDefaultDelay && (q == nil || len(q.waiting) < maxBatchMembers) {
		t.MaxQueueDelay = queuedelay.Unlimited
	}
	switch {
	case q == nil || !q.isContended:
		s.startRun(t)
	case !q.admits(t, now):
		s.finish(t, Overloaded)
	default:
		s.joinQueue(t, q)
		s.enqueue(t)
		s.advanceQueue(q)
	}
}

// CountWaiting returns the number of transactions in the queue of key that no attempt carries yet.
func (s *Sequencer) CountWaiting(key string) int {
	if q := s.queuesByKey[key]; q != nil && q.isContended {
		return len(q.waiting) + q.open.countMembers()
	}
	return 0
}

// Origin tells where a body of the overlay has come from.
type Origin uint8

const (
	// NotFound: the overlay has no body.
	NotFound Origin = iota
	// UncommittedWrite: its version is from funcabi.MinProvisionalVersion on.
	UncommittedWrite
	// RecentRead: it is the answer to a recent read, and may be an absence.
	RecentRead
	// OtherCopy: it was committed, but may have been replaced since.
	OtherCopy
)

// FindBody sets item to the newest body of key that the overlay has for the run of t.
//
// Nothing invalidates a copy, and a stale one costs a whole batch. So a run gets an old one only if it has been deferred
// before: its keys may then depend on the queue's writes, and differ after every further read.
func (s *Sequencer) FindBody(t *Transaction, key string, keyHash uint64, item *wire.Item) Origin {
	const recentCommitTimes = 2
	o := s.overlay.bodies.Get(keyHash, key)
	switch {
	case o == nil:
		return NotFound
	case !o.IsPut && o.batch != nil:
		t.blocker = o.batch
		return NotFound
	case o.isUnfinished():
		*item = wire.Item{Key: key, Version: o.provisionalVersion, Content: o.Content, Location: o.Location, Hot: o.IsHot}
		return UncommittedWrite
	}
	isRecent := s.now-o.copiedAt <= recentCommitTimes*s.commitTime
	if !isRecent && t.deferralCount == 0 && t.lock == nil {
		return NotFound
	}
	*item = wire.Item{Key: key, Version: o.committedVersion, Absent: !o.IsPut, Content: o.Content, Location: o.Location, Clock: o.clock, Hot: o.IsHot}
	if isRecent && o.batch == nil {
		return RecentRead
	}
	return OtherCopy
}

// DefersRead reports whether the run of t should end at a read that needs a request. Otherwise it calls Yield, and waits.
//
// The first such read ends the run, which is cheapest. After the second, the run goes on without the turn, and so fetches
// a whole chain of dependent reads. If it still lacks an object then, its keys depend on what the queue writes.
func (s *Sequencer) DefersRead(t *Transaction) bool {
	if !t.HasTurn() {
		return false
	}
	q := t.getQueue()
	t.deferralCount++
	return t.deferralCount != deferralsBeforePause && (t.lock != nil || len(q.waiting) > 0 || len(q.batches) > 0)
}

// DeferRun ends the run of t after DefersRead. FinishFetch must follow.
func (s *Sequencer) DeferRun(t *Transaction, now time.Duration) {
	s.now = now
	s.suspend(t, stateFetching)
	s.advanceQueue(t.getQueue())
}

// FinishFetch takes the result of the read at which the run of t has ended.
func (s *Sequencer) FinishFetch(t *Transaction, items []*wire.Item, hasSucceeded bool, now time.Duration) {
	s.now = now
	q := t.getQueue()
	switch {
	case !hasSucceeded:
		s.finish(t, Detached)
	case t.blocker == nil:
		s.addCopies(q, items)
		s.resume(t)
	case t.blocker.state == batchFinished: // the read may have preceded its change
		s.resume(t)
	default:
		s.block(t, t.blocker)
	}
	s.advanceQueue(q)
}

// Yield lets the next transaction run while the run of t waits or computes.
func (s *Sequencer) Yield(t *Transaction, now time.Duration) {
	s.now, t.lock = now, nil
	if t.HasTurn() {
		q := t.getQueue()
		q.turn = nil
		s.advanceQueue(q)
	}
}

// Remove forgets t, whose run has ended the transaction in another way than through the Sequencer.
func (s *Sequencer) Remove(t *Transaction, now time.Duration) {
	s.now = now
	s.advanceQueue(s.leaveQueue(t))
}

// Detach ends the part of the Sequencer in t, whose run would fail any batch.
func (s *Sequencer) Detach(t *Transaction, now time.Duration) {
	s.now = now
	q := t.getQueue()
	s.finish(t, Detached)
	s.advanceQueue(q)
}

// FinishRun takes the read and write sets of a run of t, and the committed items that it has fetched.
func (s *Sequencer) FinishRun(t *Transaction, accesses []rwset.Access, fetched []*wire.Item, now time.Duration) {
	s.now, t.Accesses = now, accesses
	if t.copies = fetched; len(accesses) == 0 {
		q := t.getQueue()
		s.finish(t, Committed)
		s.advanceQueue(q)
		return
	}
	found := s.overlay.findOverlap(accesses)
	if t.queue == nil && !found.isStale && len(found.batches) == 0 {
		s.startSoleBatch(t)
		return
	}
	q := s.chooseQueue(t, &found)
	q.isContended = found.key != "" || q.lock != nil
	switch {
	case found.isStale && found.blocker == nil:
		s.retry(t)
	case !q.mayMerge(t):
		s.enqueue(t)
	default:
		s.mergeRun(q, t, &found)
	}
	s.advanceQueue(q)
}

// HasQueues reports whether the Sequencer needs calls of Advance, every few milliseconds.
func (s *Sequencer) HasQueues() bool { return len(s.queues) > 0 }

// Advance runs the timers.
func (s *Sequencer) Advance(now time.Duration) {
	s.now = now
	for _, q := range slices.Clone(s.queues) {
		s.expireWaiters(q)
		s.abandonStalledBatches(q)
		if q.turn != nil && now-q.turnStartedAt > s.getStallTimeout() {
			q.turn = nil
		}
		s.advanceQueue(q)
	}
}

// getStallTimeout returns how long a queue waits for one attempt, read or run. That may need a shard that is down, and
// that the other transactions do not need.
func (s *Sequencer) getStallTimeout() time.Duration {
	const minStallTimeout, commitsPerStall = 100 * time.Millisecond, 4
	return max(minStallTimeout, commitsPerStall*s.commitTime)
}
