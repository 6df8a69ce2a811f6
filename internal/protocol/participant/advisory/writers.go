package advisory

import (
	"slices"
	"time"

	"github.com/dalmoor-freight/qgraph/internal/base/wire"
)

// Writer is a Prepare that has not entered the lock table yet.
type Writer[W any] struct {
	Owner
	Part *wire.Part
	// HasLock is set if the attempt has run under an advisory lock, on any shard.
	HasLock bool
	// KeepsLock is set if its owner ends that lock, and not the admission of the writer.
	KeepsLock bool
	// LockPriority is the priority of that lock, or 0.
	LockPriority uint64
	// HasOtherShards is set if the attempt may have voted elsewhere, since the cluster time AttemptTime.
	HasOtherShards bool
	AttemptTime    uint64
	// ClusterTime is that of the first call of Table.AdmitWriter.
	ClusterTime uint64
	// Waiter identifies the writer, and is woken when the result of Table.AdmitWriter may have changed.
	Waiter W
}

// AdmitWriter decides whether writer may enter the lock table. It is Refused if other transactions have
// locked lockedKeys, and Waiting while one shares an item that it changes. It is also Refused if that wait could
// deadlock. The locks of its own transaction end, unless writer.KeepsLock. A waiting writer keeps the exclusive ones.
func (t *Table[W]) AdmitWriter(writer Writer[W], now time.Duration) (status Status, lockedKeys []string) {
	if t.IsEmpty() {
		return Granted, nil
	}
	lockedKeys = t.listLockedKeys(writer)
	status = Refused
	if len(lockedKeys) == 0 {
		if status = t.checkReaders(writer); status != Granted {
			t.blocked.recordWriter(writer.Transaction, writer.ClusterTime)
		} else {
			t.blocked.removeIfRecent(writer.Transaction, writer.ClusterTime)
		}
	}
	if status == Waiting {
		if t.findWriter(writer.Waiter) < 0 {
			for _, lock := range t.byTransaction[writer.Transaction] {
				t.removeSharedItems(lock) // two writers would otherwise wait for each other
			}
			t.Renew(writer.Transaction, now, MaxLease)
			t.writers = append(t.writers, writer)
		}
		return Waiting, nil
	}
	t.RemoveWriter(writer.Waiter, now)
	t.releaseLocksOf(writer, now)
	return status, lockedKeys
}

func (t *Table[W]) releaseLocksOf(writer Writer[W], now time.Duration) {
	if !writer.KeepsLock {
		t.Release(writer.Transaction, now)
	}
}

// A move preempts the lock of a wide, slow or starving transaction only if it is older by preemptionAge.
const preemptionAge = time.Second

// mayWaitFor reports whether l is still being acquired, and writer may be the batch ahead of it. That batch can
// change other items than it had locked, and must not wait for l or be refused by it.
func (l *Lock[W]) mayWaitFor(writer Writer[W]) bool {
	return writer.HasLock && l.HasOtherLocks && !l.hasLease
}

// yieldsTo also exempts an older move, because a hot object is always locked by somebody.
func (l *Lock[W]) yieldsTo(writer Writer[W], write *wire.Write) bool {
	if l.mayWaitFor(writer) {
		return true
	}
	isCheap := l.Reads == nil && !l.IsSlow
	return write.Relocation != nil && writer.Priority < l.Priority &&
		(isCheap || l.Priority-writer.Priority > uint64(preemptionAge.Microseconds()))
}

// refusesWrite reports whether the lock, if it covers the key of write, keeps writer from it.
func (l *Lock[W]) refusesWrite(writer Writer[W], write *wire.Write) bool {
	return l.isGranted && l.Transaction != writer.Transaction && !l.yieldsTo(writer, write)
}

func (t *Table[W]) listLockedKeys(writer Writer[W]) (keys []string) {
	for _, write := range writer.Part.Writes {
		q := t.queues[write.Key]
		if q != nil && q.locks[0].refusesWrite(writer, write) || t.isReadByOther(writer, write) {
			keys = append(keys, write.Key)
		}
	}
	return keys
}

// checkReaders lets an attempt of several shards wait only for the shared locks that were requested before it started,
// or whose owners have finished reading. Any other owner may be waiting for its vote on another shard. The attempt is
// then refused, unless others queue behind it: it passes that lock, whose owner needs one more round.
func (t *Table[W]) checkReaders(writer Writer[W]) Status {
	status := Granted
	for _, lock := range t.shared {
		if t.blocked.isOvertakenBy(writer.Transaction, lock.RequestedAt) {
			continue
		}
		if !lock.isGranted && !t.isRequestedBefore(lock, writer) || lock.Transaction == writer.Transaction || lock.mayWaitFor(writer) || !lock.Shared.IsChangedBy(writer.Part) {
			continue
		}
		if mayDeadlock := writer.HasOtherShards && !lock.hasLease && writer.AttemptTime < lock.RequestedAt; !mayDeadlock {
			status = Waiting
		} else if !wire.IsQueuePriority(writer.Priority) {
			return Refused
		}
	}
	return status
}

// isRequestedBefore reports whether lock, which is not granted yet, is a view's and precedes writer. The writer would
// otherwise vote here, and wait for the same view on a shard that has granted its lock.
func (t *Table[W]) isRequestedBefore(lock *Lock[W], writer Writer[W]) bool {
	if index := t.findWriter(writer.Waiter); index >= 0 {
		writer.ClusterTime = t.writers[index].ClusterTime // lock may be waiting for it
	}
	return len(lock.Keys) == 0 && lock.Reads == nil && lock.RequestedAt != 0 && lock.RequestedAt <= min(writer.AttemptTime, writer.ClusterTime)
}

// isBehindWriter keeps a series of shared locks from starving a writer. It exempts a transaction that has a
// granted lock, for which the writer may be waiting. A view's priority is the time of its requests to all shards, so
// views and writers each wait only for earlier arrivals, and form no cycle across shards.
func (t *Table[W]) isBehindWriter(lock *Lock[W]) bool {
	if lock.Shared == nil || slices.ContainsFunc(t.byTransaction[lock.Transaction], (*Lock[W]).IsGranted) {
		return false
	}
	return slices.ContainsFunc(t.writers, func(writer Writer[W]) bool {
		return writer.ClusterTime < lock.Priority && lock.Shared.IsChangedBy(writer.Part)
	})
}

func (t *Table[W]) findWriter(waiter W) int {
	return slices.IndexFunc(t.writers, func(writer Writer[W]) bool { return writer.Waiter == waiter })
}

// RemoveWriter ends the wait of the writer with waiter, if there is one, and releases its transaction's locks.
func (t *Table[W]) RemoveWriter(waiter W, now time.Duration) {
	index := t.findWriter(waiter)
	if index < 0 {
		return
	}
	writer := t.writers[index]
	t.writers = slices.Delete(t.writers, index, index+1)
	t.releaseLocksOf(writer, now)
	for _, lock := range t.shared {
		if !lock.isGranted {
			t.wake(lock.Waiter)
		}
	}
}
