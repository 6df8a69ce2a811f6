package advisory

import (
	"cmp"
	"slices"

	"github.com/dalmoor-freight/qgraph/internal/base/wire"
)

// A writer yields only to the Reads that are requested within starvationPeriod after its transaction has started. A client
// chooses its priority, so a series of such locks could otherwise block the writer forever.
const starvationPeriod = 2 * MaxLease

// isRequestedLongAfter reports whether l.Reads came too late to block a writer with priority.
func (l *Lock[W]) isRequestedLongAfter(priority uint64) bool {
	return l.RequestedAt-min(l.RequestedAt, priority) > uint64(starvationPeriod.Microseconds())
}

// readsKeyOf reports whether l.Reads has a key that other locks exclusively.
func (l *Lock[W]) readsKeyOf(other *Lock[W]) bool {
	return l.Reads != nil && slices.ContainsFunc(other.queuedKeys, l.Reads.HasBody)
}

// checkReadConflicts returns Granted unless a lock ahead of lock writes what it reads, or reads what it writes. A wait
// for such a lock follows wait-die, like one in a key's queue.
func (t *Table[W]) checkReadConflicts(lock *Lock[W]) Status {
	status := Granted
	checkLocks := func(others []*Lock[W]) {
		for _, other := range others {
			switch {
			case other.Transaction == lock.Transaction || !other.isAheadOf(lock):
			case !lock.readsKeyOf(other) && (!other.readsKeyOf(lock) || other.isRequestedLongAfter(lock.Priority)):
			case lock.HasOtherLocks && !other.hasLease && other.isOlderThan(lock.Owner):
				status = Refused
			case status == Granted:
				status = Waiting
			}
		}
	}
	if lock.Reads != nil {
		for _, others := range t.byTransaction { // the order does not affect status
			checkLocks(others)
		}
	} else if len(lock.queuedKeys) > 0 {
		checkLocks(t.readers)
	}
	if status == Waiting && !slices.Contains(t.readWaiters, lock) {
		t.readWaiters = append(t.readWaiters, lock)
	}
	return status
}

// wakeReadWaiters follows the addition or removal of changed, and wakes the requests that conflict with it.
func (t *Table[W]) wakeReadWaiters(changed *Lock[W]) {
	t.readWaiters = slices.DeleteFunc(t.readWaiters, func(lock *Lock[W]) bool {
		if lock.isGranted || lock.isRemoved {
			return true
		}
		conflicts := lock.readsKeyOf(changed) || changed.readsKeyOf(lock)
		if conflicts {
			t.wake(lock.Waiter)
		}
		return conflicts
	})
}

// isReadByOther reports whether the granted Reads of another transaction than writer refuse write.
//
// No lock has the keys that a run chooses anew, or index entries. So several locks can be granted whose owners all write
// what the others read. The oldest of those passes, or else each would refuse the others forever.
func (t *Table[W]) isReadByOther(writer Writer[W], write *wire.Write) bool {
	return slices.ContainsFunc(t.readers, func(lock *Lock[W]) bool {
		passes := writer.LockPriority != 0 && Owner{writer.Transaction, writer.LockPriority}.isOlderThan(lock.Owner) ||
			lock.isRequestedLongAfter(cmp.Or(writer.LockPriority, writer.Priority))
		return !passes && lock.refusesWrite(writer, write) && lock.Reads.HasBody(write.Key)
	})
}
