package txn

import (
	"context"
	"slices"
	"sync"
	"time"

	"github.com/dalmoor-freight/qgraph/internal/base/wire"
)

// A batch is the transactions that share one advisory lock. They take turns to run their functions on one run, each on
// its own goroutine, and the last commits it as one attempt. spec/batch checks the rules M1 to M3.

// Member describes a transaction that a commit or a validation carries.
type Member struct {
	// Tag is the transaction's Options.Tag.
	Tag any
	// HasWrites is false if the transaction adds only its reads.
	HasWrites bool
	// Err is the result of its function.
	Err error

	caller, annotation string
	changes            *wire.BatchMember // nil unless the batch lists them
}

type batchOutcome uint8

const (
	batchUndecided batchOutcome = iota
	batchCommitted
	batchInDoubt
	batchCancelled
	batchConflicted
	batchRefused // by a counter's bound
	batchFailed  // for another reason than a conflict
)

// batchTable has the transactions that wait for a grant. Its mutex also guards every batch and member.
type batchTable struct {
	mutex   sync.Mutex
	waiting map[uint64]*member
	// checkedCounters has the end of each counter's boundCheckPeriod. Batches share it, so it is replaced and never changed.
	checkedCounters map[itemName]time.Duration
}

// member is one request for an advisory lock.
type member struct {
	Member
	id        uint64
	wake      chan struct{}
	batch     *batch // nil until the grant
	isCarried bool   // its function has run, and its result depends on the batch's outcome
	isRemoved bool
}

type batch struct {
	lock      *heldLock
	waiting   []*member // that have not run yet
	carried   []*member
	current   *member // runs its function or, if isCommitting, commits
	run       run     // between two turns
	expiresAt time.Duration

	checkedCounters map[itemName]time.Duration // see batchTable

	listsChanges bool // see wire.Commit.Members
	isCommitting bool
	attempt      Attempt
	isInFlight   bool // attempt has been sent, and not refused
	hasPending   bool // a member has returned a PendingError for attempt

	// These never change once outcome is set.
	outcome  batchOutcome
	clock    Clock
	refusals map[string]bool
}

func (table *batchTable) addMember(id uint64, tag any) *member {
	m := &member{Member: Member{Tag: tag}, id: id, wake: make(chan struct{}, 1)}
	table.mutex.Lock()
	defer table.mutex.Unlock()
	if table.waiting == nil {
		table.waiting = map[uint64]*member{}
	}
	table.waiting[id] = m
	return m
}

// startBatch gives the first turn to the oldest member of lock that still waits.
func (e *Engine) startBatch(lock *heldLock) {
	b := &batch{lock: lock, expiresAt: e.runtime.GetMonotonicTime() + lock.getLease()}
	b.listsChanges = e.clientTimes.retainsChanges.Load()
	e.batches.mutex.Lock()
	defer e.batches.mutex.Unlock()
	b.checkedCounters = e.batches.checkedCounters
	for _, id := range lock.Members {
		if m := e.batches.waiting[id]; m != nil {
			delete(e.batches.waiting, id)
			m.batch, b.waiting = b, append(b.waiting, m)
		}
	}
	e.passTurnLocked(b)
}

func (e *Engine) passTurnLocked(b *batch) {
	b.waiting = slices.DeleteFunc(b.waiting, func(m *member) bool { return m.isRemoved })
	switch {
	case len(b.waiting) > 0:
		b.current, b.waiting = b.waiting[0], b.waiting[1:]
	case len(b.carried) > 0:
		b.current, b.isCommitting = b.carried[len(b.carried)-1], true
	default:
		e.finishBatchLocked(b, batchCancelled)
		return
	}
	signalWake(b.current.wake)
}

// finishTurn hands shared, the run of m's batch, to the next member. Unless result is nil, the batch carries m.
func (e *Engine) finishTurn(m *member, shared *run, result *Member) {
	e.batches.mutex.Lock()
	defer e.batches.mutex.Unlock()
	b := m.batch
	if b.outcome != batchUndecided {
		return
	}
	if b.run = *shared; result != nil {
		m.Member, m.isCarried, b.carried = *result, true, append(b.carried, m)
	}
	e.passTurnLocked(b)
}

// finishBatchLocked sets the outcome of b, unless it has one.
func (e *Engine) finishBatchLocked(b *batch, outcome batchOutcome) {
	if b.outcome != batchUndecided {
		return
	}
	b.outcome = outcome
	if outcome == batchCancelled {
		e.postRelease(b.lock)
	}
	for _, m := range slices.Concat(b.carried, b.waiting) {
		signalWake(m.wake)
	}
}

// removeMember ends the part of m in any batch.
func (e *Engine) removeMember(m *member) {
	e.batches.mutex.Lock()
	defer e.batches.mutex.Unlock()
	e.removeMemberLocked(m)
}

// removeMemberLocked reports whether an attempt with the writes of m may still commit (M2).
func (e *Engine) removeMemberLocked(m *member) (isPending bool) {
	delete(e.batches.waiting, m.id)
	m.isRemoved = true
	switch b := m.batch; {
	case b == nil:
	case b.isInFlight:
		b.hasPending = b.hasPending || m.HasWrites
		return m.HasWrites
	case m.isCarried || b.current == m:
		e.finishBatchLocked(b, batchCancelled)
	}
	return false
}

// waitForTurn returns true once m may use the run of its batch, and false once the batch has an outcome or m has
// no batch at startDeadline. With an error, m has left.
func (e *Engine) waitForTurn(ctx context.Context, m *member, startDeadline time.Duration) (isTurn bool, err error) {
	e.batches.mutex.Lock()
	defer e.batches.mutex.Unlock()
	for {
		b, now := m.batch, e.runtime.GetMonotonicTime()
		timeout := startDeadline - now
		switch {
		case b != nil && b.outcome != batchUndecided:
			return false, nil
		case err != nil || b == nil && timeout <= 0:
			if e.removeMemberLocked(m) {
				err = &PendingError{Attempt: m.batch.attempt, Cause: err}
			}
			return false, err
		case b == nil:
		case b.current == m:
			return true, nil
		case b.isCommitting:
			timeout = time.Hour
		case now >= b.expiresAt: // the member that is running leaves the batch (M3)
			e.finishBatchLocked(b, batchCancelled)
			return false, nil
		default:
			timeout = b.expiresAt - now
		}
		e.batches.mutex.Unlock()
		err = e.runtime.Sleep(ctx, timeout, m.wake)
		e.batches.mutex.Lock()
	}
}

// renewBatch accompanies a read. The server renews the lock, and for longer while it works on the read.
func (e *Engine) renewBatch(b *batch) {
	const readLeaseCount = 4
	e.batches.mutex.Lock()
	defer e.batches.mutex.Unlock()
	b.expiresAt = e.runtime.GetMonotonicTime() + readLeaseCount*b.lock.getLease()
}

// beginAttempt reports whether attempt may be sent for b: no member whose writes it carries has returned (M2).
func (e *Engine) beginAttempt(b *batch, attempt Attempt) bool {
	e.batches.mutex.Lock()
	defer e.batches.mutex.Unlock()
	if slices.ContainsFunc(b.carried, func(m *member) bool { return m.isRemoved }) {
		return false
	}
	b.attempt, b.isInFlight = attempt, true
	return true
}

// recordAttempt follows the response to an attempt for b, unless its outcome is in doubt. It reports whether the
// attempt may be acknowledged: no member will ask for its outcome (M2).
func (e *Engine) recordAttempt(b *batch, isCommitted bool, clock []byte) (mayAcknowledge bool) {
	e.batches.mutex.Lock()
	defer e.batches.mutex.Unlock()
	b.isInFlight = false
	if isCommitted {
		b.clock = decodeClock(clock)
		e.finishBatchLocked(b, batchCommitted)
	}
	return !b.hasPending
}

func (e *Engine) finishBatch(b *batch, outcome batchOutcome, refusals map[string]bool) {
	e.batches.mutex.Lock()
	defer e.batches.mutex.Unlock()
	if b.outcome == batchUndecided {
		b.refusals = refusals
	}
	e.finishBatchLocked(b, outcome)
}
