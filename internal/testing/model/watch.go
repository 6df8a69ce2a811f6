package model

import "fmt"

// cut is a set of commits that contains every earlier commit that conflicts with a member. It is a prefix of a
// serial order of the commits, though that order may differ from real time.
type cut struct {
	order      *serialOrder
	isIncluded []bool // by index in order.commits
	// stateIndexes has, by Key, the index of the state after the last included write of the body.
	stateIndexes [MaxKeyCount]int
}

// include adds the commit at index, and those that it depends on.
func (c *cut) include(index int) {
	if c.isIncluded[index] {
		return
	}
	var added accessSet
	for i := index; i >= 0; i-- {
		accesses := &c.order.commits[i].accesses
		if c.isIncluded[i] || i < index && !added.conflictsWith(*accesses) {
			continue
		}
		c.isIncluded[i] = true
		added.addAll(*accesses)
		for key := range accesses.writes[bodyItem].All() {
			c.stateIndexes[key] = max(c.stateIndexes[key], i+1)
		}
	}
}

// advanceTo extends c to the smallest cut that has frame's bodies for keys.
func (c *cut) advanceTo(keys KeySet, frame Frame) error {
	states, lastIndex := c.order.states, c.order.countCommitsThrough(frame.Time)
	for isStable := false; !isStable; {
		isStable = true
		for key := range keys.All() {
			first := c.stateIndexes[key]
			index := first
			for index <= lastIndex && !states[index].objects[key].Equal(frame.Bodies[key]) {
				index++
			}
			if index > lastIndex {
				return fmt.Errorf("shows %v, expected %v or a later version",
					Copy{key, frame.Bodies[key]}, Copy{key, states[first].objects[key].Body})
			}
			if index > first {
				c.include(index - 1)
				isStable = false
			}
		}
	}
	return nil
}

// checkWatch requires that the frames are growing cuts, of which the first has every commit that was acknowledged
// before the watch began.
func (o *serialOrder) checkWatch(watch *Watch) error {
	shown := cut{order: o, isIncluded: make([]bool, len(o.commits))}
	for index := len(o.commits) - 1; index >= 0 && len(watch.Frames) > 0; index-- {
		if o.commits[index].EndTime < watch.StartTime {
			shown.include(index)
		}
	}
	for number, frame := range watch.Frames {
		if err := shown.advanceTo(watch.Keys, frame); err != nil {
			return fmt.Errorf("a watch is inconsistent: frame %d at %v %w; keys %v, start %v, bodies %v",
				number, frame.Time, err, watch.Keys, watch.StartTime, frame.Bodies)
		}
	}
	return nil
}
