package participant

import (
	"github.com/dalmoor-freight/qgraph/internal/base/keyspace"
	"github.com/dalmoor-freight/qgraph/internal/base/wire"
	"github.com/dalmoor-freight/qgraph/internal/protocol/participant/readset"
	"github.com/dalmoor-freight/qgraph/internal/protocol/view"
)

// maxTrackedItems bounds the tracked read sets of an executor and their changes.
const maxTrackedItems = 5 * keyspace.MaxReadObjects / 2

var (
	trackerRemoved = &wire.Failure{Code: wire.Code_CODE_RETRY, Message: "the leader has stopped tracking the read set"}
	rangeExpired   = &wire.Failure{Code: wire.Code_CODE_STALE, Message: "the leader lacks the changes of a scanned range"}
)

// evaluateChanges answers a wire.ShardView for a tracked read set with the items that have changed (V1).
func (vr *viewReader) evaluateChanges(r *request) {
	if r.view == nil && !vr.openTracker(r) || !vr.compareAddedReads(r) {
		return
	}
	tracker := r.view.tracker
	changes, found := tracker.ListChanges(r.view.knownCount)
	if tracker.IsRemoved() || !found {
		vr.requests.refuse(r, trackerRemoved)
		return
	}
	response := &wire.ShardResponse{View: &wire.ShardViewResult{Tracker: tracker.ID}}
	if r.message.View.Step == wire.ViewStep_VIEW_STEP_REGISTER {
		vr.sendViewResponse(r, response)
		return
	}
	for _, name := range changes[len(r.lockOwner.Entries):min(len(changes), view.SliceItems)] {
		vr.objects.locks.Open(r.lockOwner, name.Key)
	}
	getItem := func(index int) storedItem { return storedItem{r.lockOwner.Entries[index], changes[index].Counter} }
	r.loadedCount, r.loadedBytes = 0, 0 // the items may have grown during a wait
	if !vr.loader.loadItems(r, len(r.lockOwner.Entries), maxResponseBytes, getItem) {
		return
	}
	response.Truncated = r.loadedCount < len(changes)
	isReady, isCurrent := vr.awaitStep(r, len(changes) > 0, response.Truncated)
	if !isReady || r.loadedBytes >= largeReadBytes && r.lock == nil && !vr.requests.chargeResponse(r, r.loadedBytes, r.loadedBytes) {
		return
	}
	for index, o := range r.lockOwner.Entries[:r.loadedCount] {
		name := changes[index]
		tracker.MarkReported(name)
		if vr.objects.isElsewhere(o) {
			response.Redirects = vr.objects.appendRedirect(response.Redirects, o, &wire.Read{Key: name.Key, Counter: name.Counter})
		} else {
			response.Items = append(response.Items, vr.objects.buildItem(o, name.Counter, r.from))
		}
	}
	response.View.IsConfirmed, response.View.ChangeCount = isCurrent, r.view.knownCount+uint64(r.loadedCount)
	response.View.RangeChangeCount = vr.publisher.scannedRanges.GetChangeCount()
	vr.sendViewResponse(r, response)
}

// openTracker adds the reads and ranges of r to its view's tracker, or refuses r and returns false.
func (vr *viewReader) openTracker(r *request) bool {
	if failure := vr.indexes.checkEntryRanges(r.message.View.Added.GetRanges()); failure != nil {
		vr.requests.refuse(r, failure)
		return false
	}
	tracker, knownCount := vr.publisher.trackers.Open(r.message.View, vr.executor.Process.Now)
	r.view = &viewState{set: &tracker.Set, tracker: tracker, knownCount: knownCount}
	hasAllChanges := vr.publisher.scannedRanges.VisitChanges(r.message.View.Added.GetRanges(), func(key string) bool {
		vr.publisher.trackers.RecordChange(tracker, readset.Name{Key: key})
		return true
	})
	if !hasAllChanges {
		vr.requests.refuse(r, rangeExpired)
	}
	return hasAllChanges
}

// compareAddedReads records the stale reads of r as changes, once. It returns false if r has to wait for storage.
func (vr *viewReader) compareAddedReads(r *request) bool {
	if r.view.isCompared {
		return true
	}
	reads := r.message.View.Added.GetReads()
	for index, o := range r.lockOwner.Entries {
		vr.loader.loadVersion(r, o, reads[index].Counter)
	}
	if r.loadCount > 0 {
		return false
	}
	for index, o := range r.lockOwner.Entries {
		read := reads[index]
		version, isAbsent := vr.objects.getVersion(o, read.Counter)
		if vr.objects.isElsewhere(o) || version != read.Version || isAbsent != read.Absent {
			vr.publisher.trackers.RecordChange(r.view.tracker, readset.Name{Key: read.Key, Counter: read.Counter})
		}
	}
	vr.objects.locks.Close(r.lockOwner)
	r.view.isCompared = true
	return true
}

// awaitStep reports whether r may copy its changes now, and whether those then bring the whole set up to date
// without a further validation. Unless isReady, r waits or is refused.
func (vr *viewReader) awaitStep(r *request, hasChanges, isTruncated bool) (isReady, isCurrent bool) {
	switch message := r.message.View; {
	case message.Step == wire.ViewStep_VIEW_STEP_LOCK:
		return vr.awaitLockedSet(r), false
	case message.Step == wire.ViewStep_VIEW_STEP_VALIDATE:
		isReady = hasChanges || vr.awaitEarlierWrites(r)
		if isReady && !message.KeepsLock {
			vr.locker.releaseAdvisoryLocks(message.Id)
		}
		return isReady, !hasChanges
	case isTruncated:
		return true, false
	case message.Step == wire.ViewStep_VIEW_STEP_COPY:
		return vr.awaitCopy(r, false)
	}
	return vr.awaitEarlierWrites(r), false
}
