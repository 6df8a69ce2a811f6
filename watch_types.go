package qgraph

import "time"

// WatchOptions selects the objects to watch: Keys and Prefixes, 10,000 together at most, a Traversal, a Query, or both of those.
//
// A watch with a Traversal, a Query or Counters is a live query. A server evaluates it, and its result may have
// 10,000 objects of 16 MiB in all.
type WatchOptions struct {
	// Keys are the objects to watch. They need not exist.
	Keys []string
	// Prefixes selects all objects whose keys start with one. Each must contain a whole {tag}.
	Prefixes []string
	// Traversal selects the objects that Tx.Traverse would return. They come and go as references change.
	Traversal *Traversal
	// Query selects the objects that Tx.Query would return, each once. Its range must be of an index or
	// within one {tag}, and KeysOnly must not be set. With a Traversal that has no Roots, its objects are the roots.
	Query *Query
	// Count watches only the number of results of Query, in Frame.Totals. It has no Traversal and no Counters.
	Count bool
	// Sum, unless it is empty, is Count with the sum of this field, as in Tx.Sum.
	Sum string
	// Counters names up to 16 counters to watch on every selected object.
	Counters []string
	// Interval is the least time between frames. Zero means 25 ms.
	Interval time.Duration
}

// Frame takes a watcher's copies from one consistent state to a later one.
type Frame struct {
	// Initial marks the first frame, which has every selected object.
	Initial bool
	// Objects are the objects that changed, in key order. A deleted one has Exists == false.
	Objects []Object

	// The other fields are set only for a live query.

	// Counters are the watched counters that changed, and all those of a new member, in order of key and name.
	Counters []Counter
	// Members are the keys of the whole result, in its order. Objects has each new one. Frames share
	// the slice, so it must not be modified.
	Members []string
	// MembersChanged is set in the first frame, and if Members differs from that of the previous frame.
	MembersChanged bool
	// Removed are the keys that have left Members, in key order.
	Removed []string
	// Totals is nil unless the watch has Count or Sum. With only Count, its other fields are empty.
	Totals *Totals
}

// Counter is the value of one counter of an object.
type Counter struct {
	Key, Name string
	Value     int64
}
