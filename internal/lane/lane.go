// Package lane lets one server use several cores. Its shards are divided among lanes, which share no
// mutable state between Fork and Join and can therefore run in parallel then. At all other times one
// goroutine uses all of them. Lanes are local to a process: no message and no stored byte names one.
package lane

import (
	"slices"

	"github.com/dalmoor-freight/qgraph/internal/link"
	"github.com/dalmoor-freight/qgraph/internal/process"
	"github.com/dalmoor-freight/qgraph/internal/wire"
)

// Lane is what the shards of one lane use of their process.
type Lane struct {
	// Process and Links are those of the process, or private copies between Fork and Join. They must
	// not be kept across inputs.
	Process *process.State
	Links   *link.Table

	privateProcess *process.State
	privateLinks   *link.Table
	deferred       []func()
}

// RunExclusively runs function, which uses state outside the lane: at once, or else during Join.
func (l *Lane) RunExclusively(function func()) {
	if l.Process == l.privateProcess {
		l.deferred = append(l.deferred, function)
	} else {
		function()
	}
}

// Set is the lanes of one process.
type Set struct {
	Lanes []*Lane
	// Process and Links are those of the process. Between Fork and Join they belong to the home server
	// and coordinator, which run beside the lanes.
	Process *process.State
	Links   *link.Table

	indexes  []uint8 // by shard
	isForked bool
	deferred []func()
}

// NewSet returns laneCount lanes, between 1 and 256.
func NewSet(state *process.State, links *link.Table, laneCount int) *Set {
	s := &Set{Process: state, Links: links, indexes: assignShards(state.Layout, state.Server, laneCount)}
	for index := range laneCount {
		private := state.NewCopy(index)
		s.Lanes = append(s.Lanes, &Lane{Process: state, Links: links, privateProcess: private, privateLinks: link.NewTable(private, nil)})
	}
	return s
}

// assignShards assigns three groups round-robin: the shards that server should lead, those that it
// follows, and the others.
func assignShards(layout *wire.Layout, server uint32, laneCount int) []uint8 {
	indexes := make([]uint8, len(layout.Shards))
	var counts [3]int
	for shard, replicaSet := range layout.Shards {
		count := &counts[min(slices.Index(replicaSet.Servers, server), 1)+1]
		indexes[shard] = uint8(*count % laneCount)
		*count++
	}
	return indexes
}

// GetIndex returns the index of the lane of shard.
func (s *Set) GetIndex(shard uint32) int { return int(s.indexes[shard]) }

// IsForked reports whether the lanes may be running.
func (s *Set) IsForked() bool { return s.isForked }

// RunExclusively is Lane.RunExclusively for the code that runs beside the lanes.
func (s *Set) RunExclusively(function func()) {
	if s.isForked {
		s.deferred = append(s.deferred, function)
	} else {
		function()
	}
}

// Fork gives each lane a private copy of the time and of the links' health.
func (s *Set) Fork() {
	s.isForked = true
	for _, l := range s.Lanes {
		l.privateProcess.UpdateCopy(s.Process)
		l.privateLinks.UpdateCopy(s.Links)
		l.Process, l.Links = l.privateProcess, l.privateLinks
	}
}

// Join follows the lanes' work. It merges their times and messages, and runs what they have deferred.
func (s *Set) Join() {
	s.isForked = false
	for _, l := range s.Lanes {
		s.Process.ObserveClusterTime(l.Process.GetClusterTime())
		s.Links.Merge(l.Links)
		l.Process, l.Links = s.Process, s.Links
	}
	for _, l := range s.Lanes {
		l.deferred = runAll(l.deferred)
	}
	s.deferred = runAll(s.deferred)
}

func runAll(functions []func()) (emptied []func()) {
	for _, function := range functions {
		function()
	}
	clear(functions)
	return functions[:0]
}

// SumCounters returns the event counters of the process and its lanes, by name.
func (s *Set) SumCounters() map[string]uint64 {
	sums := s.Process.Counters.ToMap()
	for _, l := range s.Lanes {
		for name, count := range l.privateProcess.Counters.ToMap() {
			sums[name] += count
		}
	}
	return sums
}
