package participant

import (
	"slices"

	"github.com/dalmoor-freight/qgraph/internal/base/keyspace"
	"github.com/dalmoor-freight/qgraph/internal/base/wire"
	"github.com/dalmoor-freight/qgraph/internal/storage"
)

// A response has at most maxReferents objects that were not asked for, and about maxReferentBytes of them.
const (
	maxReferents     = 32
	maxReferentBytes = largeReadBytes
	// maxExaminedRefs bounds the lookups for references that lead elsewhere.
	maxExaminedRefs = 4 * maxReferents
)

// referent is a key that a selected reference names.
type referent struct {
	key     string
	keyHash uint64
}

// findUnlockedBody returns the body of next if it is in memory, and no lock on it may precede a change.
func (t *objectTable) findUnlockedBody(next referent) (body Body, found bool) {
	if o := t.locks.FindHashed(next.key, next.keyHash); o != nil {
		return o.Data.body, o.Data.isBodyKnown && len(o.Locks) == 0
	}
	stored, isCached := t.partition.GetHashed(storage.Bodies, next.key, next.keyHash)
	return mustDecodeBody(stored), isCached
}

// addReferents appends the objects on this shard that the items of built lead to through the references that read selects,
// as far as they can be read at once. They save the client the round trip of a dependent read.
func (t *objectTable) addReferents(built *itemBuffer, read *wire.ReadRequest) {
	if len(read.ReferentLabels) == 0 || len(built.items) > maxReferents {
		return
	}
	examined, maxItemCount, byteCount := make([]referent, 0, 8), len(built.items)+maxReferents, 0
	for start, end := 0, len(built.items); start < end; start, end = end, len(built.items) {
		examinedCount := len(examined)
		examined = appendReferents(examined, built.items, start, read)
		for _, next := range examined[examinedCount:] {
			t.partition.Prefetch(storage.Bodies, next.keyHash)
		}
		for _, next := range examined[examinedCount:] {
			t.partition.PrefetchItem(storage.Bodies, next.keyHash)
		}
		for _, next := range examined[examinedCount:] {
			body, found := t.findUnlockedBody(next)
			if byteCount += len(body.Content); byteCount > maxReferentBytes || len(built.items) == maxItemCount {
				return
			}
			if found && !body.isAbsent() {
				t.fillBodyItem(built.addItem(), next.key, next.keyHash, &body, 0)
			}
		}
	}
}

// appendReferents appends the new keys that read selects of the references of items[start:], up to maxExaminedRefs in all.
func appendReferents(examined []referent, items []*wire.Item, start int, read *wire.ReadRequest) []referent {
	for _, item := range items[start:] {
		if len(item.Content) > maxReferentBytes || item.Counter != "" {
			continue
		}
		for key := range read.AllSelectedRefs(item.Content) {
			if len(examined) == maxExaminedRefs {
				return examined
			}
			next := referent{key, keyspace.HashKey(key)}
			if !slices.Contains(examined, next) && !slices.ContainsFunc(items, func(item *wire.Item) bool { return item.Key == key }) {
				examined = append(examined, next)
			}
		}
	}
	return examined
}
