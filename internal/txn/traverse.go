package txn

import (
	"fmt"
	"maps"
	"slices"

	"google.golang.org/protobuf/encoding/protowire"

	"github.com/dalmoor-freight/qgraph/internal/keyspace"
	"github.com/dalmoor-freight/qgraph/internal/wire"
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
	visited map[string]struct{}
	next    []string
}

func (w *walk) enqueue(key string) {
	if _, found := w.visited[key]; !found && (w.Limit == 0 || len(w.visited) < w.Limit) {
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
// first read of a view, it prefetches the whole walk instead, as an atomic read.
func (t *Tx) Traverse(traversal Traversal) ([]Object, error) {
	if err := t.beginRead(); err != nil {
		return nil, err
	}
	if traversal.Depth < 0 || traversal.Limit < 0 {
		return nil, fmt.Errorf("%w: Traversal has Depth %d and Limit %d, expected 0 or more", ErrInvalid, traversal.Depth, traversal.Limit)
	}
	w := walk{Traversal: traversal, visited: map[string]struct{}{}}
	for _, key := range traversal.Roots {
		if err := t.checkKey(key); err != nil {
			return nil, err
		}
		w.enqueue(key)
	}
	objects, err := t.runWalk(&w)
	return objects, t.endRunOnError(err)
}

func (t *Tx) runWalk(w *walk) ([]Object, error) {
	var objects []Object
	prefetched := t.isFirstReadOfView() && !t.isWalkCached(w)
	if prefetched {
		if err := t.prefetchWalk(w, w.next, w.Depth, 0); err != nil {
			return nil, err
		}
		objects = make([]Object, 0, len(t.prefetched))
		w.reserve(len(t.prefetched))
	}
	for remainingDepth := w.Depth; len(w.next) > 0; remainingDepth-- {
		level := w.takeLevel()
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
		for i := range level {
			for _, ref := range objects[start+i].Refs {
				t.followRef(w, ref)
			}
		}
	}
	return objects, nil
}

func (t *Tx) followRef(w *walk, ref Ref) {
	if (len(w.Labels) == 0 || slices.Contains(w.Labels, ref.Label)) && t.checkKey(ref.Key) == nil {
		w.enqueue(ref.Key)
	}
}

// isWalkCached reports whether a walk that has not started would find a usable copy of every object.
func (t *Tx) isWalkCached(start *walk) bool {
	w := &walk{Traversal: start.Traversal, visited: maps.Clone(start.visited), next: slices.Clip(start.next)}
	for remainingDepth := w.Depth; len(w.next) > 0; remainingDepth-- {
		for _, key := range w.takeLevel() {
			copied, isUsable := t.findUsableCopy(key)
			if !isUsable {
				return false
			}
			if remainingDepth > 0 {
				visitFields(copied.content, func(field protowire.Number, data []byte) {
					if field == contentRefField {
						ref, _ := decodeRef(data) // the real walk reports malformed content
						t.followRef(w, ref)
					}
				})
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
	response, err := t.call(&wire.Request{Traverse: &wire.TraverseRequest{
		Keys: level[:min(len(level), limit)], Labels: slices.Clone(w.Labels), Depth: uint32(min(depth, limit)), Limit: uint32(limit),
		PrefersAtomic: t.isFirstReadOfView(),
	}})
	if err == nil {
		t.addPrefetched(response)
	}
	return err
}
