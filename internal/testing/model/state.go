// Package model is a sequential model of the whole store, and checks recorded histories against it.
// It shares no code with the client or the servers.
//
// A new kind of operation is a type that implements Operation. If it needs new state, that goes into
// Object or state, and a new kind of item into itemSet.
package model

import (
	"fmt"
	"iter"
	"math/bits"
	"slices"
)

const (
	// MaxKeyCount is the capacity of a KeySet.
	MaxKeyCount = 64
	// CounterCount is the number of counters of each object.
	CounterCount = 3
)

// Key is the index of an object. Scans return objects in the order of their Keys.
type Key uint8

func (k Key) String() string { return fmt.Sprint("k", uint8(k)) }

// KeySet is a bit set of keys.
type KeySet uint64

// Add inserts key.
func (s *KeySet) Add(key Key) { *s |= 1 << key }

// Contains reports whether key is a member.
func (s KeySet) Contains(key Key) bool { return s&(1<<key) != 0 }

// All iterates over the members in ascending order.
func (s KeySet) All() iter.Seq[Key] {
	return func(yield func(Key) bool) {
		for rest := uint64(s); rest != 0 && yield(Key(bits.TrailingZeros64(rest))); {
			rest &= rest - 1
		}
	}
}

func (s KeySet) String() string { return fmt.Sprintf("%v", slices.Collect(s.All())) }

// Ref is a labelled reference. Labels start at 1.
type Ref struct {
	Label uint8
	Key   Key
}

func (r Ref) String() string { return fmt.Sprintf("%d:%v", r.Label, r.Key) }

// Body is an object's value and references. The elements of Refs are never modified.
type Body struct {
	// Value is unique to the Put that wrote it. It is 0 if the object is absent.
	Value int
	Refs  []Ref
}

// Exists reports whether the object exists.
func (b Body) Exists() bool { return b.Value != 0 }

// Equal also compares the order of the references.
func (b Body) Equal(other Body) bool {
	return b.Value == other.Value && slices.Equal(b.Refs, other.Refs)
}

// Object is all that is stored under one key.
type Object struct {
	Body
	Counters [CounterCount]int64
}

// Copy is a body that a read has returned.
type Copy struct {
	Key Key
	Body
}

// Equal reports whether both the keys and the bodies are equal.
func (c Copy) Equal(other Copy) bool { return c.Key == other.Key && c.Body.Equal(other.Body) }

func (c Copy) String() string {
	if !c.Exists() {
		return fmt.Sprintf("%v=absent", c.Key)
	}
	return fmt.Sprintf("%v=%d%v", c.Key, c.Value, c.Refs)
}

// state is the whole store. States share their slices, so a change copies the slice first.
type state struct {
	objects         []Object // by Key
	idempotencyKeys []int
	uniqueness      *Uniqueness
	schema          *Schema
}

// The kinds of item of one object. Transactions conflict only on the same item.
const (
	bodyItem = iota
	existenceItem
	firstCounterItem
)

// itemSet has a set of keys for each kind of item.
type itemSet [firstCounterItem + CounterCount]KeySet

func (s *itemSet) addAll(other itemSet) {
	for kind := range s {
		s[kind] |= other[kind]
	}
}

func (s *itemSet) removeAll(other itemSet) {
	for kind := range s {
		s[kind] &^= other[kind]
	}
}

func (s *itemSet) intersects(other itemSet) bool {
	for kind := range s {
		if s[kind]&other[kind] != 0 {
			return true
		}
	}
	return false
}

// listChanges returns the bodies and counters that differ between before and after.
func listChanges(before, after state) (changed itemSet) {
	for key, object := range after.objects {
		if !object.Equal(before.objects[key].Body) {
			changed[bodyItem].Add(Key(key))
		}
		for counter, value := range object.Counters {
			if value != before.objects[key].Counters[counter] {
				changed[firstCounterItem+counter].Add(Key(key))
			}
		}
	}
	return changed
}

// accessSet has the items that transactions read, overwrite and add to.
type accessSet struct{ reads, writes, adds itemSet }

func (a *accessSet) addAll(other accessSet) {
	a.reads.addAll(other.reads)
	a.writes.addAll(other.writes)
	a.adds.addAll(other.adds)
}

// conflictsWith reports whether the order of the two matters. Reads commute, and so do adds.
func (a *accessSet) conflictsWith(other accessSet) bool {
	return a.writes.intersects(other.writes) ||
		a.writes.intersects(other.reads) || a.reads.intersects(other.writes) ||
		a.writes.intersects(other.adds) || a.adds.intersects(other.writes) ||
		a.reads.intersects(other.adds) || a.adds.intersects(other.reads)
}
