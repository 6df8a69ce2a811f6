package participant

import (
	"slices"
	"time"

	"github.com/dalmoor-freight/qgraph/internal/base/wire"
)

// maxIntentWaits bounds both the intents that one read waits for, and the reads that wait for one intent. A longer
// queue needs an advisory lock, so it counts as a conflict.
const maxIntentWaits = 3

// maxIntentKeys is the most keys of a read that has intents.
const maxIntentKeys = 16

// intentWait is the state of a read that has met another transaction's intent (journal/update-intents.md).
type intentWait struct {
	keyHash    uint64
	expiresAt  time.Duration
	count      int
	hasExpired bool // the other transaction has stalled, and so may the next one
}

// usesIntents is true of the small reads of an update without an advisory lock.
func usesIntents(read *wire.ReadRequest) bool {
	return read.IsForUpdate && read.Transaction == 0 && len(read.Counters) == 0 && len(read.Keys) <= maxIntentKeys
}

func (l *leader) hasIntent(keyHash uint64) bool {
	return l.executor.intents.GetExpiry(keyHash) > l.executor.Process.Now
}

// waitForIntent reports whether the read r waits for another transaction's Prepare. A run that reads a hot object
// does not, because its advisory lock will order it.
func (l *leader) waitForIntent(r *request, objects []*object) bool {
	index := slices.IndexFunc(objects, func(o *object) bool { return l.hasIntent(o.KeyHash) })
	if index < 0 || r.intentWait.hasExpired || slices.ContainsFunc(objects, func(o *object) bool { return l.isHot(o.Key) }) {
		return false
	}
	keyHash, waiterCount := objects[index].KeyHash, 0
	for _, waiter := range l.intentWaiters {
		if waiter.intentWait.keyHash == keyHash {
			waiterCount++
		}
	}
	if max(waiterCount, r.intentWait.count) >= maxIntentWaits {
		l.recordConflict(objects[index].Key)
		return false
	}
	r.intentWait = intentWait{keyHash: keyHash, expiresAt: l.executor.intents.GetExpiry(keyHash), count: r.intentWait.count + 1}
	l.intentWaiters = append(l.intentWaiters, r)
	l.executor.Process.Counters.IntentWaits++
	l.scheduleTicks()
	return true
}

// endIntents follows a Prepare, validation or lock request, whose transaction has finished reading its objects.
func (l *leader) endIntents(r *request) {
	objects := r.lockOwner.Entries
	if r.keepsIntents || len(objects) > 2*maxIntentKeys { // a read and a write of each
		return
	}
	if r.message.GetValidate() != nil && !slices.ContainsFunc(objects, func(o *object) bool { return l.hasIntent(o.KeyHash) }) {
		return // it may belong to a read-only transaction, which says nothing about the next update
	}
	for _, o := range objects {
		if r.prepare != nil && o.IsWrittenBy(r.lockOwner) {
			l.executor.intents.RecordWrite(o.KeyHash, l.executor.Process.Now)
		} else {
			l.executor.intents.Remove(o.KeyHash)
		}
	}
	l.wakeIntentWaiters()
}

// wakeIntentWaiters runs the reads whose intents have ended. They then wait for the decisions of the votes so far.
func (l *leader) wakeIntentWaiters() {
	l.intentWaiters = slices.DeleteFunc(l.intentWaiters, func(r *request) bool {
		wait := &r.intentWait
		wait.hasExpired = l.executor.Process.Now >= wait.expiresAt
		if !r.isFinished && !wait.hasExpired && l.hasIntent(wait.keyHash) {
			return false
		}
		r.barrier = l.replica.GetLastIndex()
		l.wake(r)
		return true
	})
}
