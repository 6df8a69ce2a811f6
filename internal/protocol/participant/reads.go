package participant

import (
	"cmp"
	"strings"
	"time"

	"github.com/dalmoor-freight/qgraph/internal/base/wire"
	"github.com/dalmoor-freight/qgraph/internal/protocol/participant/locktable"
	"github.com/dalmoor-freight/qgraph/internal/protocol/participant/readset"
)

// itemReader evaluates reads, validations and scans (S7, S8).
type itemReader struct {
	term
	objects   *objectTable
	requests  *requestQueue
	loader    *objectLoader
	indexes   *indexChecker
	publisher *changePublisher
	locker    *advisoryLocker
}

// maxResponseBytes bounds the objects of one response, apart from the last.
const maxResponseBytes = 1 << 20

func getCounterName(read *wire.ReadRequest, index int) string {
	if len(read.Counters) == 0 {
		return ""
	}
	return read.Counters[index]
}

// holdItems reports whether the read r has a shared lock on its items, which no Prepare is about to change.
// Otherwise r waits or is refused.
func (ir *itemReader) holdItems(r *request) bool {
	read, set := r.message.Read, new(readset.Set)
	for i := 0; r.lock == nil && i < len(read.Keys); i++ {
		set.AddItem(readset.Name{Key: read.Keys[i], Counter: getCounterName(read, i)})
	}
	if !ir.locker.acquireSharedLock(r, set, time.Duration(read.HoldMs)*time.Millisecond) {
		return false
	}
	for i, o := range r.lockOwner.Entries {
		if blocker := o.FindQueuedWriter(getCounterName(read, i)); blocker != nil {
			ir.requests.waitFor(r, blocker)
			return false
		}
	}
	return true
}

// evaluateRead needs no ballot confirmation: whatever it returns is validated later.
func (ir *itemReader) evaluateRead(r *request) {
	read, objects := r.message.Read, r.lockOwner.Entries
	if read.Mode == wire.ReadMode_READ_MODE_HOLD && read.Transaction != 0 && !ir.holdItems(r) {
		return
	}
	getItem := func(index int) storedItem { return storedItem{objects[index], getCounterName(read, index)} }
	if !ir.loader.loadItems(r, len(objects), maxResponseBytes, getItem) {
		return
	}
	objects = objects[:r.loadedCount] // the client asks again for the rest
	barrier := r.barrier
	if read.Mode == wire.ReadMode_READ_MODE_HOLD {
		barrier = ir.replica.GetLastIndex() // the hold keeps most new votes away, so this ends
	}
	for i, o := range objects {
		counter := getCounterName(read, i)
		if counter == "" && read.IsForUpdate && hasPreparedWrite(o) && (read.Transaction != 0 || ir.objects.isHot(o.Key)) {
			continue // the run has an advisory lock, or will request one
		}
		if blocker := o.FindUndecidedWrite(counter, barrier); blocker != nil && !isOmitted(read, o) {
			ir.waitForWriter(r, o, blocker)
			return
		}
	}
	if usesIntents(read) && ir.requests.waitForIntent(r, objects) {
		return
	}
	if r.loadedBytes < largeReadBytes || ir.requests.chargeResponse(r, r.loadedBytes, r.loadedBytes) {
		if usesIntents(read) {
			ir.requests.recordIntents(objects)
		}
		ir.sendItems(r)
		ir.requests.finish(r)
	}
}

// waitForWriter makes the read r of o wait for writer. It refuses r if writer is overdue and r's transaction holds advisory locks.
func (ir *itemReader) waitForWriter(r *request, o *object, writer *lockOwner) {
	if writer.IsOverdue && r.message.Read.Transaction != 0 {
		ir.requests.refuseAsOverdue(r, writer, []string{strings.Clone(o.Key)})
	} else {
		ir.requests.waitFor(r, writer)
	}
}

func isOmitted(read *wire.ReadRequest, o *object) bool {
	return read.Mode == wire.ReadMode_READ_MODE_OMIT_MOVING && isMoving(o)
}

// isMoving reports whether the last undecided write of o changes its shard or its group.
func isMoving(o *object) bool {
	last, _ := o.FindLastWrite()
	return last != nil && last.Write.Relocation != nil
}

// getSubscriber returns the server that needs the invalidations of read's items, or 0.
func getSubscriber(read *wire.ReadRequest, from uint32) uint32 {
	if read.SkipsCache {
		return 0
	}
	return from
}

// sendItems answers the read r with the items that it has loaded.
func (ir *itemReader) sendItems(r *request) {
	var redirects []*wire.Redirect
	built, responseBytes := &ir.executor.builtItems, 0
	for i, o := range r.lockOwner.Entries[:r.loadedCount] {
		counter := getCounterName(r.message.Read, i)
		if isOmitted(r.message.Read, o) {
			continue
		}
		if ir.objects.isElsewhere(o) {
			redirects = ir.objects.appendRedirect(redirects, o, &wire.Read{Key: o.Key, Counter: counter})
			continue
		}
		item := ir.objects.fillItem(built.addItem(), o, counter, getSubscriber(r.message.Read, r.from))
		if counter == "" && r.message.Read.IsForUpdate && (r.lockOwner.Transaction != 0 || item.Hot) {
			ir.objects.showPreparedWrite(o, item)
		}
		if r.message.Read.OmitsContent {
			item.Content = nil
		}
		if responseBytes += len(item.Content); responseBytes > maxResponseBytes {
			break
		}
	}
	itemCount := len(built.items)
	ir.objects.addReferents(built, r.message.Read)
	ir.executor.sendResponse(r.from, r.message, &wire.ShardResponse{Items: built.items[:itemCount], Referents: built.items[itemCount:], Redirects: redirects})
	built.reset()
}

// evaluateValidation checks a read-only transaction's reads, then confirms the ballot (S8).
func (ir *itemReader) evaluateValidation(r *request) {
	part := r.message.Validate
	for i, o := range r.lockOwner.Entries {
		ir.loader.loadVersion(r, o, part.Reads[i].Counter)
	}
	if r.loadCount > 0 {
		return
	}
	failure := cmp.Or(ir.validateReads(r, part), ir.publisher.checkMarker(r))
	if failure == nil {
		if blocker := ir.findValidationBlocker(r); blocker != nil {
			ir.requests.waitFor(r, blocker)
			return
		}
	}
	response := &wire.ShardResponse{}
	for i, o := range r.lockOwner.Entries {
		response.Redirects = ir.objects.appendRedirect(response.Redirects, o, part.Reads[i])
	}
	ir.requests.finish(r)
	ir.locker.releaseAdvisoryLocks(r.message.Transaction)
	if failure != nil {
		ir.requests.sendFailure(r, failure)
		return
	}
	if r.message.HasWait {
		ir.publisher.subscribeToReads(r)
	}
	ir.requests.sendOnceConfirmed(r.from, r.message, response)
}

func (ir *itemReader) findValidationBlocker(r *request) *lockOwner {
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
	return ir.objects.locks.FindUndecidedRangeWrite(locktable.CollectRanges(part), r.barrier)
}

// sendOnceConfirmed sends response after a ballot confirmation (S8). It keeps neither argument.
func (q *requestQueue) sendOnceConfirmed(from uint32, message *wire.ShardRequest, response *wire.ShardResponse) {
	id := message.Id
	response.Id, response.Shard = id, q.number
	encoded := make([]byte, response.SizeVT())
	wire.MustEncode(response.MarshalToSizedBufferVT(encoded))
	confirm := q.replica.ConfirmBallot
	if message.MayDeferConfirmation {
		confirm = q.replica.ConfirmBallotDeferred
	}
	confirm(func(isConfirmed bool) {
		if isConfirmed {
			q.executor.Links.SendEncodedShardResponse(from, encoded)
		} else {
			q.executor.Links.SendShardResponse(from, &wire.ShardResponse{Id: id, Shard: q.number, Failure: notLeader})
		}
	})
}
