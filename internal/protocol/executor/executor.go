// Package executor lets one server use several cores. Its shards are divided among executors, which share no
// mutable state between Fork and Join and can therefore run in parallel then. At all other times one
// goroutine uses all of them. Executors are local to a process: no message and no stored byte names one.
package executor

import (
	"slices"

	"github.com/dalmoor-freight/qgraph/internal/base/wire"
	"github.com/dalmoor-freight/qgraph/internal/protocol/link"
	"github.com/dalmoor-freight/qgraph/internal/protocol/nodestate"
)

// Executor is what the shards of one executor use of their process.
type Executor struct {
	// Process and Links are those of the process, or private copies between Fork and Join. They must
	// not be kept across inputs.
	Process *nodestate.State
	Links   *link.Table

	privateProcess *nodestate.State
	privateLinks   *link.Table
	deferred       []func()
}

// RunExclusively runs function, which uses state outside the executor: at once, or else during Join.
func (l *Executor) RunExclusively(function func()) {
	if l.Process == l.privateProcess {
		l.deferred = append(l.deferred, function)
	} else {
		function()
	}
}

// Set is the executors of one process.
type Set struct {
	Executors []*Executor
	// Process and Links are those of the process. Between Fork and Join they belong to the session server
	// and coordinator, which run beside the executors.
	Process *nodestate.State
	Links   *link.Table

	privateLinks []*link.Table // of the executors
	indexes      []uint8       // by shard
	isForked     bool
	deferred     []func()
}

// NewSet returns executorCount executors, between 1 and 256.
func NewSet(state *nodestate.State, links *link.Table, executorCount int) *Set {
	s := &Set{Process: state, Links: links, indexes: assignShards(state.Layout, state.Server, executorCount)}
	for index := range executorCount {
		private := state.NewCopy(index)
		s.Executors = append(s.Executors, &Executor{Process: state, Links: links, privateProcess: private, privateLinks: link.NewTable(private, nil)})
		s.privateLinks = append(s.privateLinks, s.Executors[index].privateLinks)
	}
	return s
}

// assignShards assigns three groups round-robin: the shards that server should lead, those that it
// follows, and the others.
func assignShards(layout *wire.Layout, server uint32, executorCount int) []uint8 {
	indexes := make([]uint8, len(layout.Shards))
	var counts [3]int
	for shard, replicaSet := range layout.Shards {
		count := &counts[min(slices.Index(replicaSet.Servers, server), 1)+1]
		indexes[shard] = uint8(*count % executorCount)
		*count++
	}
	return indexes
}

// GetIndex returns the index of the executor of shard.
func (s *Set) GetIndex(shard uint32) int { return int(s.indexes[shard]) }

// IsForked reports whether the executors may be running.
func (s *Set) IsForked() bool { return s.isForked }

// RunExclusively is Executor.RunExclusively for the code that runs beside the executors.
func (s *Set) RunExclusively(function func()) {
	if s.isForked {
		s.deferred = append(s.deferred, function)
	} else {
		function()
	}
}

// Fork gives each executor a private copy of the time and of the links' health.
func (s *Set) Fork() {
	s.isForked = true
	s.Links.UpdateCopies(s.privateLinks)
	for _, l := range s.Executors {
		l.privateProcess.UpdateCopy(s.Process)
		l.Process, l.Links = l.privateProcess, l.privateLinks
	}
}

// Join follows the executors' work. It merges their times and messages, and runs what they have deferred.
func (s *Set) Join() {
	s.isForked = false
	for _, l := range s.Executors {
		s.Process.ObserveClusterTime(l.Process.GetClusterTime())
		s.Process.CommitClock.Merge(l.Process.CommitClock)
		s.Links.Merge(l.Links)
		l.Process, l.Links = s.Process, s.Links
	}
	for _, l := range s.Executors {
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

// SumCounters returns the event counters of the process and its executors, by name.
func (s *Set) SumCounters() map[string]uint64 {
	sums := s.Process.Counters.ToMap()
	for _, l := range s.Executors {
		for name, count := range l.privateProcess.Counters.ToMap() {
			sums[name] += count
		}
	}
	return sums
}
