package outcome

import (
	"iter"
	"slices"

	"github.com/dalmoor-freight/qgraph/internal/base/hashtable"
	"github.com/dalmoor-freight/qgraph/internal/base/prefetch"
	"github.com/dalmoor-freight/qgraph/internal/base/wire"
)

// List has the records that are not forgotten or moved to storage, in log order. Nearly all are forgotten within
// seconds, so they are in one byte slice, which costs the garbage collector and a checkpoint little. The zero
// value is an empty list.
type List struct {
	encoded    []byte
	isShared   bool // a checkpoint may be reading encoded
	newestTime uint64
	index      *index // nil until Find needs it, so only a leader has one
}

// RestoreList returns the list whose Capture returned encoded.
func RestoreList(encoded []byte) List {
	l := List{encoded: slices.Clip(encoded)}
	for _, id := range allIDs(encoded) {
		l.newestTime = max(l.newestTime, id.Time)
	}
	return l
}

// Capture returns the encoded records. Later changes do not affect them.
func (l *List) Capture() []byte {
	l.isShared = true
	return slices.Clip(l.encoded)
}

// CountBytes returns the size of the encoded records.
func (l *List) CountBytes() int { return len(l.encoded) }

// AllIDs iterates over the offsets and attempts of the records.
func (l *List) AllIDs() iter.Seq2[int, wire.AttemptID] { return allIDs(l.encoded) }

func allIDs(data []byte) iter.Seq2[int, wire.AttemptID] {
	return func(yield func(int, wire.AttemptID) bool) {
		prefetch.All(data)
		for offset := 0; offset < len(data); {
			id, length := peekRecord(data[offset:])
			if !yield(offset, id) {
				return
			}
			offset += length
		}
	}
}

// GetRecord returns the record at offset, and the offset after it.
func (l *List) GetRecord(offset int) (r Record, end int) {
	r, length := MustDecodeRecord(l.encoded[offset:])
	return r, offset + length
}

// Prefetch loads the memory that Add needs.
func (l *List) Prefetch() {
	const typicalBatchBytes = 128
	prefetch.All(l.encoded[len(l.encoded):min(len(l.encoded)+typicalBatchBytes, cap(l.encoded))])
}

// Add appends r.
func (l *List) Add(r Record) {
	l.encoded, l.newestTime = r.AppendTo(l.encoded), max(l.newestTime, r.ID.Time)
}

// index has the offsets of the records in the first byteCount bytes of a List.
type index struct {
	offsets   hashtable.Table[wire.AttemptID, int]
	byteCount int
}

// Find returns the record of id.
func (l *List) Find(id wire.AttemptID) (r Record, found bool) {
	if id.Time > l.newestTime {
		return r, false
	}
	if l.index == nil {
		l.index = new(index)
	}
	for offset, added := range allIDs(l.encoded[l.index.byteCount:]) {
		l.index.offsets.Set(added.Nonce, added, l.index.byteCount+offset)
	}
	l.index.byteCount = len(l.encoded)
	offset := l.index.offsets.Find(id.Nonce, id)
	if offset != nil {
		r, _ = MustDecodeRecord(l.encoded[*offset:])
	}
	return r, offset != nil
}

// Remove drops the records that lowWatermark covers. It passes those that move to storage to retain, and counts the others.
func (l *List) Remove(lowWatermark *wire.LowWatermark, retain func(Record)) (forgottenCount uint64) {
	kept, retainedOffsets := l.encoded[:0], lowWatermark.RetainedOffsets
	if l.isShared || cap(l.encoded) > 4*len(l.encoded) {
		kept, l.isShared = make([]byte, 0, len(l.encoded)), false
	}
	prefetch.All(l.encoded)
	for offset, length := 0, 0; offset < int(lowWatermark.RecordBytes); offset += length {
		var id wire.AttemptID
		switch id, length = peekRecord(l.encoded[offset:lowWatermark.RecordBytes]); {
		case id.Time > lowWatermark.LowWatermark:
			kept = append(kept, l.encoded[offset:offset+length]...)
		case len(retainedOffsets) > 0 && retainedOffsets[0] == uint64(offset):
			retainedOffsets = retainedOffsets[1:]
			r, _ := l.GetRecord(offset)
			retain(r)
		default:
			forgottenCount++
		}
	}
	l.index = nil
	if l.encoded = append(kept, l.encoded[lowWatermark.RecordBytes:]...); len(l.encoded) == 0 {
		l.encoded = nil
	}
	return forgottenCount
}
