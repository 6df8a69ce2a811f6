package txn

import (
	"fmt"
	"maps"
	"slices"

	"github.com/dalmoor-freight/qgraph/internal/base/keyspace"
	"github.com/dalmoor-freight/qgraph/internal/base/wire"
)

// Traversal describes a breadth-first walk along references.
type Traversal struct {
	// Roots are the keys to start from.
	Roots []string
	// Labels are the labels of the references to follow. Empty means all.
	Labels []string
	// Depth is the most references between a root and a result. Zero returns only the roots.
	Depth int
	// Limit is the most objects to return. Zero means no limit.
	Limit int
}

// walk is the state of a Traversal.
type walk struct {
	Traversal
	sortedLabels []string
	visited      map[string]struct{}
	next         []string
	isTruncated  bool // Limit has excluded a key
}

func (w *walk) enqueue(key string) {
	switch _, found := w.visited[key]; {
	case found:
	case w.Limit > 0 && len(w.visited) == w.Limit:
		w.isTruncated = true
	default:
		w.visited[key] = struct{}{}
		w.next = append(w.next, key)
	}
}

// takeLevel returns the enqueued keys. Those of the next level follow them in the same array.
func (w *walk) takeLevel() (level []string) {
	level, w.next = slices.Clip(w.next), w.next[len(w.next):]
	return level
}

// reserve makes room for keyCount keys.
func (w *walk) reserve(keyCount int) {
	visited := make(map[string]struct{}, keyCount)
	maps.Copy(visited, w.visited)
	w.visited, w.next = visited, slices.Grow(w.next, keyCount)
}

// Traverse returns each object that traversal reaches once, in breadth-first order.
//
// The walk runs here, over the run's own view, so it respects own writes and repeated reads. At
// the first level that is not all local, one TraverseRequest prefetches the remainder. As the
// first read of a view, it prefetches the whole walk instead, as a consistent set (V2).
func (t *Tx) Traverse(traversal Traversal) ([]Object, error) {
	objects, _, err := t.TraverseWithTruncation(traversal)
	return objects, err
}

// TraverseWithTruncation is Traverse, and also reports whether Limit has excluded a key. It does not read that key.
func (t *Tx) TraverseWithTruncation(traversal Traversal) (objects []Object, isTruncated bool, err error) {
	if err := t.beginRead(); err != nil {
		return nil, false, err
	}
	defer t.endCall()
	if traversal.Depth < 0 || traversal.Limit < 0 {
		return nil, false, t.endRunOnError(
			fmt.Errorf("%w: Traversal has Depth %d and Limit %d, expected 0 or more", ErrInvalid, traversal.Depth, traversal.Limit))
	}
	w := walk{Traversal: traversal, sortedLabels: slices.Sorted(slices.Values(traversal.Labels)), visited: map[string]struct{}{}}
	for _, key := range traversal.Roots {
		if err := t.checkKey(key); err != nil {
			return nil, false, t.endRunOnError(err)
		}
		w.enqueue(key)
	}
	t.hasTraversed = true
	objects, err = t.runWalk(&w)
	if err := t.endRead(err); err != nil {
		return nil, false, err
	}
	return objects, w.isTruncated, nil
}

func (t *Tx) runWalk(w *walk) ([]Object, error) {
	var objects []Object
	prefetched := t.isFirstReadOfView() && !t.isWalkCached(w)
	if prefetched {
		if err := t.prefetchWalk(w, w.next, w.Depth, 0); err != nil {
			return nil, err
		}
		objects = make([]Object, 0, cap(t.entries))
		w.reserve(cap(t.entries))
	}
	for remainingDepth := w.Depth; len(w.next) > 0; remainingDepth-- {
		level := w.takeLevel()
		for i := 0; t.options.Rights != nil && i < len(level); i++ { // before a lookup or a prefetch
			if err := t.checkReadRight(level[i]); err != nil {
				return nil, err
			}
		}
		if !prefetched && remainingDepth > 0 && !t.areBodiesLocal(level) {
			prefetched = true
			if err := t.prefetchWalk(w, level, remainingDepth, len(objects)); err != nil {
				return nil, err
			}
		}
		start := len(objects)
		objects = append(objects, make([]Object, len(level))...)
		if err := t.loadObjects(objects[start:], level); err != nil {
			return nil, err
		}
		if remainingDepth == 0 {
			break
		}
		t.recordFollowedKeys(level, w.Labels, remainingDepth)
		for i := range level {
			for _, ref := range t.listRefs(&objects[start+i]) {
				t.followRef(w, ref)
			}
		}
	}
	return objects, nil
}

func (t *Tx) followRef(w *walk, ref Ref) {
	if _, isListed := slices.BinarySearch(w.sortedLabels, ref.Label); (isListed || len(w.Labels) == 0) && t.checkKey(ref.Key) == nil {
		w.enqueue(ref.Key)
	}
}

// isWalkCached reports whether a walk that has not started would find a usable copy of every object.
func (t *Tx) isWalkCached(start *walk) bool {
	w := &walk{Traversal: start.Traversal, sortedLabels: start.sortedLabels, visited: maps.Clone(start.visited), next: slices.Clip(start.next)}
	for remainingDepth := w.Depth; len(w.next) > 0; remainingDepth-- {
		for _, key := range w.takeLevel() {
			copied, origin := t.findLocalBody(key, keyspace.HashKey(key))
			if origin == sourceNone || copied.hot { // a hot copy is unlikely to pass a validation
				return false
			}
			if remainingDepth > 0 {
				for label, key := range wire.AllRefs(copied.content) { // the real walk reports malformed content
					t.followRef(w, Ref{Label: label, Key: key})
				}
			}
		}
	}
	return true
}

func (t *Tx) areBodiesLocal(keys []string) bool {
	for _, key := range keys {
		if index, found := t.findEntry(key); found && (t.entries[index].hasBody() || t.entries[index].change.replacesBody()) {
			continue
		}
		if t.view.set.items[itemName{key: key}].Item != nil {
			continue
		}
		if _, origin := t.findLocalBody(key, keyspace.HashKey(key)); origin == sourceNone {
			return false
		}
	}
	return true
}

func (t *Tx) prefetchWalk(w *walk, level []string, depth, doneCount int) error {
	limit := keyspace.MaxKeysPerRead
	if w.Limit > 0 {
		limit = min(limit, w.Limit-doneCount)
	}
	request := &wire.TraverseRequest{
		Keys: level[:min(len(level), limit)], Labels: slices.Clone(w.Labels), Transaction: t.getLockID(),
		Depth: uint32(min(depth, limit)), Limit: uint32(limit), PrefersAtomic: t.isFirstReadOfView(), CallerRights: t.buildCallerRights(),
	}
	// A rerun adds copies, so that the next one need not fetch the whole walk again.
	request.SkipsCache = t.options.ReadOnly && t.stats.Attempts == 1 && !t.sessionServer.Cache.shouldAdmit(t.id)
	t.copies.skipsCache = t.copies.skipsCache || request.SkipsCache
	for _, key := range request.Keys {
		request.Locations = append(request.Locations, uint32(t.locator.findHint(key).location))
	}
	response, err := t.call(&wire.Request{Operation: &wire.Request_Traverse{Traverse: request}})
	if err != nil {
		return err
	}
	roots := request.Keys[:min(len(request.Keys), maxLinearEntries)]
	for i, item := range response.Items {
		if slices.Contains(roots, item.Key) {
			t.locator.learnLocations(&wire.ReadRequest{}, response.Items[i:i+1])
		}
	}
	t.entries = slices.Grow(t.entries, len(response.Items))
	if !response.IsAtomic || !request.PrefersAtomic {
		t.prefetched.addAll(response.Items)
		return nil
	}
	t.view.set.items = make(map[itemName]setItem, len(response.Items))
	for _, item := range response.Items {
		t.view.set.addItem(item, false)
	}
	return nil
}

func (t *Tx) isFirstReadOfView() bool {
	return t.options.ReadOnly && len(t.entries) == 0 && len(t.ranges) == 0 && t.view.set.isEmpty()
}
