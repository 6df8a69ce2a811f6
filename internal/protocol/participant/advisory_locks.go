package participant

import (
	"cmp"
	"slices"
	"time"

	"github.com/dalmoor-freight/qgraph/internal/base/wire"
	"github.com/dalmoor-freight/qgraph/internal/protocol/participant/advisory"
	"github.com/dalmoor-freight/qgraph/internal/protocol/participant/readset"
	"github.com/dalmoor-freight/qgraph/internal/storage"
)

// advisoryLocker grants advisory locks, and keeps Prepares behind them.
type advisoryLocker struct {
	term
	objects       *objectTable
	requests      *requestQueue
	loader        *objectLoader
	advisoryLocks advisory.Table[*request]
}

// A longer queue would use up its leader's budget of waiting requests, which all other objects share.
const maxQueueLength = 3000

type advisoryLock = advisory.Lock[*request]

var lockRefused = &wire.Failure{
	Code: wire.Code_CODE_LOCKED, Message: "the advisory lock was released, or an older transaction is acquiring it",
}

func getAdvisoryOwner(h *lockOwner) advisory.Owner {
	return advisory.Owner{Transaction: h.Transaction, Priority: h.Priority}
}

func (t *objectTable) isHot(key string) bool { return t.hotKeys.IsHot(key, t.executor.Process.Now) }

func (t *objectTable) recordConflict(key string) {
	t.hotKeys.RecordConflict(key, t.executor.Process.Now)
}

// acquireSharedLock reports whether r's transaction shares set, for lease from the grant.
// Otherwise r waits or is refused.
func (al *advisoryLocker) acquireSharedLock(r *request, set *readset.Set, lease time.Duration) bool {
	if r.lock == nil {
		r.lock = &advisoryLock{Owner: getAdvisoryOwner(r.lockOwner), Shared: set, Timeout: lease, Waiter: r}
		r.lock.RequestedAt = cmp.Or(r.message.View.GetRequestedAt(), al.executor.Process.GetClusterTime())
		al.advisoryLocks.Add(r.lock)
	}
	return al.acquireLock(r)
}

// acquireLock reports whether r.lock is granted. Otherwise r waits or is refused.
func (al *advisoryLocker) acquireLock(r *request) bool {
	if r.lock.IsGranted() {
		return true
	}
	r.barrier = al.replica.GetLastIndex()
	status := al.advisoryLocks.TryGrant(r.lock, al.executor.Process.Now)
	if status == advisory.Refused {
		al.requests.refuse(r, lockRefused)
	}
	al.scheduleTicks()
	return status == advisory.Granted
}

// isLockRequestWaiting reports whether message is a copy of a request that is still queued, and whose response will
// answer both. Each reset of the link to from brings such a copy.
func (al *advisoryLocker) isLockRequestWaiting(from uint32, message *wire.ShardRequest) bool {
	return al.advisoryLocks.HasWaiter(message.Lock.Transaction, func(r *request) bool {
		return !r.isFinished && r.from == from && r.message.GetId() == message.Id
	})
}

// evaluateLock answers a wire.ShardLock. r.holder has opened the objects of its reads, and then those of its keys.
func (al *advisoryLocker) evaluateLock(r *request) {
	message := r.message.Lock
	if r.lock == nil && !al.enqueueLock(r) { // before any load, so that a release finds it
		return
	}
	reads := message.Part.GetReads()
	for i, o := range r.lockOwner.Entries {
		if i < len(reads) && reads[i].Counter == "" {
			al.loader.loadHeader(r, o)
		} else {
			al.loader.loadItem(r, o, wire.LocationOnly)
		}
	}
	if r.loadCount > 0 {
		return
	}
	response := &wire.ShardResponse{}
	for _, o := range r.lockOwner.Entries {
		response.Redirects = al.objects.appendRedirect(response.Redirects, o, nil)
	}
	if len(response.Redirects) == 0 {
		if keys := listOverdueKeys(r.lockOwner.Entries, reads); len(keys) > 0 { // its other objects would be idle while it waits
			al.requests.refuse(r, wire.NewOverdueFailure(keys))
			return
		}
		if !al.acquireLock(r) {
			return
		}
		if blocker := findUnreadableWriter(r); blocker != nil {
			al.requests.waitFor(r, blocker)
			return
		}
		if !al.loadChangedBodies(r, reads) {
			return
		}
		response.Items = al.listChangedBodies(r.lockOwner.Entries, message)
	}
	al.executor.sendResponse(r.from, r.message, response)
	al.requests.finish(r)
}

// enqueueLock refuses r and returns false if it belongs in another queue, or if its own is full.
func (al *advisoryLocker) enqueueLock(r *request) bool {
	message := r.message.Lock
	if threshold := int(message.RedirectThreshold); threshold > 0 {
		if key, lockCount := al.advisoryLocks.FindLongestQueue(message.Keys); lockCount >= threshold {
			al.requests.refuse(r, &wire.Failure{Code: wire.Code_CODE_LOCKED, QueueKey: key})
			return false
		}
	}
	r.lock = &advisoryLock{
		Owner: getAdvisoryOwner(r.lockOwner), Keys: message.Keys, HasOtherLocks: message.HasOtherLocks, Waiter: r,
		IsSlow: message.IsSlow, MayYield: message.MayYield,
	}
	if message.SharesReads {
		r.lock.Reads, r.lock.Shared = readset.New(message.Part), collectCounters(message.Part)
		r.lock.RequestedAt = al.executor.Process.GetClusterTime()
	}
	al.advisoryLocks.Add(r.lock)
	aheadCount := al.advisoryLocks.CountAhead(r.lock)
	if aheadCount < maxQueueLength {
		return true
	}
	al.executor.Process.Counters.OverloadRefusals++
	al.executor.Process.Counters.LockQueueRefusals++
	al.requests.refuse(r, wire.NewLockQueueFailure(message.Keys[0], aheadCount, true))
	return false
}

// collectCounters returns the counters that part reads, or nil. An Add takes no advisory lock, so it waits for those.
func collectCounters(part *wire.Part) (counters *readset.Set) {
	for _, read := range part.GetReads() {
		if read.Counter != "" {
			counters = cmp.Or(counters, &readset.Set{})
			counters.AddItem(readset.Name{Key: read.Key, Counter: read.Counter})
		}
	}
	return counters
}

// findUnreadableWriter returns a Prepare that changes one of the bodies that the lock request r reads, and whose result is not known yet, or
// that waits to write any of its objects. Blind writes would otherwise queue as Prepares, where they form no batches.
// Nothing keeps new writers from an object that the lock does not cover, so r waits only for those that arrived before it.
func findUnreadableWriter(r *request) *lockOwner {
	lock := r.message.Lock
	reads := lock.Part.GetReads()
	for i, o := range r.lockOwner.Entries {
		if i < len(reads) && reads[i].Counter != "" || isOmittedFromLock(lock, o) {
			continue
		}
		isAhead := func(writer *lockOwner) bool {
			return writer.Sequence < r.lockOwner.Sequence || lock.SharesReads || i >= len(reads) || slices.Contains(lock.Keys, o.Key)
		}
		if queued := o.FindQueuedWriter(""); queued != nil && isAhead(queued) {
			return queued
		}
		if last, _ := o.FindLastWrite(); i < len(reads) && last != nil && !hasPreparedWrite(o) && isAhead(last.Owner) {
			return last.Owner
		}
	}
	return nil
}

func isOmittedFromLock(lock *wire.ShardLock, o *object) bool {
	return lock.OmitsMoving && isMoving(o) && (len(lock.Keys) == 0 || o.Key != lock.Keys[0])
}

func (t *objectTable) hasNewerBody(o *object, read *wire.Read) bool {
	last, _ := o.FindLastWrite()
	return read.Counter == "" && (!t.isReadCurrent(o, read) || last != nil && last.Owner.Version != read.Version)
}

// loadChangedBodies loads up to maxParallelLoads contents for listChangedBodies. It returns false if r has to wait for storage.
func (al *advisoryLocker) loadChangedBodies(r *request, reads []*wire.Read) bool {
	for i := 0; i < len(reads) && r.loadedCount < maxParallelLoads; i++ {
		if o := r.lockOwner.Entries[i]; !o.Data.isBodyKnown && al.objects.hasNewerBody(o, reads[i]) {
			al.loader.load(r, o, storage.Bodies)
			r.loadedCount++
		}
	}
	return r.loadCount == 0
}

// listChangedBodies returns the newest copies of the bodies that lock has read with other versions.
func (al *advisoryLocker) listChangedBodies(objects []*object, lock *wire.ShardLock) (items []*wire.Item) {
	responseBytes := 0
	for i, read := range lock.Part.GetReads() {
		o := objects[i]
		if isOmittedFromLock(lock, o) {
			items = append(items, &wire.Item{Key: o.Key})
			continue
		}
		if !al.objects.hasNewerBody(o, read) {
			continue
		}
		if read.Version != 0 && al.advisoryLocks.IsExclusive(o.Key) {
			al.objects.recordConflict(o.Key)
		}
		if !o.Data.isBodyKnown { // it is past those that loadChangedBodies loads
			break
		}
		item := al.objects.buildItem(o, "", 0)
		al.objects.showPreparedWrite(o, item)
		items = append(items, item)
		responseBytes += len(item.Content)
		if responseBytes > maxResponseBytes {
			break
		}
	}
	return items
}

// hasPreparedWrite reports whether the last undecided write of o's body has a content that may be read.
func hasPreparedWrite(o *object) bool {
	last, _ := o.FindLastWrite()
	return last != nil && !last.Owner.IsAborting && !last.Owner.IsOverdue && !last.Write.Delete && last.Write.Relocation == nil
}

// showPreparedWrite lets the next batch run while the previous one commits. It can commit only if the previous
// one does: see collectDependencies and isReadCurrent.
func (t *objectTable) showPreparedWrite(o *object, item *wire.Item) {
	if hasPreparedWrite(o) {
		last, _ := o.FindLastWrite()
		t.executor.Process.Counters.SpeculativeReads++
		item.Version, item.Absent, item.Content = last.Owner.Version, false, last.Write.Content
		item.Clock, item.SpeculativeBallot = nil, t.ballotTag
	}
}

// reportPreparedWrites sends the writes of a batch's vote to the front end of its lock, for the next grant.
func (al *advisoryLocker) reportPreparedWrites(prepare *wire.Prepare, h *lockOwner) {
	if !prepare.HasAdvisoryLock || prepare.SessionServer == 0 || prepare.SessionServer == al.executor.Process.Server {
		return
	}
	response := &wire.ShardResponse{Id: prepare.Transaction, Shard: al.number}
	budget := maxRefusalBytes
	for _, write := range prepare.Part.Writes {
		if budget -= len(write.Key) + len(write.Content); budget >= 0 && !write.Delete && write.Relocation == nil {
			response.PreparedItems = append(response.PreparedItems, &wire.Item{
				Key: write.Key, Version: h.Version, Content: write.Content, SpeculativeBallot: al.objects.ballotTag,
				Hot: al.objects.isHot(write.Key), Location: al.objects.getLocation(Body{Placement: write.Placement}),
			})
		}
	}
	if len(response.PreparedItems) > 0 {
		al.executor.Links.SendShardResponse(prepare.SessionServer, response)
	}
}

// admitWriter reports whether no advisory lock keeps the Prepare r from the lock table. Otherwise r waits or is refused.
func (al *advisoryLocker) admitWriter(r *request) bool {
	if al.advisoryLocks.IsEmpty() {
		return true
	}
	writer := advisory.Writer[*request]{
		Owner: getAdvisoryOwner(r.lockOwner), Part: r.prepare.Part, Waiter: r, HasLock: r.prepare.HasAdvisoryLock,
		HasOtherShards: len(r.prepare.Participants) > 1, AttemptTime: r.prepare.AttemptTime,
		ClusterTime: al.executor.Process.GetClusterTime(), LockPriority: r.prepare.LockPriority, KeepsLock: r.prepare.KeepsAdvisoryLock,
	}
	status, lockedKeys := al.advisoryLocks.AdmitWriter(writer, al.executor.Process.Now)
	if status == advisory.Refused {
		for _, key := range lockedKeys {
			al.objects.recordConflict(key)
		}
		al.executor.Process.Counters.LockRefusals++
		al.requests.refuse(r, &wire.Failure{
			Code: wire.Code_CODE_LOCKED, Message: "another transaction holds an advisory lock", StaleKeys: lockedKeys,
			NeedsLock: true,
		})
	}
	if status == advisory.Waiting && writer.HasOtherShards && wire.IsQueuePriority(writer.Priority) {
		batch := al.executor.Links.Send(r.from) // the lock's owner may be waiting for the vote of another shard
		batch.ContendedRuns = append(batch.ContendedRuns, r.prepare.Run)
	}
	return status == advisory.Granted
}

func (al *advisoryLocker) releaseAdvisoryLocks(transaction uint64) {
	al.advisoryLocks.Release(transaction, al.executor.Process.Now)
}

// releaseLocksOfServer ends the advisory locks that a lost server holds or waits for. It can no longer release them.
func (al *advisoryLocker) releaseLocksOfServer(server uint32) {
	if al.advisoryLocks.IsEmpty() {
		return
	}
	for _, r := range al.requests.waiting {
		if r.lock != nil && r.from == server && !r.isFinished {
			al.requests.refuse(r, lockRefused)
		}
	}
	al.advisoryLocks.RemoveAbandoned(al.executor.Process.Now, func(r *request) bool { return r.from == server })
	al.requests.runRequests()
}

// leaveAdvisoryQueues ends the waits of r, which has finished. A granted lock outlives it.
func (al *advisoryLocker) leaveAdvisoryQueues(r *request) {
	if r.lock != nil && !r.lock.IsGranted() {
		al.advisoryLocks.Remove(r.lock, al.executor.Process.Now)
	}
	if r.prepare != nil && !r.isOpen {
		al.advisoryLocks.RemoveWriter(r, al.executor.Process.Now)
	}
}

// HandleRelease ends or renews a transaction's advisory locks on a shard, and ends its tracker.
func (n *Executor) HandleRelease(release *wire.ShardRelease) {
	l := n.host.findLeader(release.Shard)
	if l == nil {
		return
	}
	transaction := release.Release.GetTransaction()
	l.publisher.trackers.Remove(transaction)
	if release.LeaseUs == 0 {
		l.locker.releaseAdvisoryLocks(transaction)
	} else {
		l.locker.advisoryLocks.Renew(transaction, n.Process.Now, time.Duration(release.LeaseUs)*time.Microsecond)
	}
	l.requests.runRequests()
}
