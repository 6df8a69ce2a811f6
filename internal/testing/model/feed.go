package model

import (
	"fmt"
	"slices"
	"time"
)

// Feed is what one reader has got of the change feed, without an error in between.
type Feed struct {
	// Transactions is in the feed's order. It claims to have those with a commit time in (After, Through].
	After, Through uint64
	Transactions   []FeedTransaction
	// Ends has the reads that have reported the end of the feed.
	Ends []FeedEnd
}

// FeedEnd claims that no commit that was acknowledged before StartTime has a commit time above Through.
type FeedEnd struct {
	StartTime time.Duration
	Through   uint64
}

// FeedTransaction is one transaction of the change feed.
type FeedTransaction struct {
	Attempt    uint64
	Annotation string
	Changes    []Change
}

// Change deletes an object if IsDeleted, then writes Body if that exists, and then adds Deltas.
type Change struct {
	Key       Key
	IsDeleted bool
	Body      Body
	Deltas    [CounterCount]int64
}

// listChangedKeys returns the keys that the change feed must show for c.
func (c *commit) listChangedKeys() (keys KeySet) {
	for kind := range c.accesses.writes {
		keys |= c.accesses.writes[kind] | c.accesses.adds[kind]
	}
	return keys
}

// checkFeed requires that feed has exactly the commits of its interval that change an object, each with its effect on
// the model, and that it keeps the order of every two commits that conflict.
func (o *serialOrder) checkFeed(feed *Feed) error {
	expected := map[uint64][]int{} // indexes of commits, by attempt
	for index := range o.commits {
		c := &o.commits[index]
		if point := c.LockPoint; c.listChangedKeys() != 0 && point.CommitTime > feed.After && point.CommitTime <= feed.Through {
			expected[point.Attempt] = append(expected[point.Attempt], index)
		}
		for _, end := range feed.Ends {
			if c.EndTime < end.StartTime && c.LockPoint.CommitTime > end.Through {
				return fmt.Errorf("a read at %v ended before an acknowledged commit:\n  %v", end.StartTime, c.Transaction)
			}
		}
	}
	var delivered []int
	for _, t := range feed.Transactions {
		indexes := expected[t.Attempt]
		if len(indexes) == 0 {
			return fmt.Errorf("it has %+v, which is repeated or was not committed", t)
		}
		index := indexes[0]
		if err := o.checkChanges(index, t.Changes); err != nil {
			return fmt.Errorf("%w:\n  %v", err, o.commits[index].Transaction)
		}
		if expected := o.commits[index].Annotation; t.Annotation != expected {
			return fmt.Errorf("a transaction has the annotation %q, expected %q:\n  %v", t.Annotation, expected, o.commits[index].Transaction)
		}
		for _, earlier := range delivered {
			if earlier > index && o.commits[earlier].accesses.conflictsWith(o.commits[index].accesses) {
				return fmt.Errorf("it has\n  %v\n  before\n  %v", o.commits[earlier].Transaction, o.commits[index].Transaction)
			}
		}
		expected[t.Attempt], delivered = indexes[1:], append(delivered, index)
	}
	for index, c := range o.commits {
		if slices.Contains(expected[c.LockPoint.Attempt], index) {
			return fmt.Errorf("it lacks\n  %v", c.Transaction)
		}
	}
	return nil
}

// checkChanges requires that changes lead from the state before the commit at index to the state after it.
func (o *serialOrder) checkChanges(index int, changes []Change) error {
	var changedKeys KeySet
	writes := &o.commits[index].accesses.writes
	for _, change := range changes {
		object, expected := o.states[index].objects[change.Key], o.states[index+1].objects[change.Key]
		if change.IsDeleted {
			object = Object{}
		}
		if change.Body.Exists() {
			object.Body = change.Body
		}
		for counter, delta := range change.Deltas {
			object.Counters[counter] += delta
		}
		isAsWritten := change.IsDeleted == writes[firstCounterItem].Contains(change.Key) &&
			(change.IsDeleted || change.Body.Exists()) == writes[bodyItem].Contains(change.Key)
		if !isAsWritten || !object.Equal(expected.Body) || object.Counters != expected.Counters {
			return fmt.Errorf("the change %+v leads to %+v, expected %+v", change, object, expected)
		}
		changedKeys.Add(change.Key)
	}
	if expected := o.commits[index].listChangedKeys(); changedKeys != expected {
		return fmt.Errorf("a transaction has changes of %v, expected %v", changedKeys, expected)
	}
	return nil
}
