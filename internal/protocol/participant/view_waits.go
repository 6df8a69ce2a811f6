package participant

import (
	"time"

	"github.com/dalmoor-freight/qgraph/internal/base/wire"
	"github.com/dalmoor-freight/qgraph/internal/protocol/participant/readset"
)

// viewReader evaluates the steps of views (V1, V3).
type viewReader struct {
	term
	objects   *objectTable
	requests  *requestQueue
	loader    *objectLoader
	indexes   *indexChecker
	publisher *changePublisher
	log       *voteLog
	locker    *advisoryLocker
}

// After this many restarts, a copy keeps its shared lock until it is made.
const maxUnlockedRestarts = 2

// viewState is the part of a request that evaluates a wire.ShardView.
type viewState struct {
	set *readset.Set

	// isSettled is set if every write of set up to the request's barrier is decided, or is its own decision (V3).
	isSettled    bool
	restartCount int

	// For a tracked read set:
	tracker    *readset.Tracker
	knownCount uint64 // the changes that the front end has
	isCompared bool   // the stale ones among the added reads have been recorded as changes
}

// findLastWriter returns the last undecided vote that changes set and matches, or nil.
func (vl *voteLog) findLastWriter(set *readset.Set, matches func(*vote) bool) (last *lockOwner) {
	for v := range vl.allOpenVotes {
		if !v.areLocksReleased && matches(v) && set.IsChangedBy(v.Part) {
			last = v.lockOwner
		}
	}
	return last
}

// awaitWriter reports whether writer is nil. Otherwise r waits for it, or is refused.
func (q *requestQueue) awaitWriter(r *request, writer *lockOwner) bool {
	if writer != nil {
		q.waitFor(r, writer)
	}
	return writer == nil
}

// awaitEarlierWrites reports whether the writes of r's set up to its barrier are decided (S7). Otherwise r waits.
func (vr *viewReader) awaitEarlierWrites(r *request) bool {
	return vr.requests.awaitWriter(r, vr.log.findLastWriter(r.view.set, func(v *vote) bool { return v.index <= r.barrier }))
}

func (vr *viewReader) lockViewSet(r *request) bool {
	return vr.locker.acquireSharedLock(r, r.view.set, time.Duration(r.message.View.LockUs)*time.Microsecond)
}

// unlockViewSet ends the lock of r, if it has one.
func (vr *viewReader) unlockViewSet(r *request) {
	if r.lock != nil {
		vr.locker.advisoryLocks.Remove(r.lock, vr.executor.Process.Now)
		r.lock = nil
	}
}

// awaitLockedSet reports whether r has locked its set and no Prepare can change it any more, or that lock has
// expired. Otherwise r waits or is refused. It does not wait for a younger attempt that may itself be waiting for the
// view on another shard. The view's validation ends those locks, and then fails.
func (vr *viewReader) awaitLockedSet(r *request) bool {
	if !vr.lockViewSet(r) {
		return false
	}
	if r.lock.IsRemoved() {
		return true
	}
	mayWaitForView := func(attemptTime uint64, participants []uint32) bool {
		return len(participants) > 1 && attemptTime >= r.lock.RequestedAt
	}
	for _, queued := range vr.requests.waiting {
		if queued.prepare != nil && queued.isOpen && !queued.isFinished && r.view.set.IsChangedBy(queued.prepare.Part) &&
			!mayWaitForView(queued.prepare.AttemptTime, queued.prepare.Participants) {
			return vr.requests.awaitWriter(r, queued.lockOwner)
		}
	}
	return vr.requests.awaitWriter(r, vr.log.findLastWriter(r.view.set, func(v *vote) bool { return !mayWaitForView(v.AttemptTime, v.Participants) }))
}

// awaitCopy enforces V3. If isReady, the caller copies the committed items of r's set at once, and they need no
// validation if isAtomic. Otherwise r waits or is refused. hasGrown is set if the set has new items.
//
// r's barrier becomes the end of the log once the set is settled. The remaining writes commit in log order, and the
// last one wakes r before the next entry is applied. The committed items are then those at the barrier.
func (vr *viewReader) awaitCopy(r *request, hasGrown bool) (isReady, isAtomic bool) {
	state := r.view
	if state.isSettled && (hasGrown || vr.replica.GetAppliedIndex() > r.barrier) {
		state.isSettled = false
		state.restartCount++
	}
	if !state.isSettled {
		unsettled := vr.log.findLastWriter(state.set, func(v *vote) bool { return !v.Decided })
		keepsLock := state.restartCount >= maxUnlockedRestarts
		if unsettled != nil && r.lock != nil && r.lock.IsRemoved() {
			vr.executor.Process.Counters.ViewCopiesExpired++
			return vr.awaitEarlierWrites(r), false
		}
		if (unsettled != nil || keepsLock) && !vr.lockViewSet(r) || !vr.requests.awaitWriter(r, unsettled) {
			return false, false
		}
		state.isSettled, r.barrier = true, vr.replica.GetLastIndex()
		if !keepsLock {
			vr.unlockViewSet(r)
		}
	}
	return vr.awaitEarlierWrites(r), true
}

// sendViewResponse answers and ends r.
func (vr *viewReader) sendViewResponse(r *request, response *wire.ShardResponse) {
	if response.View.GetIsConfirmed() {
		vr.requests.sendOnceConfirmed(r.from, r.message, response)
	} else {
		vr.executor.sendResponse(r.from, r.message, response)
	}
	if r.message.View.Step == wire.ViewStep_VIEW_STEP_COPY {
		vr.unlockViewSet(r)
		if response.View.GetIsConfirmed() {
			vr.executor.Process.Counters.ViewCopies++
		}
	}
	vr.requests.finish(r)
}
