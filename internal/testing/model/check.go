package model

import (
	"cmp"
	"errors"
	"fmt"
	"slices"
	"sort"
	"time"
)

// Check returns nil if the history is strictly serializable in the order of its lock points, no transaction
// survived a stale read, and every frame of a watch is a consistent cut.
//
// The lock points spare Check a search for an order, and it does not trust them: it replays the commits in that
// order, and requires of every transaction an instant between its start and its end at which the model returns
// what the store returned. So wrong lock points can fail a correct history, but cannot pass an incorrect one.
func Check(history *History) error {
	order, err := replayCommits(history)
	if err != nil {
		return err
	}
	for _, t := range history.Transactions {
		if t.LockPoint == nil {
			if err := order.checkUncommitted(t); err != nil {
				return err
			}
		}
	}
	for _, watch := range history.Watches {
		if err := order.checkWatch(watch); err != nil {
			return err
		}
	}
	for _, feed := range history.Feeds {
		if err := order.checkFeed(feed); err != nil {
			return fmt.Errorf("the change feed is wrong: %w", err)
		}
	}
	return order.checkLiveQueries(history.LiveQueries)
}

// serialOrder is the sequence of the store's states. commits[i] leads from states[i] to states[i+1].
type serialOrder struct {
	commits []commit
	states  []state
}

type commit struct {
	*Transaction
	accesses accessSet
	changes  itemSet
}

// replay is the result of a transaction on the model.
type replay struct {
	effects
	readsByStep []itemSet
}

// replayTransaction returns an error unless t, started in the state before, has its recorded results.
func replayTransaction(t *Transaction, before state) (replay, error) {
	e, readsByStep := execution{effects: effects{state: before}}, make([]itemSet, len(t.Steps))
	for i, step := range t.Steps {
		if expected := step.Operation.apply(&e); !expected.equal(step.Result) {
			return replay{}, &resultError{step, expected}
		}
		readsByStep[i], e.returnedItems = e.returnedItems, itemSet{}
	}
	if before.uniqueness.addsDuplicate(before.objects, e.objects) && (t.LockPoint == nil || !before.uniqueness.IsTransient) {
		e.refuse(UniqueViolated)
	}
	if before.schema.mayRefuse(t, before.objects, e.objects) {
		e.refuse(SchemaViolated)
	}
	if t.Refusal != "" && !slices.Contains(e.refusals, t.Refusal) || t.LockPoint != nil && len(e.refusals) > 0 {
		return replay{}, fmt.Errorf("the refusal is %q, expected one of %q", t.Refusal, e.refusals)
	}
	if t.LockPoint != nil && !e.hasWrites {
		return replay{}, errors.New("the transaction was committed, but has no writes")
	}
	return replay{e.effects, readsByStep}, nil
}

// resultError defers its formatting, because most instances only reject one of several candidate states.
type resultError struct {
	step     Step
	expected Result
}

func (e *resultError) Error() string { return fmt.Sprintf("%v, expected %+v", e.step, e.expected) }

func replayCommits(history *History) (*serialOrder, error) {
	committed := slices.DeleteFunc(slices.Clone(history.Transactions), func(t *Transaction) bool {
		return t.LockPoint == nil
	})
	slices.SortStableFunc(committed, func(a, b *Transaction) int {
		return cmp.Or(cmp.Compare(a.LockPoint.Rank, b.LockPoint.Rank), a.LockPoint.MemberIndex-b.LockPoint.MemberIndex)
	})
	order := &serialOrder{states: []state{{objects: make([]Object, history.KeyCount), uniqueness: history.Uniqueness, schema: history.Schema}}}
	for i, t := range committed {
		if at := t.LockPoint.Time; at < t.StartTime || at > t.EndTime || i > 0 && at < committed[i-1].LockPoint.Time {
			return nil, fmt.Errorf("a lock point contradicts real time:\n  %v", t)
		}
		replayed, err := replayTransaction(t, order.states[i])
		if err != nil {
			return nil, fmt.Errorf("a commit differs from the model: %w\n  %v%s", err, t, order.describeCommits(t))
		}
		if err := order.checkReadsAreCurrent(t, replayed, t.LockPoint.Time); err != nil {
			return nil, err
		}
		accesses := replayed.accessSet
		for _, reads := range replayed.readsByStep {
			accesses.reads.addAll(reads)
		}
		order.commits = append(order.commits, commit{t, accesses, listChanges(order.states[i], replayed.state)})
		order.states = append(order.states, replayed.state)
	}
	return order, nil
}

// countCommitsThrough returns the index of the state that is current at the end of the instant at.
func (o *serialOrder) countCommitsThrough(at time.Duration) int {
	return sort.Search(len(o.commits), func(i int) bool { return o.commits[i].LockPoint.Time > at })
}

// checkUncommitted looks for a state between t's start and end that explains its results.
func (o *serialOrder) checkUncommitted(t *Transaction) (err error) {
	for _, candidate := range o.states[o.countCommitsThrough(t.StartTime-1) : o.countCommitsThrough(t.EndTime)+1] {
		var replayed replay
		if replayed, err = replayTransaction(t, candidate); err == nil {
			return o.checkReadsAreCurrent(t, replayed, t.ReturnTime)
		}
	}
	return fmt.Errorf("a transaction saw a state that did not exist while it ran; in the last one, %w\n  %v%s",
		err, t, o.describeCommits(t))
}

// checkReadsAreCurrent returns an error if a transaction that began after one of t's reads changed that item before
// validationTime. t must then abort, even if a later commit has restored the item (S7).
func (o *serialOrder) checkReadsAreCurrent(t *Transaction, replayed replay, validationTime time.Duration) error {
	if t.MaySkipValidation {
		return nil
	}
	concurrent := o.commits[o.countCommitsThrough(t.StartTime-1):o.countCommitsThrough(validationTime)]
	writers := concurrent
	if t.LockPoint == nil { // after its function has returned, t waits for the commits whose writes it has read
		writers = o.commits[o.countCommitsThrough(t.StartTime-1):o.countCommitsThrough(t.EndTime)]
	}
	var batchWrites itemSet // t has read these from earlier members of its batch, and not from the store
	for _, c := range concurrent {
		if t.LockPoint != nil && c.LockPoint.Rank == t.LockPoint.Rank {
			batchWrites.addAll(c.accesses.writes)
		}
	}
	for index, c := range concurrent {
		c.changes.removeAll(batchWrites)
		for i, step := range t.Steps {
			reads := replayed.readsByStep[i]
			if step.Time >= c.StartTime || !c.changes.intersects(reads) {
				continue
			}
			if t.IsCall || t.IsUpdate && t.LockPoint == nil {
				reads.removeAll(findProvisionalReads(t, step, writers[index+1:]))
			}
			if c.changes.intersects(reads) {
				return fmt.Errorf("a stale read passed validation: %v\n  %v\n  overwritten by %v",
					step, t, c.Transaction)
			}
		}
	}
	return nil
}

// findProvisionalReads returns the bodies whose values step has read from one of later, before that had committed
// (C3). Each value is unique to its Put, so an earlier commit cannot have made such a read stale. If t has read such a
// value, the counters that the same commit has cleared on that object are provisional too, unless step had
// returned before that commit's function did. The members of a batch run in turn.
func findProvisionalReads(t *Transaction, step Step, later []commit) (items itemSet) {
	for _, c := range later {
		for _, written := range c.Steps {
			put, isPut := written.Operation.(Put)
			isRead := func(read Copy) bool { return read.Key == put.Key && read.Value == put.Body.Value }
			if isPut && slices.ContainsFunc(step.Result.Copies, isRead) {
				items[bodyItem].Add(put.Key)
				items[existenceItem].Add(put.Key)
			}
			hasReadValue := func(s Step) bool { return slices.ContainsFunc(s.Result.Copies, isRead) }
			if isPut && c.ReturnTime <= step.Time && slices.ContainsFunc(t.Steps, hasReadValue) {
				for kind := firstCounterItem; kind < len(items); kind++ {
					if c.accesses.writes[kind].Contains(put.Key) {
						items[kind].Add(put.Key)
					}
				}
			}
		}
	}
	return items
}

// describeCommits lists the last few commits before t's end.
func (o *serialOrder) describeCommits(t *Transaction) (text string) {
	const maxCount = 6
	end := o.countCommitsThrough(t.EndTime)
	for _, c := range o.commits[max(end-maxCount, 0):end] {
		text += fmt.Sprint("\n  recent commit ", c.Transaction)
	}
	return text
}
