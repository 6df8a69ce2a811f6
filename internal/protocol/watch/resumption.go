package watch

import (
	"cmp"
	"slices"
	"strings"

	"github.com/dalmoor-freight/qgraph/internal/base/wire"
)

// A hub knows the version of each watched object at its position in the stream of changes: of a key from its leader's
// answer, and under a prefix from a listing. A client that is not loading has exactly these versions once it has applied
// its backlog. So after a gap the hub asks for the versions again, and its clients read only the keys that differ. No cut
// within the gap is shown, because an object may have been created and deleted there (H11).

const (
	// absentVersion stands for the version of an absent object.
	absentVersion = 0
	// versionOverheadBytes is the memory of one object's version, apart from its key.
	versionOverheadBytes = 64
)

func getVersion(item *wire.Item) uint64 {
	if item.Absent {
		return absentVersion
	}
	return item.Version
}

type heldObject struct {
	key     string
	version uint64
}

// heldObjects is a wire.HeldObjects in key order.
type heldObjects struct {
	objects []heldObject
	size    int
}

// copyHeldObjects returns nil if held is nil, or exceeds the memory for versions. The client then loads everything.
func (h *Hub) copyHeldObjects(held *wire.HeldObjects) *heldObjects {
	size := 0
	for _, key := range held.GetKeys() {
		size += versionOverheadBytes + len(key)
	}
	if held == nil || h.versionBytes+size > h.TargetBytes {
		return nil
	}
	h.versionBytes += size
	objects := make([]heldObject, len(held.Keys))
	for i, key := range held.Keys {
		objects[i] = heldObject{strings.Clone(key), held.Versions[i]} // does not pin the network buffer
	}
	slices.SortFunc(objects, func(a, b heldObject) int {
		return cmp.Or(strings.Compare(a.key, b.key), cmp.Compare(a.version, b.version))
	})
	return &heldObjects{objects, size}
}

func (h *Hub) dropHeldObjects(w *watcher) {
	if w.held != nil {
		h.versionBytes -= w.held.size
		w.held = nil
	}
}

// listFrom returns the objects whose keys are at least start.
func (held *heldObjects) listFrom(start string) []heldObject {
	index, _ := slices.BinarySearchFunc(held.objects, start, func(o heldObject, key string) int { return strings.Compare(o.key, key) })
	return held.objects[index:]
}

func (held *heldObjects) findVersion(key string) uint64 {
	if later := held.listFrom(key); len(later) > 0 && later[0].key == key {
		return later[0].version
	}
	return absentVersion
}

// omitHeldBodies returns the items of a live query's first update that the client lacks.
func (held *heldObjects) omitHeldBodies(items []*wire.Item) []*wire.Item {
	return slices.DeleteFunc(slices.Clone(items), func(item *wire.Item) bool {
		return item.Counter == "" && !item.Absent && held.findVersion(item.Key) == item.Version
	})
}

// tracksVersions reports whether the hub will compare the versions of t after a gap.
func (h *Hub) tracksVersions(t target) bool {
	if t.isPrefix {
		return !h.listings[t.text].isTooLarge
	}
	return h.keys[t.text] != nil
}

// awaitsVersions reports whether an answer or a listing of w's targets is outstanding.
func (h *Hub) awaitsVersions(w *watcher) bool {
	return slices.ContainsFunc(w.parts, func(p part) bool {
		return h.shards[p.shard].pendingCount > 0 && slices.ContainsFunc(p.targets, func(t target) bool {
			if t.isPrefix {
				return h.listings[t.text].isPending
			}
			return h.keys[t.text] != nil && h.keys[t.text].state == keyUnlocated
		})
	})
}

// endGap makes the watchers of t, which is subscribed on shard, read changedKeys.
func (h *Hub) endGap(shard uint32, t target, changedKeys []string) {
	now := h.readClock()
	for _, s := range h.shards[shard].subscribers[t] {
		if w, isWatcher := s.(*watcher); isWatcher {
			w.lowWatermark = max(w.lowWatermark, now)
			for _, key := range changedKeys {
				h.addMissedKey(w, key)
			}
			h.wake(w)
		}
	}
}

// resumeWatcher replaces the first load of w by one of the keys whose versions differ from w.held.
func (h *Hub) resumeWatcher(w *watcher) {
	w.needsFullReload, w.isLoaded, w.missedDirectories, w.lowWatermark = false, true, nil, h.readClock()
	for _, p := range w.parts {
		for _, t := range p.targets {
			switch {
			case !h.tracksVersions(t):
				w.addMissedDirectory(h.findDirectory(t.text))
			case t.isPrefix:
				h.compareHeldPrefix(w, h.listings[t.text])
			case !h.keys[t.text].hasVersion(w.held.findVersion(t.text)):
				h.addMissedKey(w, t.text)
			}
		}
	}
	h.dropHeldObjects(w)
}

func (h *Hub) compareHeldPrefix(w *watcher, l *listing) {
	for key, version := range l.versions { // the order has no effect
		if w.held.findVersion(key) != version {
			h.addMissedKey(w, key)
		}
	}
	for _, held := range w.held.listFrom(l.text) {
		if !strings.HasPrefix(held.key, l.text) {
			break
		}
		if l.versions[held.key] == absentVersion {
			h.addMissedKey(w, held.key)
		}
	}
}

// addMissedKey makes the client load everything once the keys would not fit in a frame.
func (h *Hub) addMissedKey(w *watcher, key string) {
	if w.needsFullReload || w.missedKeys[key] {
		return
	}
	if w.missedKeys == nil {
		w.missedKeys = map[string]bool{}
	}
	w.missedKeys[key] = true
	if w.missedKeyBytes += len(key); w.missedKeyBytes > maxFrameBytes {
		h.dropBacklog(w)
	}
}
