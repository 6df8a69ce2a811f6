package sequencer

import (
	"bytes"
	"cmp"
	"slices"
	"time"

	"github.com/dalmoor-freight/qgraph/internal/base/keyspace"
	"github.com/dalmoor-freight/qgraph/internal/base/rwset"
	"github.com/dalmoor-freight/qgraph/internal/base/wire"
)

// maxAttempts bounds the attempts of one batch, which is sent again if objects have moved or index entries were wrong.
const maxAttempts = 4

func (s *Sequencer) sendBatch(b *Batch) {
	b.seal()
	b.state, b.sentAt, b.AttemptCount = batchSent, s.now, 1
	s.environment.StartAttempt(b)
}

// FinishAttempt takes the response to the attempt of b, whose parts were on shards. It keeps no memory of response.
func (s *Sequencer) FinishAttempt(b *Batch, shards []uint32, response *wire.Response, now time.Duration) {
	s.now = now
	switch failure := response.Failure; {
	case failure == nil:
		s.commitBatch(b, b.recordVersions(shards, response))
	case failure.Code == wire.Code_CODE_IN_DOUBT:
		s.handleDoubt(b)
	case b.AttemptCount < maxAttempts && (failure.HasWrongEntries || len(failure.Redirects) > 0):
		b.applyRedirects(failure.Redirects)
		b.AttemptCount++
		s.environment.StartAttempt(b)
		return
	default:
		s.handleRefusal(b, failure)
	}
	b.Members, b.objects = nil, nil
	for _, q := range slices.Clone(s.queues) { // a batch can have successors in any of them
		s.advanceQueue(q)
	}
}

// applyRedirects prepares b for another attempt. A move keeps an object's version, so no member has to run again (P3).
func (b *Batch) applyRedirects(redirects []*wire.Redirect) {
	for _, redirect := range redirects {
		if o := b.findObject(redirect.Read.Key); o != nil {
			o.Shard, o.Location = redirect.Shard, wire.EncodeLocation(redirect.Shard)
		}
	}
}

// recordVersions returns false if response lacks the version of a put, as after a failover.
func (b *Batch) recordVersions(shards []uint32, response *wire.Response) (isComplete bool) {
	if b.queue == nil {
		return false
	}
	for _, item := range response.Items { // the front end has changed the parts
		if o := b.findObject(item.Key); o != nil && o.IsPut {
			o.committedVersion, o.Location, o.Shard = item.Version, item.Location, wire.DecodeLocation(item.Location, 0)
		}
	}
	clock := bytes.Clone(response.Clock)
	isComplete = true
	for _, o := range b.objects {
		if o.IsPut && len(response.Versions) == len(shards) {
			index, _ := slices.BinarySearch(shards, o.Shard)
			o.committedVersion = response.Versions[index]
		}
		o.clock, o.overwritten = clock, nil
		isComplete = isComplete && (!o.IsPut || o.committedVersion != 0)
	}
	return isComplete
}

// commitBatch answers the members of b. Unless hasVersions, no batch can follow it.
func (s *Sequencer) commitBatch(b *Batch, hasVersions bool) {
	for _, o := range b.objects {
		if o.source != nil && o.HasChange() {
			o.source.isRemoved = true
		}
		o.source = nil
	}
	if q := b.queue; q != nil {
		const smoothing = 8
		s.commitTime = cmp.Or(s.commitTime, s.now-b.sentAt)
		s.commitTime += (s.now - b.sentAt - s.commitTime) / smoothing
		if hasVersions && b.state != batchFinished {
			q.copies.commitCount += len(b.Members)
			for _, o := range b.objects {
				if o.IsPut {
					s.keepCopy(q, o)
				}
			}
		}
	}
	s.endBatch(b, hasVersions)
	for _, t := range b.Members {
		s.finish(t, Committed)
	}
}

// endBatch ends every wait for b, unless that has happened. Its successors are sent if isCommitted, and otherwise run again.
func (s *Sequencer) endBatch(b *Batch, isCommitted bool) {
	if b.state == batchFinished {
		return
	}
	b.state = batchFinished
	for _, predecessor := range b.predecessors {
		predecessor.successors = removeBatch(predecessor.successors, b)
	}
	for len(b.successors) > 0 {
		successor := b.successors[0]
		b.successors, successor.predecessors = b.successors[1:], removeBatch(successor.predecessors, b)
		if !isCommitted {
			s.cancelBatch(successor)
		} else if successor.state == batchClosed && len(successor.predecessors) == 0 {
			s.sendBatch(successor)
		}
	}
	s.overlay.removeBatch(b, isCommitted)
	if q := b.queue; q != nil {
		q.batches = removeBatch(q.batches, b)
		if q.open == b {
			q.open = nil
		}
	}
	for _, t := range b.blocked {
		s.resume(t)
	}
	b.predecessors, b.blocked = nil, nil
}

func removeBatch(batches []*Batch, b *Batch) []*Batch {
	return slices.DeleteFunc(batches, func(other *Batch) bool { return other == b })
}

// cancelBatch makes the members of b, which has not been sent, run again.
func (s *Sequencer) cancelBatch(b *Batch) {
	s.endBatch(b, false)
	if b.Lock != nil {
		s.environment.ReleaseLock(b.Lock)
	}
	for _, t := range b.Members {
		s.enqueue(t)
	}
}

// abandonStalledBatches lets q go on without the attempts that have taken too long.
func (s *Sequencer) abandonStalledBatches(q *queue) {
	for _, b := range slices.Clone(q.batches) {
		if b.state == batchSent && s.now-b.sentAt > s.getStallTimeout() {
			s.endBatch(b, false)
		}
	}
}

// handleDoubt runs the members without writes again. The clients of the others resolve them (C1).
func (s *Sequencer) handleDoubt(b *Batch) {
	s.endBatch(b, false)
	for _, t := range b.Members {
		if t.HasWrites() {
			s.finish(t, InDoubt)
		} else {
			s.joinQueue(t, s.findRerunQueue(b, nil))
			s.retry(t)
		}
	}
}

// findRerunQueue returns the queue in which the members of b run again. refusedKeys may name it.
func (s *Sequencer) findRerunQueue(b *Batch, refusedKeys []string) *queue {
	for _, t := range b.Members {
		if q := t.getQueue(); q != nil {
			return q
		}
	}
	if slices.Contains(s.queues, b.queue) {
		return b.queue
	}
	for _, key := range refusedKeys {
		if q := s.queuesByKey[key]; q != nil {
			return q
		}
	}
	return s.openQueue(b.Members[0].Key)
}

// handleRefusal runs the members of b again. After a conflict they do so under an advisory lock, unless one
// transaction has met its first. After any other failure but a transient abort, one that may have caused two is detached.
func (s *Sequencer) handleRefusal(b *Batch, failure *wire.Failure) {
	keys := ListRefusedKeys(failure)
	isCause := s.findCauses(b, keys, failure)
	first := b.Members[0]
	q := s.findRerunQueue(b, keys)
	needsLock := failure.IsConflict() && (failure.NeedsLock || len(b.Members) > 1 || first.retryCount > 0)
	s.endBatch(b, false)
	for _, t := range b.Members {
		s.joinQueue(t, q)
		switch {
		case !isCause(t):
			s.enqueue(t)
		case failure.IsConflict() || isTransientAbort(failure, keys):
			s.retry(t)
		case t.hasFailed:
			s.finish(t, Detached)
		default:
			t.hasFailed = true
			s.enqueue(t)
		}
	}
	for _, key := range keys {
		if o := s.overlay.bodies.Get(keyspace.HashKey(key), key); o != nil && !o.isUnfinished() {
			s.overlay.removeBody(o)
		}
	}
	if needsLock && q.lock == nil {
		q.lock, q.isContended = &Lock{queue: q, wasWasted: b.Lock != nil}, true
	}
}

// isTransientAbort reports whether failure, which names keys, has no cause in a member, as when a participant has answered
// too late. Members that were detached for it would compete with their own queue for its objects.
func isTransientAbort(failure *wire.Failure, keys []string) bool {
	return failure.Code == wire.Code_CODE_RETRY && len(keys) == 0 && failure.UnavailableShard == nil && !failure.HasWrongEntries
}

// ListRefusedKeys returns the keys that failure names, in ascending order.
func ListRefusedKeys(failure *wire.Failure) []string {
	keys := slices.Clone(failure.StaleKeys)
	for _, item := range failure.Items {
		keys = append(keys, item.Key)
	}
	for _, redirect := range failure.Redirects {
		keys = append(keys, redirect.Read.Key)
	}
	if key := cmp.Or(failure.UniqueViolation.GetKey(), failure.Key); key != "" {
		keys = append(keys, key)
	}
	slices.Sort(keys)
	return keys
}

// findCauses returns the narrowest test that finds a member of b that may have caused failure, which names sortedKeys.
func (s *Sequencer) findCauses(b *Batch, sortedKeys []string, failure *wire.Failure) (isCause func(*Transaction) bool) {
	isNamed := func(access *rwset.Access) bool {
		_, found := slices.BinarySearch(sortedKeys, access.Key)
		return found || failure.UnavailableShard != nil && *failure.UnavailableShard == access.Shard
	}
	needsOtherShard := func(access *rwset.Access) bool {
		return access.Shard != s.shard || access.GroupChange != nil || access.IsDelete
	}
	for _, isMatch := range []func(*rwset.Access) bool{isNamed, needsOtherShard} {
		isCause := func(t *Transaction) bool { return t.hasAccess(isMatch) }
		if slices.ContainsFunc(b.Members, isCause) {
			return isCause
		}
	}
	return func(*Transaction) bool { return true }
}
