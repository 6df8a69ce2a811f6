package watch

import (
	"maps"
	"slices"
	"strings"

	"github.com/dalmoor-freight/qgraph/internal/base/keyspace"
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

// maxSearchedSubscribers is the number of a target's subscribers up to which a linear search finds one.
const maxSearchedSubscribers = 32

// targetTable maps the targets of one shard to their subscribers. The zero value is empty.
type targetTable[S comparable] struct {
	subscribers map[target][]S
	// indexes has the index of each subscriber of the targets that have had over maxSearchedSubscribers.
	indexes map[target]map[S]int
	// prefixLengths has the distinct lengths of the prefixes, ascending, so that a match costs one
	// lookup per length however many prefixes there are.
	prefixLengths []int
	prefixCounts  map[int]int
}

func (x *targetTable[S]) isEmpty() bool { return len(x.subscribers) == 0 }

// add reports whether t had no subscriber. The caller adds no pair twice.
func (x *targetTable[S]) add(t target, subscriber S) (isFirst bool) {
	if x.subscribers == nil {
		x.subscribers, x.indexes, x.prefixCounts = map[target][]S{}, map[target]map[S]int{}, map[int]int{}
	}
	known := x.subscribers[t]
	x.subscribers[t] = append(known, subscriber)
	if indexes := x.indexes[t]; indexes != nil {
		indexes[subscriber] = len(known)
	} else if len(known) == maxSearchedSubscribers {
		x.indexSubscribers(t)
	}
	if len(known) == 0 && t.isPrefix {
		x.countPrefix(len(t.text), 1)
	}
	return len(known) == 0
}

func (x *targetTable[S]) indexSubscribers(t target) {
	indexes := map[S]int{}
	for index, subscriber := range x.subscribers[t] {
		indexes[subscriber] = index
	}
	x.indexes[t] = indexes
}

// findSubscriber returns the index of subscriber in x.subscribers[t], or -1.
func (x *targetTable[S]) findSubscriber(t target, subscriber S) int {
	indexes := x.indexes[t]
	if indexes == nil {
		return slices.Index(x.subscribers[t], subscriber)
	}
	if index, found := indexes[subscriber]; found {
		return index
	}
	return -1
}

func (x *targetTable[S]) contains(t target, subscriber S) bool {
	return x.findSubscriber(t, subscriber) >= 0
}

// remove reports whether subscriber was the last of t.
func (x *targetTable[S]) remove(t target, subscriber S) (isLast bool) {
	index := x.findSubscriber(t, subscriber)
	if index < 0 {
		return false
	}
	known := x.subscribers[t]
	lastIndex := len(known) - 1
	if lastIndex == 0 {
		x.deleteTarget(t)
		return true
	}
	known[index] = known[lastIndex]
	if indexes := x.indexes[t]; indexes != nil {
		indexes[known[index]] = index
		delete(indexes, subscriber)
	}
	x.subscribers[t] = slices.Delete(known, lastIndex, lastIndex+1)
	return false
}

func (x *targetTable[S]) deleteTarget(t target) {
	delete(x.indexes, t)
	if delete(x.subscribers, t); t.isPrefix {
		x.countPrefix(len(t.text), -1)
	}
}

// takeKey removes the subscribers of key, and returns them.
func (x *targetTable[S]) takeKey(key string) []S {
	subscribers := x.subscribers[target{text: key}]
	x.deleteTarget(target{text: key})
	return subscribers
}

func (x *targetTable[S]) countPrefix(length, delta int) {
	if x.prefixCounts[length] += delta; x.prefixCounts[length] == 0 {
		delete(x.prefixCounts, length)
	}
	if len(x.prefixLengths) != len(x.prefixCounts) {
		x.prefixLengths = slices.Sorted(maps.Keys(x.prefixCounts))
	}
}

// visitMatches calls visit for each subscription that covers key.
func (x *targetTable[S]) visitMatches(key string, visit func(S)) {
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
