package txn

import (
	"slices"

	"github.com/dalmoor-freight/qgraph/internal/keyspace"
	"github.com/dalmoor-freight/qgraph/internal/wire"
)

// A view that begins with a traversal asks for an atomic read: items that were all current at one instant
// of the request. If the server succeeds and the function reads nothing else, no validation follows (S8).

func (t *Tx) isFirstReadOfView() bool {
	return t.options.ReadOnly && len(t.entries) == 0 && len(t.ranges) == 0 && len(t.reservedKeys) == 0 && !t.hasPrefetched
}

// findUsableCopy returns the local copy of key unless it is hot, and so unlikely to pass a validation.
func (t *Tx) findUsableCopy(key string) (copied body, isUsable bool) {
	copied, origin := t.findLocalBody(key, keyspace.HashKey(key))
	return copied, origin != sourceNone && !copied.hot
}

func (t *Tx) addPrefetched(response *wire.Response) {
	if response.IsAtomic && t.isFirstReadOfView() {
		t.prefetched, t.isPrefetchAtomic = nil, true
	} else {
		t.isPrefetchAtomic = false
	}
	t.hasPrefetched, t.entries = true, slices.Grow(t.entries, len(response.Items))
	t.prefetched.addAll(response.Items)
}

// isReadSetAtomic reports whether everything that the run has read is in one atomic read.
func (t *Tx) isReadSetAtomic() bool {
	if !t.isPrefetchAtomic || len(t.ranges) > 0 {
		return false
	}
	for i := range t.entries {
		e := &t.entries[i]
		item := t.prefetched[itemName{key: e.key}]
		if item == nil || item.Version != e.body.version || item.Absent != e.body.absent || len(e.counters) > 0 {
			return false
		}
	}
	return true
}
