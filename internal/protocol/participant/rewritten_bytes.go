package participant

import (
	"iter"

	"github.com/dalmoor-freight/qgraph/internal/base/keyspace"
	"github.com/dalmoor-freight/qgraph/internal/base/wire"
)

// A vote logs the whole content of each object whose references it edits or whose previous value it keeps, and its commit
// entry logs all counters of each object that it adds to. A client does not know these rewritten bytes, so the leader
// limits them before it votes. The front end limits their sum over the shards (protocol/frontend/measure.go).

// allAddGroups iterates over the runs of part's adds on one object. A commit entry has one set of
// counters for each.
func allAddGroups(h *lockOwner, part *wire.Part) iter.Seq2[*object, []*wire.Add] {
	return func(yield func(*object, []*wire.Add) bool) {
		_, _, objects := h.SplitEntries(part)
		for start, end := 0, 1; start < len(objects); end++ {
			if end < len(objects) && objects[end] == objects[start] {
				continue
			}
			if !yield(objects[start], part.Adds[start:end]) {
				return
			}
			start = end
		}
	}
}

// isWide reports whether other votes could grow the counters of part's objects beyond the limit. Its
// vote excludes the creation of counters on those objects until it is decided (checkNewCounters).
func isWide(part *wire.Part) bool {
	return len(part.Adds)*keyspace.MaxCounterSetBytes > keyspace.MaxRewrittenBytes
}

// appendRewrittenItems appends the stored items that a commit of part logs again.
func appendRewrittenItems(items []storedItem, h *lockOwner, part *wire.Part) []storedItem {
	_, writes, _ := h.SplitEntries(part)
	for i, o := range writes {
		if part.Writes[i].LogsReplacedBody() {
			items = append(items, storedItem{o, ""})
		}
	}
	for o, adds := range allAddGroups(h, part) {
		items = append(items, storedItem{o, adds[0].Counter})
	}
	return items
}

// measurePart returns the rewritten bytes of part, or a lower bound that is above the limit. If isKnown
// is false, r waits for storage.
func (ol *objectLoader) measurePart(r *request, part *wire.Part) (byteCount int, isKnown bool) {
	items := appendRewrittenItems(make([]storedItem, 0, 4), r.lockOwner, part)
	for ol.loadItems(r, len(items), keyspace.MaxRewrittenBytes, func(index int) storedItem { return items[index] }) {
		r.loadedBytes = 0
		for _, item := range items[:r.loadedCount] { // they may have changed since they were loaded
			r.loadedBytes += item.countBytes()
		}
		if r.loadedCount == len(items) || r.loadedBytes > keyspace.MaxRewrittenBytes {
			return r.loadedBytes, true
		}
	}
	return 0, false
}

// evaluateMeasurement is a read (S7, S8), because the front end may refuse a commit for its result.
func (ir *itemReader) evaluateMeasurement(r *request) {
	byteCount, isKnown := ir.loader.measurePart(r, r.message.Measure)
	if !isKnown {
		return
	}
	for i, o := range r.lockOwner.Entries {
		counter := wire.LocationOnly // only a deletion shrinks the counters
		if i < len(r.message.Measure.Writes) {
			counter = ""
		}
		if blocker := o.FindUndecidedWrite(counter, r.barrier); blocker != nil {
			ir.requests.waitFor(r, blocker)
			return
		}
	}
	ir.requests.finish(r)
	ir.requests.sendOnceConfirmed(r.from, r.message, &wire.ShardResponse{MeasuredBytes: uint64(byteCount)})
}

// checkRewrittenBytes reports whether the Prepare r is within the limit. Otherwise r waits or is refused.
func (p *preparer) checkRewrittenBytes(r *request) bool {
	part := r.prepare.Part
	maxGrowthBytes := keyspace.MaxRewrittenBytes / countParticipants(r.prepare)
	switch byteCount, isKnown := p.loader.measurePart(r, part); {
	case !isKnown:
	case byteCount > keyspace.MaxRewrittenBytes:
		if p.acquireLocks(r) { // an acknowledged commit may have shrunk the objects, and be undecided here (S7)
			p.requests.refuseAfterRead(r, wire.NewRewriteFailure(uint64(byteCount)))
		}
	case part.MeasuredBytes != nil && byteCount > int(*part.MeasuredBytes)+maxGrowthBytes:
		p.requests.refuse(r, wire.NewFailure(wire.Code_CODE_STALE, "the objects on shard %d have grown since they were measured", p.number))
	default:
		return true
	}
	return false
}
