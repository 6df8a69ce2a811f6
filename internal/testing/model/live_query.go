package model

import (
	"cmp"
	"fmt"
	"slices"
	"time"
)

// LiveQuery has the frames of a watch whose members are the results of Reads, each key once.
type LiveQuery struct {
	Reads []Operation
	// Limit is the most members, or 0.
	Limit int
	// Traversal, unless it is nil, starts at those members. Its results are the members instead.
	Traversal *Traverse
	// Counters are the watched ones. The others are 0 in every Member.
	Counters []int
	// MinMicrosecond is that of a commit that the first frame must include.
	MinMicrosecond uint64
	Frames         []LiveFrame
}

// LiveFrame is the watcher's result after it has applied the frame that it received at Time.
type LiveFrame struct {
	Time    time.Duration
	Members []Member
}

// NewTotalsMember returns the only member of a LiveQuery whose Query counts.
func NewTotalsMember(totals int64) Member { return Member{Counters: [CounterCount]int64{totals}} }

// Member is an object in the result of a LiveQuery.
type Member struct {
	Copy
	Counters [CounterCount]int64
}

func (m Member) String() string { return fmt.Sprint(m.Copy, m.Counters) }

// Equal compares the keys, the bodies and the counters.
func (m Member) Equal(other Member) bool {
	return m.Copy.Equal(other.Copy) && m.Counters == other.Counters
}

// Evaluate returns the result of q on objects, which is indexed by Key.
func (q *LiveQuery) Evaluate(objects []Object) []Member {
	e := &execution{effects: effects{state: state{objects: objects}}}
	if counted, isQuery := q.Reads[0].(Query); isQuery && counted.Counts {
		return []Member{NewTotalsMember(counted.apply(e).Counter)}
	}
	members := q.listMembers(e, q.Reads, q.Limit)
	if q.Traversal == nil {
		return members
	}
	traversal := *q.Traversal
	for _, root := range members {
		traversal.Roots = append(traversal.Roots, root.Key)
	}
	return q.listMembers(e, []Operation{traversal}, 0)
}

func (q *LiveQuery) listMembers(e *execution, reads []Operation, limit int) (members []Member) {
	var listed KeySet
	for _, read := range reads {
		for _, copied := range read.apply(e).Copies {
			if listed.Contains(copied.Key) || limit > 0 && len(members) == limit {
				continue
			}
			member := Member{Copy: copied}
			for _, counter := range q.Counters {
				member.Counters[counter] = e.objects[copied.Key].Counters[counter]
			}
			listed.Add(copied.Key)
			members = append(members, member)
		}
	}
	return members
}

// timedState is the state after all commits through a microsecond of commit time.
type timedState struct {
	state
	microsecond uint64
}

// checkLiveQueries requires that the frames of each query are its results at growing commit times.
//
// Adds commute, so a counter's value does not tell which commits a frame includes. The commit times spare a search for
// them, and are not trusted either: every commit must have its recorded results in their order too.
func (o *serialOrder) checkLiveQueries(queries []*LiveQuery) error {
	if len(queries) == 0 {
		return nil
	}
	states, err := o.replayByCommitTime()
	for i := 0; err == nil && i < len(queries); i++ {
		err = queries[i].checkFrames(states)
	}
	return err
}

func (o *serialOrder) replayByCommitTime() ([]timedState, error) {
	commits := slices.Clone(o.commits)
	slices.SortStableFunc(commits, func(a, b commit) int {
		return cmp.Compare(a.LockPoint.CommitMicrosecond, b.LockPoint.CommitMicrosecond)
	})
	states := []timedState{{state: o.states[0]}}
	for _, c := range commits {
		last := states[len(states)-1]
		replayed, err := replayTransaction(c.Transaction, last.state)
		if err != nil {
			return nil, fmt.Errorf("the order of the commit times is no serial order: %w\n  %v", err, c.Transaction)
		}
		if last.microsecond == c.LockPoint.CommitMicrosecond {
			states = states[:len(states)-1]
		}
		states = append(states, timedState{replayed.state, c.LockPoint.CommitMicrosecond})
	}
	return states, nil
}

func (q *LiveQuery) checkFrames(states []timedState) error {
	for len(states) > 1 && states[1].microsecond <= q.MinMicrosecond {
		states = states[1:]
	}
	for number, frame := range q.Frames {
		index := slices.IndexFunc(states, func(s timedState) bool {
			return slices.EqualFunc(q.Evaluate(s.objects), frame.Members, Member.Equal)
		})
		if index < 0 {
			return fmt.Errorf("a live query is inconsistent: frame %d at %v shows %v, expected %v of microsecond %d or a later result; "+
				"reads %+v, counters %v",
				number, frame.Time, frame.Members, q.Evaluate(states[0].objects), states[0].microsecond, q.Reads, q.Counters)
		}
		states = states[index:]
	}
	return nil
}
