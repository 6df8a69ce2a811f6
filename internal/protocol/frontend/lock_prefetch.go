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

func (h *Frontend) leadsShard(shard uint32) bool {
	return h.routes.FindLeader(shard) == h.process.Server
}

// prefetchReads opens the copies of what r has read outside firstShard, and those of its referents.
func (h *Frontend) prefetchReads(r *lockRequest, firstShard uint32) {
	labels := listFollowedLabels([]*lockRequest{r})
	for part, read := range r.allBodyReads {
		location := wire.EncodeLocation(part.Shard)
		if read.Absent || h.chooseShard(read.Key, 0, location) == firstShard {
			continue
		}
		if c := h.copies.openCopy(read.Key, location, h.process.Now); c != nil {
			c.labels = labels
			h.prefetchReferents(c)
		}
	}
	h.advanceCopies()
}

func (h *Frontend) prefetchReferents(source *remoteCopy) {
	if source.item == nil {
		return
	}
	for _, key := range listReferents(&session{}, []*wire.Item{source.item}, source.labels) {
		if !h.leadsShard(h.chooseShard(key, 0, source.location)) {
			h.copies.openCopy(key, source.location, h.process.Now)
		}
	}
}

// waitUntil calls resume at once or, if isReady returns false, in the first advanceCopies in which it returns true.
func (h *Frontend) waitUntil(isReady func() bool, resume func()) {
	if isReady() {
		resume()
	} else {
		h.copyWaiters = append(h.copyWaiters, copyWaiter{isReady, resume})
	}
}

// advanceCopies follows each change of h.copies. It sends the reads that are due, and resumes the waiters.
func (h *Frontend) advanceCopies() {
	for len(h.copies.dueReads) > 0 {
		h.readCopies(h.copies.dueReads[0].location)
	}
	for {
		index := slices.IndexFunc(h.copyWaiters, func(waiter copyWaiter) bool { return waiter.isReady() })
		if index < 0 {
			return
		}
		resume := h.copyWaiters[index].resume
		h.copyWaiters = slices.Delete(h.copyWaiters, index, index+1)
		resume()
	}
}

// readCopies sends the due reads whose guessed location is given.
func (h *Frontend) readCopies(location uint32) {
	request, lastReadNumber := &wire.ReadRequest{NearbyLocation: location}, h.copies.readCount
	h.copies.dueReads = slices.DeleteFunc(h.copies.dueReads, func(c *remoteCopy) bool {
		if c.location == location && c.readNumber != 0 && !slices.Contains(request.Keys, c.key) {
			request.Keys = append(request.Keys, c.key)
		}
		return c.location == location
	})
	calls := h.splitRead(request)
	for i := range calls { // separately, so that a slow shard delays no other
		keys := calls[i].request.Read.Keys
		h.startCalls(&session{}, calls[i:i+1:i+1], false, func(response *wire.Response) {
			items := indexItems(response.Items)
			for _, key := range keys {
				if c := h.copies.findCopy(key); c != nil && c.readNumber != 0 && c.readNumber <= lastReadNumber {
					h.copies.setItem(c, items[key])
					h.prefetchReferents(c)
				}
			}
			h.advanceCopies()
		})
	}
}

// trackWrites makes the copies that commit writes pending. It returns nil if there are none. lock may be nil.
func (h *Frontend) trackWrites(commit *wire.Commit, lock *advisoryLock) *copyWriter {
	usesCopies := lock != nil && lock.usesCopies
	if !usesCopies && len(h.copies.byHash) == 0 {
		return nil
	}
	var copies []*remoteCopy
	for _, part := range commit.Parts {
		opensCopies := usesCopies && len(part.Writes) <= maxReferents && !h.leadsShard(part.Shard)
		for _, write := range part.Writes {
			c := h.copies.findCopy(write.Key)
			if opensCopies {
				c = h.copies.openCopy(write.Key, wire.EncodeLocation(part.Shard), h.process.Now)
			}
			if c != nil && h.leadsShard(part.Shard) {
				h.copies.removeCopy(c)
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
	h.copies.beginWrites(writer, h.process.Now)
	return writer
}
