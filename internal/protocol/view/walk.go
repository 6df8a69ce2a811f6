// Package view has the policy by which a front end reads a consistent set of items for a read-only transaction:
// rules V1 to V3, which spec/view states and models. It plans requests to leaders and takes their responses,
// and sends nothing itself.
package view

import (
	"iter"
	"slices"

	"github.com/dalmoor-freight/qgraph/internal/base/wire"
)

// SliceItems is the most items that a leader handles for a view without handling other requests.
const SliceItems = 1000

// Node is a key that a Walk has reached, and the number of references that may still be followed from it.
type Node struct {
	Key   string
	Depth uint32
}

// Walk is the queue of a breadth-first search.
type Walk struct {
	// Nodes has each key that has been reached, once, in breadth-first order.
	Nodes []Node
	// IsTruncated is set once the limit has excluded a key.
	IsTruncated bool

	labels    []string
	limit     int
	isVisited map[string]bool
}

// NewWalk starts a search of at most limit keys that follows references with one of labels, or all if there is none.
func NewWalk(roots, labels []string, depth uint32, limit int) *Walk {
	walk := &Walk{labels: labels, limit: limit, isVisited: map[string]bool{}}
	for _, key := range roots {
		walk.visitKey(key, depth)
	}
	return walk
}

func (w *Walk) visitKey(key string, depth uint32) {
	switch {
	case w.isVisited[key]:
	case len(w.Nodes) >= w.limit:
		w.IsTruncated = true
	default:
		w.isVisited[key] = true
		w.Nodes = append(w.Nodes, Node{key, depth})
	}
}

// ExpandNode appends the keys that content, the encoded body of node, refers to.
func (w *Walk) ExpandNode(node Node, content []byte) {
	if node.Depth == 0 {
		return
	}
	for key := range allFollowedKeys(content, w.labels) {
		w.visitKey(key, node.Depth-1)
	}
}

// allFollowedKeys iterates over the references of content that have one of labels, or over all if there is none.
func allFollowedKeys(content []byte, labels []string) iter.Seq[string] {
	return func(yield func(string) bool) {
		for label, key := range wire.AllRefs(content) {
			if (len(labels) == 0 || slices.Contains(labels, label)) && !yield(key) {
				return
			}
		}
	}
}
