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
func (p *preparer) acquireLocks(r *request) bool {
	found, part := r.newConflict(), r.prepare.Part
	p.objects.locks.FindConflicts(&found, part)
	_, _, adds := r.lockOwner.SplitEntries(part)
	for _, o := range adds {
		if o.Data.body.isAbsent() { // whether the object exists may be undecided
			o.FindConflicts(&found, locktable.Access{Mode: locktable.ReadBody})
		}
	}
	if found.Blocker != nil {
		p.waitOrDie(r, &found)
	}
	return found.Blocker == nil
}

func (p *preparer) waitOrDie(r *request, found *conflict) {
	if !r.isWaiting && len(r.prepare.Part.Reads) > 0 {
		for _, key := range found.Keys {
			if p.objects.locks.Find(key).IsWrittenBy(r.lockOwner) {
				p.objects.recordConflict(key)
			}
		}
	}
	// Its wait would keep objects on other shards locked, or a hot object's queue idle.
	if found.Blocker.IsOverdue && (found.HasOtherShards || wire.IsQueuePriority(r.prepare.Priority)) {
		p.requests.refuseAsOverdue(r, found.Blocker, r.listOverdueKeys())
		return
	}
	if !found.MustDie {
		p.requests.waitFor(r, found.Blocker)
		return
	}
	found.Blocker.Data.isContended = true
	p.scheduleTicks()
	failure := p.requests.checkPending(found.Blocker)
	if failure == nil {
		p.executor.Process.Counters.LockRefusals++
		// Without its cached copies the rerun reads, and so waits for the lock without holding any.
		failure = &wire.Failure{Code: wire.Code_CODE_LOCKED, Message: "an older transaction holds a lock", StaleKeys: found.Keys}
		failure.NeedsLock = slices.ContainsFunc(found.Keys, p.objects.isHot)
	}
	p.requests.refuse(r, failure)
}

// releaseLockRequests drops h's locks, and wakes those who wait for them.
func (q *requestQueue) releaseLockRequests(h *lockOwner) {
	q.objects.locks.Release(h)
	q.wakeWaiters(h)
}
