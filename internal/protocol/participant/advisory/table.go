// Package advisory has the advisory locks of one shard's leader. They decide which transaction runs next and
// which Prepare waits or is refused, never what may commit, so a failover or an expiry may drop them at any time.
//
// An update's lock gives contended objects to one batch of transactions at a time, oldest first. It is exclusive on
// the keys that they write, and may cover what they read. A view's shared lock keeps a read set unchanged. The two do
// not conflict: a view cannot make the update's copies stale, so only the update's Prepare waits for it.
//
// The package does no waiting itself. The type parameter W is the caller's waiting request.
package advisory

import (
	"cmp"
	"slices"
	"sort"
	"time"

	"github.com/dalmoor-freight/qgraph/internal/base/fifo"
)

const (
	// AcquisitionTimeout is the lifetime of a granted lock until its first renewal.
	AcquisitionTimeout = 250 * time.Millisecond
	// MaxLease bounds the time for which one renewal extends a lock.
	MaxLease = 4 * time.Second
)

// Status is the state of a request.
type Status uint8

// A Waiting request is woken later. The caller removes a Refused one.
const (
	Granted Status = iota
	Waiting
	Refused
)

// queue has the exclusive locks on one key, in the order of Lock.isAheadOf. Only the first can be granted.
type queue[W any] struct {
	locks []*Lock[W]
}

// Table has the granted and the waiting locks.
type Table[W comparable] struct {
	wake           func(W)
	queues         map[string]*queue[W]
	byTransaction  map[uint64][]*Lock[W]
	granted        []*Lock[W]
	shared         []*Lock[W] // granted or waiting
	readers        []*Lock[W] // with Reads; granted or waiting
	readWaiters    []*Lock[W] // that checkReadConflicts has made wait
	writers        []Writer[W]
	blocked        blockedWriters
	nextExpiry     time.Duration // no lock expires before it
	nextSlowLockAt time.Duration
	// slowLocksYieldUntil is fastLockPeriod after the last request for a lock that is not slow.
	slowLocksYieldUntil time.Duration
}

// NewTable returns an empty table. wake must not call the table.
func NewTable[W comparable](wake func(W)) Table[W] { return Table[W]{wake: wake} }

// IsEmpty reports whether there is no lock and no waiting writer.
func (t *Table[W]) IsEmpty() bool { return len(t.byTransaction) == 0 && len(t.writers) == 0 }

// HasWaiter reports whether isMatch accepts the waiter of one of the locks of transaction.
func (t *Table[W]) HasWaiter(transaction uint64, isMatch func(W) bool) bool {
	return slices.ContainsFunc(t.byTransaction[transaction], func(lock *Lock[W]) bool { return isMatch(lock.Waiter) })
}

// Add queues lock. The caller then calls TryGrant.
func (t *Table[W]) Add(lock *Lock[W]) {
	if t.queues == nil {
		t.queues, t.byTransaction = map[string]*queue[W]{}, map[uint64][]*Lock[W]{}
	}
	t.byTransaction[lock.Transaction] = append(t.byTransaction[lock.Transaction], lock)
	if lock.Shared != nil {
		t.shared = append(t.shared, lock)
	}
	if lock.Reads != nil {
		t.readers = append(t.readers, lock)
	}
	for _, key := range lock.Keys {
		q := t.queues[key]
		if q == nil {
			q = &queue[W]{}
			t.queues[key] = q
		} else if q.locks[0].Transaction == lock.Transaction {
			continue
		}
		index := sort.Search(len(q.locks), func(i int) bool { return lock.isAheadOf(q.locks[i]) })
		q.locks = slices.Insert(q.locks, index, lock)
		lock.queuedKeys = append(lock.queuedKeys, key)
		if rest := q.locks[index+1:]; len(rest) > 0 && rest[0].HasOtherLocks {
			t.wakeFront(rest)
		}
	}
	t.wakeReadWaiters(lock)
}

// wakeFront wakes the locks at the front of a queue whose status may have changed.
func (t *Table[W]) wakeFront(locks []*Lock[W]) {
	for _, lock := range locks {
		if !lock.isGranted {
			t.wake(lock.Waiter)
			if !lock.HasOtherLocks {
				return
			}
		}
	}
}

// CountAhead returns the highest number of locks that are ahead of lock on one key.
func (t *Table[W]) CountAhead(lock *Lock[W]) (aheadCount int) {
	for _, key := range lock.queuedKeys {
		q := t.queues[key]
		aheadCount = max(aheadCount, sort.Search(len(q.locks), func(i int) bool { return !q.locks[i].isAheadOf(lock) }))
	}
	return aheadCount
}

// TryGrant grants lock if no conflicting lock is ahead of it, and no older writer waits to change its shared items.
// It refuses a lock that was released while it waited, or whose wait could deadlock.
func (t *Table[W]) TryGrant(lock *Lock[W], now time.Duration) Status {
	t.recordFastRequest(lock, now)
	switch {
	case lock.isGranted:
		return Granted
	case lock.isRemoved || lock.HasOtherLocks && t.isBehindOlderAcquisition(lock) || t.shouldYield(lock, now):
		return Refused
	case slices.ContainsFunc(lock.queuedKeys, func(key string) bool { return t.queues[key].locks[0] != lock }),
		t.isBehindWriter(lock):
		return Waiting
	}
	if status := t.checkReadConflicts(lock); status != Granted {
		return status
	}
	lock.isGranted, lock.grantedAt = true, now
	t.granted = append(t.granted, lock)
	t.setExpiry(lock, now+min(cmp.Or(lock.Timeout, AcquisitionTimeout), MaxLease))
	return Granted
}

// isBehindOlderAcquisition is the test of wait-die. A lock with a lease waits for no other, so any may wait for it.
func (t *Table[W]) isBehindOlderAcquisition(lock *Lock[W]) bool {
	for _, key := range lock.queuedKeys {
		for _, other := range t.queues[key].locks {
			if other == lock {
				break
			}
			if !other.hasLease && other.isOlderThan(lock.Owner) {
				return true
			}
		}
	}
	return false
}

func (t *Table[W]) setExpiry(lock *Lock[W], expiresAt time.Duration) {
	lock.expiresAt, t.nextExpiry = expiresAt, min(t.nextExpiry, expiresAt)
}

// Renew makes the granted locks of transaction expire at now+lease.
func (t *Table[W]) Renew(transaction uint64, now, lease time.Duration) {
	for _, lock := range t.byTransaction[transaction] {
		if lock.isGranted {
			lock.hasLease = true
			t.setExpiry(lock, now+min(lease, MaxLease))
		}
	}
}

// Release removes all locks of transaction, and wakes those that were waiting.
func (t *Table[W]) Release(transaction uint64, now time.Duration) {
	for len(t.byTransaction[transaction]) > 0 {
		lock := t.byTransaction[transaction][0]
		t.Remove(lock, now)
		if !lock.isGranted {
			t.wake(lock.Waiter)
		}
	}
}

// Remove removes lock, unless it has ended already.
func (t *Table[W]) Remove(lock *Lock[W], now time.Duration) {
	if lock.isRemoved {
		return
	}
	lock.isRemoved = true
	t.byTransaction[lock.Transaction] = removeElement(t.byTransaction[lock.Transaction], lock)
	if len(t.byTransaction[lock.Transaction]) == 0 {
		delete(t.byTransaction, lock.Transaction)
	}
	if lock.isGranted {
		t.granted = removeElement(t.granted, lock)
	}
	if lock.IsSlow && lock.hasLease {
		t.nextSlowLockAt = max(t.nextSlowLockAt, now+(now-lock.grantedAt))
	}
	if lock.Reads != nil {
		t.readers = removeElement(t.readers, lock)
	}
	t.wakeReadWaiters(lock)
	t.removeSharedItems(lock)
	for _, key := range lock.queuedKeys {
		q := t.queues[key]
		q.locks = removeElement(q.locks, lock)
		if len(q.locks) == 0 {
			delete(t.queues, key)
			continue
		}
		t.wakeFront(q.locks)
	}
}

func (t *Table[W]) removeSharedItems(lock *Lock[W]) {
	if lock.Shared == nil {
		return
	}
	lock.Shared = nil
	t.shared = removeElement(t.shared, lock)
	for _, writer := range t.writers {
		t.wake(writer.Waiter)
	}
}

// RemoveExpired removes the locks whose time has passed, and returns their number.
func (t *Table[W]) RemoveExpired(now time.Duration) (expiredCount int) {
	if len(t.granted) == 0 || now < t.nextExpiry {
		return 0
	}
	t.nextExpiry = now + MaxLease
	for _, lock := range slices.Clone(t.granted) {
		if now >= lock.expiresAt {
			t.Remove(lock, now)
			expiredCount++
		} else {
			t.nextExpiry = min(t.nextExpiry, lock.expiresAt)
		}
	}
	return expiredCount
}

// RemoveAbandoned removes the granted locks whose waiter isAbandoned.
func (t *Table[W]) RemoveAbandoned(now time.Duration, isAbandoned func(W) bool) {
	for _, lock := range slices.Clone(t.granted) {
		if isAbandoned(lock.Waiter) {
			t.Remove(lock, now)
		}
	}
}

func removeElement[T comparable](elements []T, element T) []T {
	return fifo.RemoveAt(elements, slices.Index(elements, element))
}

// FindLongestQueue returns the first of keys that the most locks have or wait for, and their number.
func (t *Table[W]) FindLongestQueue(keys []string) (longestKey string, lockCount int) {
	for _, key := range keys {
		if q := t.queues[key]; q != nil && len(q.locks) > lockCount {
			longestKey, lockCount = key, len(q.locks)
		}
	}
	return longestKey, lockCount
}

// IsExclusive reports whether any lock has or waits for key.
func (t *Table[W]) IsExclusive(key string) bool { return t.queues[key] != nil }
