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

func (q *requestQueue) hasIntent(keyHash uint64) bool {
	return q.executor.intents.GetExpiry(keyHash) > q.executor.Process.Now
}

// recordIntents follows the answer to an update's read. A redirect is no intent: the executor may also lead the object's
// shard, where the same read would then wait for itself.
func (q *requestQueue) recordIntents(objects []*object) {
	for _, o := range objects {
		if !q.objects.isElsewhere(o) {
			q.executor.intents.RecordRead(o.KeyHash, q.executor.Process.Now)
		}
	}
}

// waitForIntent reports whether the read r waits for another transaction's Prepare. A run that reads a hot object
// does not, because its advisory lock will order it.
func (q *requestQueue) waitForIntent(r *request, objects []*object) bool {
	index := slices.IndexFunc(objects, func(o *object) bool { return q.hasIntent(o.KeyHash) && !q.objects.isElsewhere(o) })
	if index < 0 || r.intentWait.hasExpired || slices.ContainsFunc(objects, func(o *object) bool { return q.objects.isHot(o.Key) }) {
		return false
	}
	keyHash, waiterCount := objects[index].KeyHash, 0
	for _, waiter := range q.intentWaiters {
		if waiter.intentWait.keyHash == keyHash {
			waiterCount++
		}
	}
	if max(waiterCount, r.intentWait.count) >= maxIntentWaits {
		q.objects.recordConflict(objects[index].Key)
		return false
	}
	r.intentWait = intentWait{keyHash: keyHash, expiresAt: q.executor.intents.GetExpiry(keyHash), count: r.intentWait.count + 1}
	q.intentWaiters = append(q.intentWaiters, r)
	q.executor.Process.Counters.IntentWaits++
	q.scheduleTicks()
	return true
}

// endIntents follows a Prepare, validation or lock request, whose transaction has finished reading its objects.
func (q *requestQueue) endIntents(r *request) {
	objects := r.lockOwner.Entries
	if r.keepsIntents || len(objects) > 2*maxIntentKeys { // a read and a write of each
		return
	}
	if r.message.GetValidate() != nil && !slices.ContainsFunc(objects, func(o *object) bool { return q.hasIntent(o.KeyHash) }) {
		return // it may belong to a read-only transaction, which says nothing about the next update
	}
	for _, o := range objects {
		if r.prepare != nil && o.IsWrittenBy(r.lockOwner) {
			q.executor.intents.RecordWrite(o.KeyHash, q.executor.Process.Now)
		} else {
			q.executor.intents.Remove(o.KeyHash)
		}
	}
	q.wakeIntentWaiters()
}

// wakeIntentWaiters runs the reads whose intents have ended. They then wait for the decisions of the votes so far.
func (q *requestQueue) wakeIntentWaiters() {
	q.intentWaiters = slices.DeleteFunc(q.intentWaiters, func(r *request) bool {
		wait := &r.intentWait
		wait.hasExpired = q.executor.Process.Now >= wait.expiresAt
		if !r.isFinished && !wait.hasExpired && q.hasIntent(wait.keyHash) {
			return false
		}
		r.barrier = q.replica.GetLastIndex()
		q.wake(r)
		return true
	})
}
