package shard

import (
	"bytes"
	"errors"

	"github.com/dalmoor-freight/qgraph/internal/keyspace"
	"github.com/dalmoor-freight/qgraph/internal/storage"
	"github.com/dalmoor-freight/qgraph/internal/wire"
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
	read := message.Read
	r := &request{from: from, message: message, holder: l.newHolder(read.GetPriority(), read.GetTransaction())}
	for _, key := range read.GetKeys() {
		l.openObject(r.holder, key)
	}
	for _, validated := range message.Validate.GetReads() {
		l.openObject(r.holder, validated.Key)
	}
	if read.GetMode() == wire.ReadMode_READ_MODE_HOLD && read.Transaction != 0 {
		l.holdKeys(read)
	}
	l.startRequest(r)
}

// readUncontended is the common case of evaluateRead: one known, small body that nobody has claimed.
func (l *leader) readUncontended(from uint32, message *wire.ShardRequest) bool {
	read := message.Read
	if len(read.Keys) != 1 || len(read.Counters) != 0 || read.Mode == wire.ReadMode_READ_MODE_HOLD {
		return false
	}
	key := read.Keys[0]
	o := l.objects.get(key)
	if o != nil && (len(o.claims) > 0 || !o.isBodyKnown) || l.isHot(key) {
		return false
	}
	var body Body
	if o != nil {
		body = o.body
	} else if stored, isCached := l.partition.Get(storage.Bodies, key); isCached {
		body = mustDecodeBody(stored)
	} else {
		return false
	}
	if len(body.Content) >= largeReadBytes {
		return false
	}
	l.sendItems(from, message, []*wire.Item{l.fillBodyItem(&l.lane.builtItem, key, body, getSubscriber(read, from))})
	return true
}

// validateUncontended is the common case of evaluateValidation: cached, current bodies that nobody is using.
func (l *leader) validateUncontended(from uint32, message *wire.ShardRequest) bool {
	if message.Validate == nil || len(message.Validate.Ranges) > 0 || message.Transaction != 0 {
		return false
	}
	for _, read := range message.Validate.Reads {
		if read.Counter != "" || read.Absent || read.SpeculativeBallot != 0 || l.objects.get(read.Key) != nil {
			return false
		}
		if stored, _ := l.partition.Get(storage.Bodies, read.Key); stored == nil || mustDecodeBody(stored).Version != read.Version {
			return false
		}
	}
	l.sendOnceConfirmed(from, message, &wire.ShardResponse{LeaderIndex: l.firstIndex})
	return true
}

// findUndecidedWrite returns a vote at or before barrier that may change o's body or counter (S7).
func (o *object) findUndecidedWrite(counter string, barrier uint64) *holder {
	for i := range o.claims {
		if c := &o.claims[i]; c.holder.vote != nil && c.holder.vote.index <= barrier && c.conflictsWith(getReadMode(counter), counter) {
			return c.holder
		}
	}
	return nil
}

// evaluateRead needs no ballot confirmation: whatever it returns is validated later, or by sendItems.
func (l *leader) evaluateRead(r *request) {
	read, objects := r.message.Read, r.holder.objects
	for i, o := range objects {
		l.load(r, o, getSpace(getCounterName(read, i)))
	}
	if r.loadCount > 0 {
		return
	}
	barrier := r.barrier
	if read.Mode == wire.ReadMode_READ_MODE_HOLD {
		barrier = l.replica.GetLastIndex() // the hold keeps most new votes away, so this ends
	}
	for i, o := range objects {
		counter := getCounterName(read, i)
		if counter == "" && l.needsReservation(r, o) {
			if !l.reserve(r, o) {
				return
			}
			if _, write := o.findPreparedWrite(); write != nil {
				continue
			}
		}
		if blocker := o.findUndecidedWrite(counter, barrier); blocker != nil {
			l.waitFor(r, blocker)
			return
		}
	}
	if l.chargeRead(r) {
		l.sendItems(r.from, r.message, l.buildItems(r))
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

func (l *leader) buildItems(r *request) []*wire.Item {
	items := make([]*wire.Item, 0, len(r.holder.objects))
	responseBytes := 0
	for i, o := range r.holder.objects {
		counter := getCounterName(r.message.Read, i)
		item := l.buildItem(o, counter, getSubscriber(r.message.Read, r.from))
		if counter == "" && r.holder.transaction != 0 && o.reservedBy != nil && o.reservedBy.transaction == r.holder.transaction {
			l.handOverPreparedValue(o, item)
			item.LeaderAddress = l.findDirectAddress(o)
		}
		items = append(items, item)
		if responseBytes += len(item.Content); responseBytes > maxResponseBytes {
			break
		}
	}
	return items
}

// evaluateValidation checks a read-only transaction's reads, then confirms the ballot (S8).
func (l *leader) evaluateValidation(r *request) {
	part := r.message.Validate
	for i, o := range r.holder.objects {
		l.load(r, o, getSpace(part.Reads[i].Counter))
	}
	if r.loadCount > 0 {
		return
	}
	failure := l.validateReads(r, part)
	if failure == nil {
		if blocker := l.findValidationBlocker(r); blocker != nil {
			l.waitFor(r, blocker)
			return
		}
	}
	l.finish(r)
	l.endReservations(r.message.Transaction)
	if failure != nil {
		l.sendFailure(r, failure)
		return
	}
	l.sendOnceConfirmed(r.from, r.message, &wire.ShardResponse{LeaderIndex: l.firstIndex})
}

func (l *leader) findValidationBlocker(r *request) *holder {
	part := r.message.Validate
	for i, o := range r.holder.objects {
		read := part.Reads[i]
		if blocker := o.findUndecidedWrite(read.Counter, r.barrier); blocker != nil {
			return blocker
		}
		if writer := o.findWriterAt(read.Version); writer != nil {
			return writer.holder // see isReadCurrent
		}
	}
	for _, scanned := range part.Ranges {
		if blocker := l.findUndecidedRangeWrite(scanned.Start, scanned.End, r.barrier); blocker != nil {
			return blocker
		}
	}
	return nil
}

func (l *leader) findUndecidedRangeWrite(start, end string, barrier uint64) *holder {
	return l.findRangeWriter(start, end, func(h *holder) bool { return h.vote != nil && h.vote.index <= barrier })
}

// evaluateScan reads a range as it is now, off the event loop.
func (l *leader) evaluateScan(r *request) {
	scan := r.message.Scan
	if blocker := l.findUndecidedRangeWrite(scan.Start, scan.End, r.barrier); blocker != nil {
		l.waitFor(r, blocker)
		return
	}
	l.finish(r)
	l.hasScanned = true
	var revealed []storage.Change
	for key, o := range l.objects.All {
		if o.isBodyKnown {
			revealed = append(revealed, storage.Change{Key: key, Value: o.body.encode()})
		}
	}
	cursor := l.partition.OpenCursor(storage.Bodies, scan.Start, scan.End, revealed)
	response := &wire.ShardResponse{Range: &wire.RangeRead{Start: scan.Start, End: scan.End, LeaderIndex: l.firstIndex, ChangeCount: l.changeCount}}
	readIndex := l.replica.GetAppliedIndex()
	l.host.RunAsync(func() error {
		return errors.Join(readPage(cursor, scan.Limit, readIndex, response), cursor.Close())
	}, func() {
		l.lane.sendResponse(r.from, r.message, response)
	})
}

func readPage(cursor *storage.Cursor, limit uint32, readIndex uint64, response *wire.ShardResponse) error {
	if limit == 0 || limit > keyspace.MaxKeysPerRead {
		limit = keyspace.MaxKeysPerRead
	}
	responseBytes := 0
	isExhausted, err := cursor.Read(func(_ storage.Space, key, value []byte) bool {
		if len(response.Items) == int(limit) || responseBytes > maxResponseBytes {
			return false
		}
		responseBytes += len(key) + len(value)
		body := mustDecodeBody(bytes.Clone(value))
		response.Items = append(response.Items, &wire.Item{Key: string(key), Version: body.Version, Content: body.Content, Clock: body.Clock, ReadIndex: readIndex})
		return true
	})
	if !isExhausted {
		response.Truncated, response.Range.End = true, response.Items[len(response.Items)-1].Key+"\x00"
	}
	return err
}
