// Package watch streams serializable snapshots of watched keys from shard leaders to clients. It is
// a deterministic state machine, like the other protocol packages.
//
// Cluster time is a Lamport clock: every PeerBatch carries it, and receivers take the maximum. An
// attempt's commit time is the highest time of its vote replies. It holds its locks until a Decide
// that is no earlier, so a transaction that depends on it, through any key, has a commit time that
// is no lower. The transactions with commit times below any T are therefore a serializable snapshot.
//
// A leader's Publisher pushes each committed write to the home servers that subscribe to its key,
// with a resolved time below which no further write can follow. A home server's Hub sends a watcher
// the changes below the lowest resolved time of its shards.
//
// Whatever has no exact commit time has an upper bound instead: a commit that recovery decided, and
// the reads with which a client loads its keys, at the start and after any gap. A frame is marked
// consistent only above all such bounds.
package watch

import (
	"maps"
	"slices"
	"strings"

	"github.com/dalmoor-freight/qgraph/internal/keyspace"
)

// target is a key or a prefix.
type target struct {
	text     string
	isPrefix bool
}

func listTargets(keys, prefixes []string) []target {
	targets := make([]target, 0, len(keys)+len(prefixes))
	for i, text := range slices.Concat(keys, prefixes) {
		targets = append(targets, target{strings.Clone(text), i >= len(keys)}) // does not pin the network buffer
	}
	return targets
}

// index maps the targets of one shard to their subscribers. The zero value is empty.
type index[S comparable] struct {
	subscribers map[target][]S
	// prefixLengths has the distinct lengths of the prefixes, ascending, so that a match costs one
	// lookup per length however many prefixes there are.
	prefixLengths []int
	prefixCounts  map[int]int
}

func (x *index[S]) isEmpty() bool { return len(x.subscribers) == 0 }

// add reports whether t had no subscriber. The caller adds no pair twice.
func (x *index[S]) add(t target, subscriber S) (isFirst bool) {
	if x.subscribers == nil {
		x.subscribers, x.prefixCounts = map[target][]S{}, map[int]int{}
	}
	known := x.subscribers[t]
	x.subscribers[t] = append(known, subscriber)
	if len(known) == 0 && t.isPrefix {
		x.countPrefix(len(t.text), 1)
	}
	return len(known) == 0
}

// remove reports whether subscriber was the last of t.
func (x *index[S]) remove(t target, subscriber S) (isLast bool) {
	known := x.subscribers[t]
	position := slices.Index(known, subscriber)
	if position < 0 {
		return false
	}
	if len(known) > 1 {
		x.subscribers[t] = slices.Delete(known, position, position+1)
		return false
	}
	if delete(x.subscribers, t); t.isPrefix {
		x.countPrefix(len(t.text), -1)
	}
	return true
}

func (x *index[S]) removeSubscriber(subscriber S) {
	for t := range x.subscribers { // the order has no effect
		x.remove(t, subscriber)
	}
}

func (x *index[S]) countPrefix(length, delta int) {
	if x.prefixCounts[length] += delta; x.prefixCounts[length] == 0 {
		delete(x.prefixCounts, length)
	}
	x.prefixLengths = slices.Sorted(maps.Keys(x.prefixCounts))
}

// visitMatches calls visit for each subscription that covers key.
func (x *index[S]) visitMatches(key string, visit func(S)) {
	for _, subscriber := range x.subscribers[target{text: key}] {
		visit(subscriber)
	}
	if len(x.prefixLengths) == 0 {
		return
	}
	if _, isTagged := keyspace.FindTag(key); !isTagged {
		return
	}
	for _, length := range x.prefixLengths {
		if length > len(key) {
			break
		}
		for _, subscriber := range x.subscribers[target{key[:length], true}] {
			visit(subscriber)
		}
	}
}

func (x *index[S]) listTargets() []target {
	return slices.SortedFunc(maps.Keys(x.subscribers), func(a, b target) int { return strings.Compare(a.text, b.text) })
}
