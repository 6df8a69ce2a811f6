package participant

import (
	"cmp"
	"time"

	"github.com/dalmoor-freight/qgraph/internal/base/wire"
	"github.com/dalmoor-freight/qgraph/internal/protocol/participant/advisory"
	"github.com/dalmoor-freight/qgraph/internal/protocol/participant/readset"
	"github.com/dalmoor-freight/qgraph/internal/storage"
)

// A longer queue would use up its leader's budget of waiting requests, which all other objects share.
const maxQueueLength = 3000

type advisoryLock = advisory.Lock[*request]

var lockRefused = &wire.Failure{
	Code: wire.Code_CODE_LOCKED, Message: "the advisory lock was released, or an older transaction is acquiring it",
}

func getAdvisoryOwner(h *lockOwner) advisory.Owner {
	return advisory.Owner{Transaction: h.Transaction, Priority: h.Priority}
}

func (l *leader) isHot(key string) bool { return l.hotKeys.IsHot(key, l.executor.Process.Now) }

func (l *leader) recordConflict(key string) { l.hotKeys.RecordConflict(key, l.executor.Process.Now) }

// acquireSharedLock reports whether r's transaction shares set, for lease from the grant.
// Otherwise r waits or is refused.
func (l *leader) acquireSharedLock(r *request, set *readset.Set, lease time.Duration) bool {
	if r.lock == nil {
		r.lock = &advisoryLock{Owner: getAdvisoryOwner(r.lockOwner), Shared: set, Timeout: lease, Waiter: r}
		r.lock.RequestedAt = cmp.Or(r.message.View.GetRequestedAt(), l.executor.Process.GetClusterTime())
		l.advisoryLocks.Add(r.lock)
	}
	return l.acquireLock(r)
}

// acquireLock reports whether r.lock is granted. Otherwise r waits or is refused.
func (l *leader) acquireLock(r *request) bool {
	if r.lock.IsGranted() {
		return true
	}
	r.barrier = l.replica.GetLastIndex()
	status := l.advisoryLocks.TryGrant(r.lock, l.executor.Process.Now)
	if status == advisory.Refused {
		l.refuse(r, lockRefused)
	}
	l.scheduleTicks()
	return status == advisory.Granted
}

// isLockRequestWaiting reports whether message is a copy of a request that is still queued, and whose response will
// answer both. Each reset of the link to from brings such a copy.
func (l *leader) isLockRequestWaiting(from uint32, message *wire.ShardRequest) bool {
	return l.advisoryLocks.HasWaiter(message.Lock.Transaction, func(r *request) bool {
		return !r.isFinished && r.from == from && r.message.GetId() == message.Id
	})
}

// evaluateLock answers a wire.ShardLock. r.holder has opened the objects of its reads, and then those of its keys.
func (l *leader) evaluateLock(r *request) {
	message := r.message.Lock
	reads := message.Part.GetReads()
	for i, o := range r.lockOwner.Entries {
		if i < len(reads) && reads[i].Counter == "" {
			l.loadHeader(r, o)
		} else {
			l.loadItem(r, o, wire.LocationOnly)
		}
	}
	if r.loadCount > 0 {
		return
	}
	response := &wire.ShardResponse{}
	for _, o := range r.lockOwner.Entries {
		response.Redirects = l.appendRedirect(response.Redirects, o, nil)
	}
	if len(response.Redirects) == 0 {
		if r.lock == nil && !l.enqueueLock(r) || !l.acquireLock(r) {
			return
		}
		if blocker := findUnreadableWriter(r.lockOwner.Entries, reads); blocker != nil {
			l.waitFor(r, blocker)
			return
		}
		if !l.loadChangedBodies(r, reads) {
			return
		}
		response.Items = l.listChangedBodies(r.lockOwner.Entries, reads)
	}
	l.executor.sendResponse(r.from, r.message, response)
	l.finish(r)
}

// enqueueLock refuses r and returns false if its grant would come after its timeout. An overloaded queue would
// otherwise serve only transactions that are about to time out.
func (l *leader) enqueueLock(r *request) bool {
	message := r.message.Lock
	if threshold := int(message.RedirectThreshold); threshold > 0 {
		if key, lockCount := l.advisoryLocks.FindLongestQueue(message.Keys); lockCount >= threshold {
			l.refuse(r, &wire.Failure{Code: wire.Code_CODE_LOCKED, QueueKey: key})
			return false
		}
	}
	r.lock = &advisoryLock{
		Owner: getAdvisoryOwner(r.lockOwner), Keys: message.Keys, HasOtherLocks: message.HasOtherLocks, Waiter: r,
		IsSlow: message.IsSlow, MayYield: message.MayYield,
	}
	if message.SharesReads {
		r.lock.Reads, r.lock.Shared = readset.New(message.Part), collectCounters(message.Part)
		r.lock.RequestedAt = l.executor.Process.GetClusterTime()
	}
	l.advisoryLocks.Add(r.lock)
	aheadCount, wait := l.advisoryLocks.EstimateWait(r.lock)
	isTooLate := wire.ExceedsTimeout(wait, message.TimeoutMs)
	if aheadCount < maxQueueLength && !isTooLate {
		return true
	}
	l.executor.Process.Counters.OverloadRefusals++
	l.refuse(r, wire.NewLockQueueFailure(message.Keys[0], aheadCount, !isTooLate))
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

// findUnreadableWriter returns a Prepare that changes one of the bodies of reads, and whose result is not known yet, or
// that waits to write any of objects. Blind writes would otherwise queue as Prepares, where they form no batches.
func findUnreadableWriter(objects []*object, reads []*wire.Read) *lockOwner {
	for i, o := range objects {
		if i < len(reads) && reads[i].Counter != "" {
			continue
		}
		if queued := o.FindQueuedWriter(""); queued != nil {
			return queued
		}
		if last, _ := o.FindLastWrite(); i < len(reads) && last != nil && !hasPreparedWrite(o) {
			return last.Owner
		}
	}
	return nil
}

func (l *leader) hasNewerBody(o *object, read *wire.Read) bool {
	last, _ := o.FindLastWrite()
	return read.Counter == "" && (!l.isReadCurrent(o, read) || last != nil && last.Owner.Version != read.Version)
}

// loadChangedBodies loads up to maxParallelLoads contents for listChangedBodies. It returns false if r has to wait for storage.
func (l *leader) loadChangedBodies(r *request, reads []*wire.Read) bool {
	for i := 0; i < len(reads) && r.loadedCount < maxParallelLoads; i++ {
		if o := r.lockOwner.Entries[i]; !o.Data.isBodyKnown && l.hasNewerBody(o, reads[i]) {
			l.load(r, o, storage.Bodies)
			r.loadedCount++
		}
	}
	return r.loadCount == 0
}

// listChangedBodies returns the newest copies of the bodies of reads that have other versions.
func (l *leader) listChangedBodies(objects []*object, reads []*wire.Read) (items []*wire.Item) {
	responseBytes := 0
	for i, read := range reads {
		o := objects[i]
		if !l.hasNewerBody(o, read) {
			continue
		}
		if read.Version != 0 && l.advisoryLocks.IsExclusive(o.Key) {
			l.recordConflict(o.Key)
		}
		if !o.Data.isBodyKnown { // it is past those that loadChangedBodies loads
			break
		}
		item := l.buildItem(o, "", 0)
		l.showPreparedWrite(o, item)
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
	return last != nil && !last.Owner.IsAborting && !last.Write.Delete && last.Write.Relocation == nil
}

// showPreparedWrite lets the next batch run while the previous one commits. It can commit only if the previous
// one does: see collectDependencies and isReadCurrent.
func (l *leader) showPreparedWrite(o *object, item *wire.Item) {
	if hasPreparedWrite(o) {
		last, _ := o.FindLastWrite()
		l.executor.Process.Counters.SpeculativeReads++
		item.Version, item.Absent, item.Content = last.Owner.Version, false, last.Write.Content
		item.Clock, item.SpeculativeBallot = nil, l.ballotTag
	}
}

// reportPreparedWrites sends the writes of a batch's vote to the front end of its lock, for the next grant.
func (l *leader) reportPreparedWrites(prepare *wire.Prepare, h *lockOwner) {
	if !prepare.HasAdvisoryLock || prepare.SessionServer == 0 || prepare.SessionServer == l.executor.Process.Server {
		return
	}
	response := &wire.ShardResponse{Id: prepare.Transaction, Shard: l.number}
	budget := maxRefusalBytes
	for _, write := range prepare.Part.Writes {
		if budget -= len(write.Key) + len(write.Content); budget >= 0 && !write.Delete && write.Relocation == nil {
			response.PreparedItems = append(response.PreparedItems, &wire.Item{
				Key: write.Key, Version: h.Version, Content: write.Content, SpeculativeBallot: l.ballotTag,
				Hot: l.isHot(write.Key), Location: l.getLocation(Body{Placement: write.Placement}),
			})
		}
	}
	if len(response.PreparedItems) > 0 {
		l.executor.Links.SendShardResponse(prepare.SessionServer, response)
	}
}

// admitWriter reports whether no advisory lock keeps the Prepare r from the lock table. Otherwise r waits or is refused.
func (l *leader) admitWriter(r *request) bool {
	if l.advisoryLocks.IsEmpty() {
		return true
	}
	writer := advisory.Writer[*request]{
		Owner: getAdvisoryOwner(r.lockOwner), Part: r.prepare.Part, Waiter: r, HasLock: r.prepare.HasAdvisoryLock,
		HasOtherShards: len(r.prepare.Participants) > 1, AttemptTime: r.prepare.AttemptTime,
		ClusterTime: l.executor.Process.GetClusterTime(), LockPriority: r.prepare.LockPriority,
	}
	status, lockedKeys := l.advisoryLocks.AdmitWriter(writer, l.executor.Process.Now)
	if status == advisory.Refused {
		for _, key := range lockedKeys {
			l.recordConflict(key)
		}
		l.executor.Process.Counters.LockRefusals++
		l.refuse(r, &wire.Failure{
			Code: wire.Code_CODE_LOCKED, Message: "another transaction holds an advisory lock", StaleKeys: lockedKeys,
			NeedsLock: true,
		})
	}
	return status == advisory.Granted
}

func (l *leader) releaseAdvisoryLocks(transaction uint64) {
	l.advisoryLocks.Release(transaction, l.executor.Process.Now)
}

// releaseLocksOfServer ends the advisory locks that a lost server holds or waits for. It can no longer release them.
func (l *leader) releaseLocksOfServer(server uint32) {
	if l.advisoryLocks.IsEmpty() {
		return
	}
	for _, r := range l.waiting {
		if r.lock != nil && r.from == server && !r.isFinished {
			l.refuse(r, lockRefused)
		}
	}
	l.advisoryLocks.RemoveAbandoned(l.executor.Process.Now, func(r *request) bool { return r.from == server })
	l.runRequests()
}

// leaveAdvisoryQueues ends the waits of r, which has finished. A granted lock outlives it.
func (l *leader) leaveAdvisoryQueues(r *request) {
	if r.lock != nil && !r.lock.IsGranted() {
		l.advisoryLocks.Remove(r.lock, l.executor.Process.Now)
	}
	if r.prepare != nil && !r.isOpen {
		l.advisoryLocks.RemoveWriter(r, l.executor.Process.Now)
	}
}

// HandleRelease ends or renews a transaction's advisory locks on a shard, and ends its tracker.
func (n *Executor) HandleRelease(release *wire.ShardRelease) {
	l := n.host.findLeader(release.Shard)
	if l == nil {
		return
	}
	transaction := release.Release.GetTransaction()
	l.trackers.Remove(transaction)
	if release.LeaseUs == 0 {
		l.releaseAdvisoryLocks(transaction)
	} else {
		l.advisoryLocks.Renew(transaction, n.Process.Now, time.Duration(release.LeaseUs)*time.Microsecond)
	}
	l.runRequests()
}
