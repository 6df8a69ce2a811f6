package participant

import (
	"cmp"
	"time"

	"github.com/dalmoor-freight/qgraph/internal/base/wire"
	"github.com/dalmoor-freight/qgraph/internal/protocol/participant/locktable"
	"github.com/dalmoor-freight/qgraph/internal/protocol/participant/readset"
)

// maxResponseBytes bounds the objects of one response, apart from the last.
const maxResponseBytes = 1 << 20

func getCounterName(read *wire.ReadRequest, index int) string {
	if len(read.Counters) == 0 {
		return ""
	}
	return read.Counters[index]
}

func (l *leader) handleShardRequest(from uint32, message *wire.ShardRequest) {
	priority, transaction := message.Read.GetPriority(), message.Read.GetTransaction()
	if message.Lock != nil {
		if l.isLockRequestWaiting(from, message) {
			return
		}
		priority, transaction = message.Lock.Priority, message.Lock.Transaction
	}
	if message.View != nil {
		priority, transaction = message.View.Priority, message.View.Id
	}
	r := l.executor.pool.takeRequest(message)
	if len(message.Read.GetKeys()) == 0 {
		r.message.Read = nil
	}
	r.from, r.lockOwner = from, l.locks.InitializeOwner(&r.ownLockOwner, priority, transaction)
	l.startRequest(r)
	l.executor.pool.releaseRequest(r)
}

// openObjects opens the objects of r's ShardRequest.
func (l *leader) openObjects(r *request) {
	message, read := r.message, r.message.Read
	for _, write := range message.Measure.GetWrites() {
		l.locks.Open(r.lockOwner, write.Key)
	}
	for _, add := range message.Measure.GetAdds() {
		l.locks.Open(r.lockOwner, add.Key)
	}
	for _, key := range read.GetKeys() {
		l.locks.Open(r.lockOwner, key)
	}
	for _, validated := range message.Validate.GetReads() {
		l.locks.Open(r.lockOwner, validated.Key)
	}
	for _, compared := range message.Lock.GetPart().GetReads() {
		l.locks.Open(r.lockOwner, compared.Key)
	}
	for _, added := range message.View.GetAdded().GetReads() {
		l.locks.Open(r.lockOwner, added.Key)
	}
	for _, key := range message.Lock.GetKeys() {
		l.locks.Open(r.lockOwner, key)
	}
}

// holdItems reports whether the read r has a shared lock on its items, which no Prepare is about to change.
// Otherwise r waits or is refused.
func (l *leader) holdItems(r *request) bool {
	read, set := r.message.Read, new(readset.Set)
	for i := 0; r.lock == nil && i < len(read.Keys); i++ {
		set.AddItem(readset.Name{Key: read.Keys[i], Counter: getCounterName(read, i)})
	}
	if !l.acquireSharedLock(r, set, time.Duration(read.HoldMs)*time.Millisecond) {
		return false
	}
	for i, o := range r.lockOwner.Entries {
		if blocker := o.FindQueuedWriter(getCounterName(read, i)); blocker != nil {
			l.waitFor(r, blocker)
			return false
		}
	}
	return true
}

// evaluateRead needs no ballot confirmation: whatever it returns is validated later.
func (l *leader) evaluateRead(r *request) {
	read, objects := r.message.Read, r.lockOwner.Entries
	if read.Mode == wire.ReadMode_READ_MODE_HOLD && read.Transaction != 0 && !l.holdItems(r) {
		return
	}
	getItem := func(index int) storedItem { return storedItem{objects[index], getCounterName(read, index)} }
	if !l.loadItems(r, len(objects), maxResponseBytes, getItem) {
		return
	}
	objects = objects[:r.loadedCount] // the client asks again for the rest
	barrier := r.barrier
	if read.Mode == wire.ReadMode_READ_MODE_HOLD {
		barrier = l.replica.GetLastIndex() // the hold keeps most new votes away, so this ends
	}
	for i, o := range objects {
		counter := getCounterName(read, i)
		if counter == "" && read.IsForUpdate && hasPreparedWrite(o) && (read.Transaction != 0 || l.isHot(o.Key)) {
			continue // the run has an advisory lock, or will request one
		}
		if blocker := o.FindUndecidedWrite(counter, barrier); blocker != nil {
			l.waitFor(r, blocker)
			return
		}
	}
	if usesIntents(read) && l.waitForIntent(r, objects) {
		return
	}
	if r.loadedBytes < largeReadBytes || l.chargeResponse(r, r.loadedBytes, r.loadedBytes) {
		if usesIntents(read) {
			for _, o := range objects {
				l.executor.intents.RecordRead(o.KeyHash, l.executor.Process.Now)
			}
		}
		l.sendItems(r)
		l.finish(r)
	}
}

// getSubscriber returns the server that needs the invalidations of read's items, or 0.
func getSubscriber(read *wire.ReadRequest, from uint32) uint32 {
	if read.SkipsCache {
		return 0
	}
	return from
}

// sendItems answers the read r with the items that it has loaded.
func (l *leader) sendItems(r *request) {
	var redirects []*wire.Redirect
	built, responseBytes := &l.executor.builtItems, 0
	for i, o := range r.lockOwner.Entries[:r.loadedCount] {
		counter := getCounterName(r.message.Read, i)
		if l.isElsewhere(o) {
			redirects = l.appendRedirect(redirects, o, &wire.Read{Key: o.Key, Counter: counter})
			continue
		}
		item := l.fillItem(built.addItem(), o, counter, getSubscriber(r.message.Read, r.from))
		if counter == "" && r.message.Read.IsForUpdate && (r.lockOwner.Transaction != 0 || item.Hot) {
			l.showPreparedWrite(o, item)
		}
		if r.message.Read.OmitsContent {
			item.Content = nil
		}
		if responseBytes += len(item.Content); responseBytes > maxResponseBytes {
			break
		}
	}
	itemCount := len(built.items)
	l.addReferents(built, r.message.Read)
	l.executor.sendResponse(r.from, r.message, &wire.ShardResponse{Items: built.items[:itemCount], Referents: built.items[itemCount:], Redirects: redirects})
	built.reset()
}

// evaluateValidation checks a read-only transaction's reads, then confirms the ballot (S8).
func (l *leader) evaluateValidation(r *request) {
	part := r.message.Validate
	for i, o := range r.lockOwner.Entries {
		l.loadVersion(r, o, part.Reads[i].Counter)
	}
	if r.loadCount > 0 {
		return
	}
	failure := cmp.Or(l.validateReads(r, part), l.checkMarker(r))
	if failure == nil {
		if blocker := l.findValidationBlocker(r); blocker != nil {
			l.waitFor(r, blocker)
			return
		}
	}
	response := &wire.ShardResponse{}
	for i, o := range r.lockOwner.Entries {
		response.Redirects = l.appendRedirect(response.Redirects, o, part.Reads[i])
	}
	l.finish(r)
	l.releaseAdvisoryLocks(r.message.Transaction)
	if failure != nil {
		l.sendFailure(r, failure)
		return
	}
	if r.message.HasWait {
		l.subscribeToReads(r)
	}
	l.sendOnceConfirmed(r.from, r.message, response)
}

func (l *leader) findValidationBlocker(r *request) *lockOwner {
	part := r.message.Validate
	for i, o := range r.lockOwner.Entries {
		read := part.Reads[i]
		if blocker := o.FindUndecidedWrite(read.Counter, r.barrier); blocker != nil {
			return blocker
		}
		if writer := o.FindWriterOf(read.Version); writer != nil {
			return writer // see isReadCurrent
		}
	}
	return l.locks.FindUndecidedRangeWrite(locktable.CollectRanges(part), r.barrier)
}

// sendOnceConfirmed sends response after a ballot confirmation (S8). It keeps neither argument.
func (l *leader) sendOnceConfirmed(from uint32, message *wire.ShardRequest, response *wire.ShardResponse) {
	id := message.Id
	response.Id, response.Shard = id, l.number
	encoded := make([]byte, response.SizeVT())
	wire.MustEncode(response.MarshalToSizedBufferVT(encoded))
	confirm := l.replica.ConfirmBallot
	if message.MayDeferConfirmation {
		confirm = l.replica.ConfirmBallotDeferred
	}
	confirm(func(isConfirmed bool) {
		if isConfirmed {
			l.executor.Links.SendEncodedShardResponse(from, encoded)
		} else {
			l.executor.Links.SendShardResponse(from, &wire.ShardResponse{Id: id, Shard: l.number, Failure: notLeader})
		}
	})
}
