package advisory

import (
	"slices"
	"time"
)

// A function that is slow in every run must block the writers of its objects, or starve. These rules keep any other
// transaction from waiting for two such runs in a row. They are fair queueing by grant duration between two classes: after
// a slow lock, the others get as much time as it has taken (journal/lock-admission.md).

// A slow request yields only within fastLockPeriod after a request of an update that is not slow. Otherwise no
// transaction gains from it: the keys stay idle, and the restarts lose the order of age.
const fastLockPeriod = time.Second

// recordFastRequest starts a fastLockPeriod, unless lock is slow or a view's.
func (t *Table[W]) recordFastRequest(lock *Lock[W], now time.Duration) {
	if !lock.IsSlow && (len(lock.Keys) > 0 || lock.Reads != nil) {
		t.slowLocksYieldUntil = now + fastLockPeriod
	}
}

func (l *Lock[W]) conflictsWith(other *Lock[W]) bool {
	isLockedByOther := func(key string) bool { return slices.Contains(other.queuedKeys, key) }
	return l.Transaction != other.Transaction &&
		(slices.ContainsFunc(l.queuedKeys, isLockedByOther) || l.readsKeyOf(other) || other.readsKeyOf(l))
}

// shouldYield reports whether lock should release its other parts and start again later, instead of waiting.
func (t *Table[W]) shouldYield(lock *Lock[W], now time.Duration) bool {
	if !lock.MayYield || lock.IsSlow && now >= t.slowLocksYieldUntil {
		return false
	}
	if lock.IsSlow && (now < t.nextSlowLockAt || t.overtakesWriter(lock)) {
		return true
	}
	return slices.ContainsFunc(t.granted, func(other *Lock[W]) bool { return other.IsSlow && lock.conflictsWith(other) })
}

// overtakesWriter reports whether another request waits for a key that lock only reads.
func (t *Table[W]) overtakesWriter(lock *Lock[W]) bool {
	return lock.Reads != nil && slices.ContainsFunc(t.readWaiters, func(other *Lock[W]) bool {
		isOnlyRead := func(key string) bool { return lock.Reads.HasBody(key) && !slices.Contains(lock.Keys, key) }
		return !other.isGranted && !other.isRemoved && slices.ContainsFunc(other.queuedKeys, isOnlyRead)
	})
}
