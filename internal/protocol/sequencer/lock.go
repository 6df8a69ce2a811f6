package sequencer

import (
	"slices"
	"time"

	"github.com/dalmoor-freight/qgraph/internal/base/rwset"
	"github.com/dalmoor-freight/qgraph/internal/base/wire"
)

// lockState is the state of a Lock.
type lockState uint8

const (
	// lockNeeded: no run starts, and the queue waits for its batches, which the lock would refuse.
	lockNeeded lockState = iota
	// lockRequested: no run starts, and the queue waits for the grant.
	lockRequested
	// lockGranted: the members run, and then later transactions that use only the queue's shard. Their batch ends the lock.
	lockGranted
)

// Lock is one advisory lock on all that the waiting transactions of a queue have used in their last runs. It gives them
// one attempt that no other writer can make stale, and one place in the order of the other writers' locks.
type Lock struct {
	// Request has no Member.
	Request *wire.LockRequest

	state     lockState
	queue     *queue
	wasWasted bool           // the refused batch had a lock too
	members   []*Transaction // that have not been merged yet; see advanceLock
	grant     *wire.LockGrant
	closesAt  time.Duration
}

// advanceLock makes the next transition of the lock of q, if it is due.
func (s *Sequencer) advanceLock(q *queue) {
	lock := q.lock
	switch lock.state {
	case lockNeeded:
		s.closeBatch(q)
		if len(q.batches) == 0 && q.turn == nil {
			s.requestLock(q)
		}
	case lockRequested:
	case lockGranted:
		for len(lock.members) > 0 && lock.members[0].lock != lock {
			lock.members = lock.members[1:]
		}
		isComplete := len(lock.members) == 0 && len(q.waiting) == 0 && q.turn == nil
		if !isComplete && !q.open.isFull() && s.now < lock.closesAt {
			return
		}
		if q.open == nil {
			s.environment.ReleaseLock(lock.grant)
		}
		s.closeBatch(q)
		q.lock = nil
	}
}

// requestLock lists the keys of as many waiting transactions as one batch takes.
//
// It detaches one that would add another shard's hot object. The locks of all queues on such objects would overlap, and
// only one could run at a time.
func (s *Sequencer) requestLock(q *queue) {
	lock, keys := q.lock, lockedKeys{}
	// RunsAlone locks all shards, and ConflictCount the reads too.
	request := &wire.LockRequest{RunsAlone: true, ConflictCount: 2, RoundTripUs: uint32(s.commitTime.Microseconds())}
	addsHotKey := func(access *rwset.Access) bool {
		return access.IsHot && access.HasChange() && access.Shard != s.shard && keys[access.Key] == nil
	}
	q.waiting = slices.DeleteFunc(q.waiting, func(t *Transaction) (isDetached bool) {
		switch {
		case len(t.Accesses) == 0 || len(lock.members) >= maxBatchMembers || len(keys) >= maxBatchKeys:
		case len(lock.members) > 0 && t.hasAccess(addsHotKey):
			s.finish(t, Detached)
			return true
		default:
			t.lock, lock.members = lock, append(lock.members, t)
			request.RunUs += uint32(t.RunTime.Microseconds())
			keys.addAccesses(request, t.Accesses)
		}
		return false
	})
	if len(lock.members) == 0 {
		q.lock = nil
		return
	}
	if request.Priority = lock.members[0].Priority; lock.wasWasted {
		request.GrantCount = uint32(lock.members[0].retryCount) // lengthens the lease
	}
	if key := keys.findMostWritten(request); key != "" {
		request.ContendedKeys = []string{key}
	}
	lock.state, lock.Request = lockRequested, request
	s.environment.RequestLock(lock)
}

// lockedKeys has the keys of a wire.LockRequest.
type lockedKeys map[string]*lockedKey

type lockedKey struct {
	part        *wire.Part
	writerCount int
}

func (keys lockedKeys) addAccesses(request *wire.LockRequest, accesses []rwset.Access) {
	for i := range accesses {
		access := &accesses[i]
		key := keys[access.Key]
		if key == nil {
			key = &lockedKey{part: wire.OpenPart(&request.Parts, access.Shard)}
			// The version matches no body, so the grant has all of them.
			keys[access.Key], key.part.Reads = key, append(key.part.Reads, &wire.Read{Key: access.Key})
		}
		if access.HasChange() {
			if key.writerCount++; key.writerCount == 1 {
				key.part.Writes = append(key.part.Writes, &wire.Write{Key: access.Key})
			}
		}
	}
}

func (keys lockedKeys) findMostWritten(request *wire.LockRequest) (key string) {
	highestCount := 0
	for _, part := range request.Parts {
		for _, write := range part.Writes {
			if count := keys[write.Key].writerCount; count > highestCount {
				key, highestCount = write.Key, count
			}
		}
	}
	return key
}

// FinishLockRequest takes the grant of lock, or nil if there is none, and the current bodies of its objects. It keeps both.
func (s *Sequencer) FinishLockRequest(lock *Lock, grant *wire.LockGrant, items []*wire.Item, now time.Duration) {
	s.now = now
	q := lock.queue
	if grant == nil {
		q.lock = nil
	} else {
		// The other half of the lease is for the last run and the commit.
		lock.state, lock.grant = lockGranted, grant
		lock.closesAt = now + min(time.Duration(grant.LeaseUs)*time.Microsecond/2, s.getStallTimeout())
		s.addCopies(q, items)
		for _, t := range q.waiting {
			t.deferralCount = 0
		}
	}
	s.advanceQueue(q)
}

// isCoveredByLock reports whether the run of t may join the batch of its queue's granted lock. Any other could have a
// stale read on another shard.
func (s *Sequencer) isCoveredByLock(t *Transaction) bool {
	return t.lock == t.getQueue().lock || !t.hasAccess(func(access *rwset.Access) bool { return access.Shard != s.shard })
}
