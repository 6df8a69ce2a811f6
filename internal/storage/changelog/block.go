package changelog

import (
	"cmp"
	"math"
	"slices"

	"github.com/dalmoor-freight/qgraph/internal/base/committime"
	"github.com/dalmoor-freight/qgraph/internal/base/wire"
)

// position is a wire.ChangePosition.
type position struct {
	count       uint64
	highestTime committime.Time
}

func decodePosition(p *wire.ChangePosition) position {
	return position{p.GetCount(), p.GetHighestTime()}
}

func (p position) encode() *wire.ChangePosition {
	return &wire.ChangePosition{Count: p.count, HighestTime: p.highestTime}
}

func (p position) addChange(commitTime committime.Time) position {
	return position{p.count + 1, max(p.highestTime, commitTime)}
}

// interval is the changes of one shard between two positions.
type interval struct{ start, end position }

func decodeInterval(r *wire.ChangeRange) interval {
	return interval{decodePosition(r.Start), decodePosition(r.End)}
}

func (i interval) encode(shard uint32) *wire.ChangeRange {
	return &wire.ChangeRange{Shard: shard, Start: i.start.encode(), End: i.end.encode()}
}

func (i interval) overlaps(other interval) bool {
	return i.start.count < other.end.count && other.start.count < i.end.count
}

// intervalSet has ascending intervals that neither overlap nor touch.
type intervalSet []interval

func (s intervalSet) overlaps(other interval) bool { return slices.ContainsFunc(s, other.overlaps) }

// add takes an interval that does not overlap s.
func (s *intervalSet) add(added interval) {
	set := *s
	if last := len(set) - 1; last >= 0 && set[last].end == added.start {
		set[last].end = added.end
		return
	}
	first, _ := slices.BinarySearchFunc(set, added.start.count, func(i interval, count uint64) int { return cmp.Compare(i.end.count, count) })
	end := first
	if end < len(set) && set[end].end == added.start {
		added.start, end = set[end].start, end+1
	}
	if end < len(set) && set[end].start == added.end {
		added.end, end = set[end].end, end+1
	}
	*s = slices.Replace(set, first, end, added)
}

// block has the changes of an interval, as wire.ChangeBlock.Changes does. Its bytes are only appended to, so a copy
// of the struct stays valid on any goroutine.
type block struct {
	interval
	lowestTime committime.Time
	changes    []byte
}

func newBlock(start position) block {
	return block{interval: interval{start, start}, lowestTime: math.MaxUint64}
}

func (b *block) countChange(commitTime committime.Time) {
	b.end, b.lowestTime = b.end.addChange(commitTime), min(b.lowestTime, commitTime)
}

// selectChanges returns a block with a copy of those changes after start that lie within limits.
func selectChanges(start position, changes []byte, limits interval) block {
	selected := newBlock(start)
	for commitTime, change := range wire.SplitChanges(changes) {
		switch {
		case selected.end.count < limits.start.count:
			selected = newBlock(selected.end.addChange(commitTime))
		case selected.end.count < limits.end.count:
			selected.countChange(commitTime)
			selected.changes = append(selected.changes, change...)
		}
	}
	return selected
}
