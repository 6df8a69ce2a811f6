package participant

import (
	"slices"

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

// findUnlockedBody returns the body of key if it is in memory, and no lock on it may precede a change.
func (l *leader) findUnlockedBody(key string) (body Body, found bool) {
	if o := l.locks.Find(key); o != nil {
		return o.Data.body, o.Data.isBodyKnown && len(o.Locks) == 0
	}
	stored, isCached := l.partition.Get(storage.Bodies, key)
	return mustDecodeBody(stored), isCached
}

// listReferents returns the objects on this shard that items lead to through the references that read selects,
// as far as they can be read at once. They save the client the round trip of a dependent read.
func (l *leader) listReferents(items []*wire.Item, read *wire.ReadRequest) (referents []*wire.Item) {
	if len(read.ReferentLabels) == 0 || len(items) > maxReferents {
		return nil
	}
	all, byteCount, refCount := slices.Clip(items), 0, 0
	for i := 0; i < len(all); i++ {
		if len(all[i].Content) > maxReferentBytes || all[i].Counter != "" {
			continue
		}
		for key := range read.AllSelectedRefs(all[i].Content) {
			if slices.ContainsFunc(all, func(item *wire.Item) bool { return item.Key == key }) {
				continue
			}
			refCount++
			body, found := l.findUnlockedBody(key)
			byteCount += len(body.Content)
			if refCount > maxExaminedRefs || byteCount > maxReferentBytes || len(all)-len(items) == maxReferents {
				return all[len(items):]
			}
			if found && !body.isAbsent() {
				all = append(all, l.fillBodyItem(&l.executor.builtItems.referents[len(all)-len(items)], key, body, 0))
			}
		}
	}
	return all[len(items):]
}
