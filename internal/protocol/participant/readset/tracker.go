package readset

import (
	"slices"
	"strings"
	"time"

	"github.com/dalmoor-freight/qgraph/internal/base/wire"
)

const (
	// trackerTimeout is the lifetime of a tracker after its last request. It is longer than any wait of a request.
	trackerTimeout = 3 * time.Second
	// trackerCost is what an empty tracker counts in a Budget.
	trackerCost = 4
)

// Budget limits the items, ranges and changes of any number of Tables together.
type Budget struct {
	Limit     int
	usedCount int
}

// Tracker records which items of one view's read set have changed, so that the view's later requests take
// time in proportion to the changes, and not to the set. It lasts for at most one ballot.
type Tracker struct {
	Set
	// ID differs from that of every other tracker of the same view and shard.
	ID uint64

	view         uint64
	changes      []Name // after droppedCount others, which the front end has received
	droppedCount uint64
	unreported   map[Name]bool // the changes that no response has had yet
	cost         int
	expiresAt    time.Duration
	isRemoved    bool
}

// IsRemoved reports whether the tracker has stopped recording changes.
func (t *Tracker) IsRemoved() bool { return t.isRemoved }

// ListChanges returns the changes after the first knownCount. found is false if some have been dropped.
func (t *Tracker) ListChanges(knownCount uint64) (changes []Name, found bool) {
	if knownCount < t.droppedCount {
		return nil, false
	}
	return t.changes[knownCount-t.droppedCount:], true
}

// MarkReported follows the copying of the item of a change. Its next change is then recorded again.
func (t *Tracker) MarkReported(name Name) { delete(t.unreported, name) }

// Table has the trackers of one leader.
type Table struct {
	budget   *Budget
	trackers []*Tracker // may include removed ones
	lastID   uint64
}

// NewTable returns the empty table of the leader whose first log entry has leaderIndex.
func NewTable(budget *Budget, leaderIndex uint64) Table {
	const sequenceBits = 32
	return Table{budget: budget, lastID: leaderIndex << sequenceBits}
}

// Open returns the tracker of request's view, which may be new, with the request's reads and ranges added and
// its known changes dropped. knownCount is their number. The tracker is removed if the budget is exhausted.
func (t *Table) Open(request *wire.ShardView, now time.Duration) (tracker *Tracker, knownCount uint64) {
	if tracker = t.findTracker(request.Id); tracker == nil {
		t.lastID++
		tracker = &Tracker{ID: t.lastID, view: request.Id, unreported: map[Name]bool{}}
		t.trackers = append(t.trackers, tracker)
		t.chargeBudget(tracker, trackerCost)
	}
	if request.Tracker == tracker.ID {
		knownCount = request.ChangeCount
	}
	if knownCount > tracker.droppedCount {
		droppedCount := int(knownCount - tracker.droppedCount)
		tracker.changes, tracker.droppedCount = tracker.changes[droppedCount:], knownCount
		t.chargeBudget(tracker, -droppedCount)
	}
	tracker.expiresAt = now + trackerTimeout
	tracker.AddPart(request.Added)
	t.chargeBudget(tracker, len(request.Added.GetReads())+len(request.Added.GetRanges()))
	return tracker, knownCount
}

func (t *Table) findTracker(view uint64) *Tracker {
	for _, tracker := range t.trackers {
		if tracker.view == view && !tracker.isRemoved {
			return tracker
		}
	}
	return nil
}

func (t *Table) chargeBudget(tracker *Tracker, cost int) {
	if tracker.isRemoved {
		return
	}
	tracker.cost += cost
	t.budget.usedCount += cost
	if t.budget.usedCount > t.budget.Limit {
		t.removeTracker(tracker)
	}
}

func (t *Table) removeTracker(tracker *Tracker) {
	t.budget.usedCount -= tracker.cost
	tracker.cost, tracker.isRemoved = 0, true
}

// RecordChange records that the front end of tracker lacks the current copy of name.
func (t *Table) RecordChange(tracker *Tracker, name Name) {
	if !tracker.unreported[name] && !tracker.isRemoved {
		name.Key = strings.Clone(name.Key) // which would pin a network frame
		tracker.changes, tracker.unreported[name] = append(tracker.changes, name), true
		t.chargeBudget(tracker, 1)
	}
}

// RecordCommit records the changes of part, at the moment at which readers can see them.
func (t *Table) RecordCommit(part *wire.Part) {
	for _, tracker := range t.trackers {
		tracker.visitChanges(part, func(name Name) bool {
			t.RecordChange(tracker, name)
			return true
		})
	}
}

// Remove removes the tracker of view, if there is one.
func (t *Table) Remove(view uint64) {
	t.removeMatching(func(tracker *Tracker) bool { return tracker.view == view })
}

// RemoveExpired removes the trackers whose front ends have stopped using them.
func (t *Table) RemoveExpired(now time.Duration) {
	t.removeMatching(func(tracker *Tracker) bool { return now > tracker.expiresAt })
}

// RemoveAll returns the table's share of the budget.
func (t *Table) RemoveAll() { t.removeMatching(func(*Tracker) bool { return true }) }

func (t *Table) removeMatching(matches func(*Tracker) bool) {
	t.trackers = slices.DeleteFunc(t.trackers, func(tracker *Tracker) bool {
		if matches(tracker) {
			t.removeTracker(tracker)
		}
		return tracker.isRemoved
	})
}
