package frontend

import (
	"slices"

	"github.com/dalmoor-freight/qgraph/internal/base/wire"
)

// A round trip under an advisory lock delays every client in its queue. So the front end on the leader of an object
// with a backlog keeps current copies of the other servers' objects that the waiting requests may use.

// copyWaiter is a step that waits for pending copies.
type copyWaiter struct {
	isReady func() bool
	resume  func()
}

func (ls *lockService) leadsShard(shard uint32) bool {
	return ls.routes.FindLeader(shard) == ls.process.Server
}

// prefetchReads opens the copies of what r has read outside firstShard, and those of its referents.
func (ls *lockService) prefetchReads(r *lockRequest, firstShard uint32) {
	labels := listFollowedLabels([]*lockRequest{r})
	for part, read := range r.allBodyReads {
		location := wire.EncodeLocation(part.Shard)
		if read.Absent || ls.locator.chooseShard(read.Key, 0, location) == firstShard {
			continue
		}
		if c := ls.copies.openCopy(read.Key, location, ls.process.Now); c != nil {
			c.labels = labels
			ls.prefetchReferents(c)
		}
	}
	ls.advanceCopies()
}

func (ls *lockService) prefetchReferents(source *remoteCopy) {
	if source.item == nil {
		return
	}
	for _, key := range listReferents(&session{}, []*wire.Item{source.item}, source.labels) {
		if !ls.leadsShard(ls.locator.chooseShard(key, 0, source.location)) {
			ls.copies.openCopy(key, source.location, ls.process.Now)
		}
	}
}

// waitUntil calls resume at once or, if isReady returns false, in the first advanceCopies in which it returns true.
func (ls *lockService) waitUntil(isReady func() bool, resume func()) {
	if isReady() {
		resume()
	} else {
		ls.copyWaiters = append(ls.copyWaiters, copyWaiter{isReady, resume})
	}
}

// advanceCopies follows each change of h.copies. It sends the reads that are due, and resumes the waiters.
func (ls *lockService) advanceCopies() {
	for len(ls.copies.dueReads) > 0 {
		ls.readCopies(ls.copies.dueReads[0].location)
	}
	for {
		index := slices.IndexFunc(ls.copyWaiters, func(waiter copyWaiter) bool { return waiter.isReady() })
		if index < 0 {
			return
		}
		resume := ls.copyWaiters[index].resume
		ls.copyWaiters = slices.Delete(ls.copyWaiters, index, index+1)
		resume()
	}
}

// readCopies sends the due reads whose guessed location is given.
func (ls *lockService) readCopies(location uint32) {
	request, lastReadNumber := &wire.ReadRequest{NearbyLocation: location}, ls.copies.readCount
	ls.copies.dueReads = slices.DeleteFunc(ls.copies.dueReads, func(c *remoteCopy) bool {
		if c.location == location && c.readNumber != 0 && !slices.Contains(request.Keys, c.key) {
			request.Keys = append(request.Keys, c.key)
		}
		return c.location == location
	})
	calls := ls.locator.splitRead(request)
	for i := range calls { // separately, so that a slow shard delays no other
		keys := calls[i].request.Read.Keys
		ls.calls.startCalls(&session{}, calls[i:i+1:i+1], false, func(response *wire.Response) {
			items := indexItems(response.Items)
			for _, key := range keys {
				if c := ls.copies.findCopy(key); c != nil && c.readNumber != 0 && c.readNumber <= lastReadNumber {
					ls.copies.setItem(c, items[key])
					ls.prefetchReferents(c)
				}
			}
			ls.advanceCopies()
		})
	}
}

// trackWrites makes the copies that commit writes pending. It returns nil if there are none. lock may be nil.
func (ls *lockService) trackWrites(commit *wire.Commit, lock *advisoryLock) *copyWriter {
	usesCopies := lock != nil && lock.usesCopies
	if !usesCopies && len(ls.copies.byHash) == 0 {
		return nil
	}
	var copies []*remoteCopy
	for _, part := range commit.Parts {
		opensCopies := usesCopies && len(part.Writes) <= maxReferents && !ls.leadsShard(part.Shard)
		for _, write := range part.Writes {
			c := ls.copies.findCopy(write.Key)
			if opensCopies {
				c = ls.copies.openCopy(write.Key, wire.EncodeLocation(part.Shard), ls.process.Now)
			}
			if c != nil && ls.leadsShard(part.Shard) {
				ls.copies.removeCopy(c)
			} else if c != nil {
				copies = append(copies, c)
			}
		}
	}
	if len(copies) == 0 {
		return nil
	}
	writer := &copyWriter{transaction: commit.Transaction, copies: copies}
	if lock != nil && lock.queue.key != "" {
		writer.queueKey, writer.shard = lock.queue.key, lock.shards[0]
		commit.SkipsCache = false // so that the leaders report their votes, and subscribe this server
	}
	ls.copies.beginWrites(writer, ls.process.Now)
	return writer
}
