package importer

import (
	"fmt"
	"hash/maphash"
	"slices"

	"github.com/dalmoor-freight/qgraph/internal/admin/bulk"
	"github.com/dalmoor-freight/qgraph/internal/client/txn"
)

// keyIndex finds rows that repeat a key. An entry has 24 bytes and no pointer, whatever its row's size.
type keyIndex struct {
	seeds   [2]maphash.Seed
	entries map[[3]uint32]keyEntry // by a 96-bit hash of the key
}

type keyEntry struct {
	lineNumber  uint32
	contentHash [2]uint32
}

func newKeyIndex() *keyIndex {
	return &keyIndex{[2]maphash.Seed{maphash.MakeSeed(), maphash.MakeSeed()}, map[[3]uint32]keyEntry{}}
}

// addObject reports whether an earlier object had the same key. If that one differed, conflictLine is its line.
func (x *keyIndex) addObject(object bulk.Object, lineNumber int) (isRepeated bool, conflictLine int) {
	key, contentHash := x.hashKey(object.Key), x.hashContent(object)
	entry := keyEntry{uint32(lineNumber), [2]uint32{uint32(contentHash), uint32(contentHash >> 32)}}
	first, isRepeated := x.entries[key]
	if !isRepeated {
		x.entries[key] = entry
	} else if first.contentHash != entry.contentHash {
		conflictLine = int(first.lineNumber)
	}
	return isRepeated, conflictLine
}

func (x *keyIndex) removeKey(key string) { delete(x.entries, x.hashKey(key)) }

func (x *keyIndex) hashKey(key string) [3]uint32 {
	hash := maphash.String(x.seeds[0], key)
	return [3]uint32{uint32(hash), uint32(hash >> 32), uint32(maphash.String(x.seeds[1], key))}
}

func (x *keyIndex) hashContent(object bulk.Object) uint64 {
	var hash maphash.Hash
	hash.SetSeed(x.seeds[0])
	maphash.WriteComparable(&hash, [2]bool{object.IsDeleted, object.ReplacesCounters})
	maphash.WriteComparable(&hash, maphash.Bytes(x.seeds[1], object.Value))
	maphash.WriteComparable(&hash, object.Group)
	for _, ref := range object.Refs {
		maphash.WriteComparable(&hash, ref)
	}
	for _, counter := range object.Counters {
		maphash.WriteComparable(&hash, counter.Name)
		maphash.WriteComparable(&hash, counter.Value)
	}
	return hash.Sum64()
}

// referenceMerger joins the references of the rows of each key. It holds every object until the input ends.
type referenceMerger struct {
	rows      []*row
	rowsByKey map[string]*row
}

func (m *referenceMerger) addRow(parsed row) {
	if first := m.rowsByKey[parsed.Key]; first != nil {
		first.Refs, first.lastLine = append(first.Refs, parsed.Refs...), parsed.lastLine
	} else {
		m.rows, m.rowsByKey[parsed.Key] = append(m.rows, &parsed), &parsed
	}
}

// applyDuplicatePolicy passes on the object of a valid row, unless Options.Duplicates forbids or defers that.
func (r *reader) applyDuplicatePolicy(parsed *row) error {
	if r.options.Duplicates == DuplicatesLast {
		return r.emitObject(parsed.Object)
	}
	compared, isMerging := parsed.Object, r.options.Duplicates == DuplicatesMerge
	if isMerging {
		compared.Refs = nil
	} else if parsed.IsDeleted { // a deletion is meant to supersede an earlier row, and a later row may create the object again
		r.keys.removeKey(parsed.Key)
		return r.emitObject(parsed.Object)
	}
	switch isRepeated, conflictLine := r.keys.addObject(compared, parsed.firstLine); {
	case conflictLine > 0 && isMerging:
		r.reportBadRow(parsed, fmt.Errorf("the key %q has another value, group or counter on line %d; only references are merged", parsed.Key, conflictLine))
	case conflictLine > 0:
		r.reportBadRow(parsed, fmt.Errorf("duplicate key %q, first on line %d; --duplicates merge joins the rows' references, "+
			"--duplicates last keeps the last row, and --key-template builds a key from several fields", parsed.Key, conflictLine))
	case isMerging:
		r.merger.addRow(*parsed)
	case isRepeated:
		r.identicalRowCount++
	default:
		return r.emitObject(parsed.Object)
	}
	return nil
}

func (r *reader) emitMergedObjects() error {
	for _, merged := range r.merger.rows {
		seen := map[txn.Ref]bool{}
		merged.Refs = slices.DeleteFunc(merged.Refs, func(ref txn.Ref) (isRepeated bool) {
			isRepeated, seen[ref] = seen[ref], true
			return isRepeated
		})
		if err := merged.checkLimits(); err != nil {
			r.reportBadRow(merged, err)
		} else if err := r.emitObject(merged.Object); err != nil {
			return err
		}
	}
	return nil
}
