package participant

import (
	"slices"

	"github.com/dalmoor-freight/qgraph/internal/base/wire"
	"github.com/dalmoor-freight/qgraph/internal/protocol/participant/locktable"
)

func (r *request) newConflict() conflict {
	return conflict{Requester: r.lockOwner, HasOtherShards: len(r.prepare.Participants) > 1}
}

// acquireLocks reports whether nothing blocks the Prepare r. Otherwise r waits or is refused.
func (l *leader) acquireLocks(r *request) bool {
	found, part := r.newConflict(), r.prepare.Part
	l.locks.FindConflicts(&found, part)
	_, _, adds := r.lockOwner.SplitEntries(part)
	for _, o := range adds {
		if o.Data.body.isAbsent() { // whether the object exists may be undecided
			o.FindConflicts(&found, locktable.Access{Mode: locktable.ReadBody})
		}
	}
	if found.Blocker != nil {
		l.waitOrDie(r, &found)
	}
	return found.Blocker == nil
}

func (l *leader) waitOrDie(r *request, found *conflict) {
	if !r.isWaiting && len(r.prepare.Part.Reads) > 0 {
		for _, key := range found.Keys {
			if l.locks.Find(key).IsWrittenBy(r.lockOwner) {
				l.recordConflict(key)
			}
		}
	}
	if !found.MustDie {
		l.waitFor(r, found.Blocker)
		return
	}
	found.Blocker.Data.isContended = true
	l.scheduleTicks()
	failure := l.checkPending(found.Blocker)
	if failure == nil {
		l.executor.Process.Counters.LockRefusals++
		// Without its cached copies the rerun reads, and so waits for the lock without holding any.
		failure = &wire.Failure{Code: wire.Code_CODE_LOCKED, Message: "an older transaction holds a lock", StaleKeys: found.Keys}
		failure.NeedsLock = slices.ContainsFunc(found.Keys, l.isHot)
	}
	l.refuse(r, failure)
}

// releaseLockRequests drops h's locks, and wakes those who wait for them.
func (l *leader) releaseLockRequests(h *lockOwner) {
	l.locks.Release(h)
	l.wakeWaiters(h)
}
