// Package invariants holds the workloads that test correctness. They record a history for package
// history, and mark each state that breaks their invariant.
//
// The package starts no goroutine and reads no clock, and it blocks only inside a Client, so the
// simulator and real clients run the same workloads. A run has four phases: SetUp until it succeeds;
// Step and ResolveNext on many workers; ResolveNext until nothing is left; CheckFinalState.
package invariants

import (
	"cmp"
	"fmt"
	"math/rand/v2"
	"slices"
	"sync"
	"sync/atomic"

	"github.com/dalmoor-freight/qgraph/internal/client/txn"
	"github.com/dalmoor-freight/qgraph/internal/testing/history"
)

// Client is a connection to the store. Each call applies a timeout of the implementation's choice.
// Implementations must be comparable.
type Client interface {
	Run(options txn.Options, function func(*txn.Tx) error) error
	Resolve(attempt txn.Attempt) (committed bool, err error)
}

// workload is one kind of load on groups of keys that share no invariant with other groups.
type workload interface {
	// setUp creates group, unless it exists.
	setUp(a *attempt, group int) error
	// step runs one random request on group.
	step(w *Worker, group int) error
	// audit reads group and checks its invariant.
	audit(a *attempt, group int) error
}

// growingWorkload is a workload that moves on to new groups, which need no set-up.
type growingWorkload interface{ countUsedGroups() int }

type workloadType struct {
	name   string
	create func(keys namespace, groupCount int) workload
}

var workloadTypes = []workloadType{
	{"list-append", func(keys namespace, groupCount int) workload { return &listAppend{keys: keys, groupCount: groupCount} }},
	{"register", func(keys namespace, _ int) workload { return registers{keys} }},
	{"bank", func(keys namespace, _ int) workload { return bank{keys} }},
	{"write-skew", func(keys namespace, _ int) workload { return writeSkew{keys, skewOnValues} }},
	{"write-skew-absent", func(keys namespace, _ int) workload { return writeSkew{keys, skewOnAbsentKeys} }},
	{"write-skew-range", func(keys namespace, _ int) workload { return writeSkew{keys, skewOnRange} }},
	{"ring", func(keys namespace, _ int) workload { return ring{keys} }},
	{"counters", func(keys namespace, _ int) workload { return boundedCounters{keys} }},
	{"create-delete", func(keys namespace, _ int) workload { return createDelete{keys} }},
	{"reassign", func(keys namespace, _ int) workload { return reassign{keys} }},
	{"idempotency", func(keys namespace, _ int) workload { return &idempotency{keys: keys} }},
}

// ListWorkloads returns the names of all workloads.
func ListWorkloads() []string {
	var names []string
	for _, t := range workloadTypes {
		names = append(names, t.name)
	}
	return names
}

// Config selects workloads.
type Config struct {
	// Prefix starts every key. No earlier run may have used it, and it contains no braces.
	Prefix string
	// Workloads names the workloads. Empty means all.
	Workloads []string
	// GroupCount is the number of independent groups of keys per workload. More groups mean less
	// contention. Zero means 1.
	GroupCount int
}

// Suite is the shared state of one run. It is safe for concurrent use.
type Suite struct {
	prefix     string
	names      []string
	workloads  []workload
	groupCount int
	recorder   *history.Recorder
	recentKeys *recentKeys            // nil unless objects move
	revision   atomic.Pointer[string] // nil unless requests may be calls
	callCount  atomic.Int64

	// Indexes of the next group, for the phases that one worker runs.
	setUpCursor, finalCursor cursor

	mutex   sync.Mutex
	pending []pendingAttempt
}

type cursor struct{ workload, group int }

// NewSuite returns a suite that records into recorder.
func NewSuite(config Config, recorder *history.Recorder) (*Suite, error) {
	s := &Suite{prefix: config.Prefix, names: config.Workloads, groupCount: cmp.Or(config.GroupCount, 1), recorder: recorder}
	if s.groupCount < 0 {
		return nil, fmt.Errorf("group count is %d, expected 1 or more", s.groupCount)
	}
	allNames := ListWorkloads()
	if len(s.names) == 0 {
		s.names = allNames
	}
	for i, name := range s.names {
		index := slices.Index(allNames, name)
		if index < 0 || slices.Index(s.names, name) != i {
			return nil, fmt.Errorf("workload %q is unknown or repeated; the workloads are %v", name, allNames)
		}
		s.workloads = append(s.workloads, workloadTypes[index].create(namespace(config.Prefix+name), s.groupCount))
	}
	return s, nil
}

// Worker runs one request at a time. Several workers may share a Client.
type Worker struct {
	suite  *Suite
	client Client
	random *rand.Rand
}

// NewWorker returns a worker whose choices depend only on seed and on what it reads.
func (s *Suite) NewWorker(client Client, seed uint64) *Worker {
	return &Worker{suite: s, client: client, random: rand.New(rand.NewPCG(seed, 0))}
}

// SetUp creates the initial objects. After an error, call it again; it continues where it stopped.
func (w *Worker) SetUp() error {
	return w.visitGroups(&w.suite.setUpCursor, func(load workload, group int) error {
		return w.update("set-up", func(a *attempt) error { return load.setUp(a, group) })
	})
}

// Step runs one random request. It returns the client's error if the request was refused or is pending.
func (w *Worker) Step() error {
	s := w.suite
	return s.workloads[w.random.IntN(len(s.workloads))].step(w, w.random.IntN(s.groupCount))
}

// CheckFinalState reads every object into the history, so that history.Check finds lost commits.
// After an error, call it again; it continues where it stopped.
func (w *Worker) CheckFinalState() error {
	return w.visitGroups(&w.suite.finalCursor, func(load workload, group int) error {
		return w.view("final audit", func(a *attempt) error {
			a.IsFinal = true
			return load.audit(a, group)
		})
	})
}

func (w *Worker) visitGroups(position *cursor, visit func(load workload, group int) error) error {
	s := w.suite
	for ; position.workload < len(s.workloads); *position = (cursor{workload: position.workload + 1}) {
		load, groupCount := s.workloads[position.workload], s.groupCount
		if growing, isGrowing := load.(growingWorkload); isGrowing {
			groupCount = growing.countUsedGroups()
		}
		for ; position.group < groupCount; position.group++ {
			if err := visit(load, position.group); err != nil {
				return fmt.Errorf("workload %s, group %d: %w", s.names[position.workload], position.group, err)
			}
		}
	}
	return nil
}

func (w *Worker) runAudit(name string, load workload, group int) error {
	return w.view(name, func(a *attempt) error { return load.audit(a, group) })
}

// drawPair returns two different numbers below count.
func (w *Worker) drawPair(count int) (first, second int) {
	first = w.random.IntN(count)
	return first, (first + 1 + w.random.IntN(count-1)) % count
}

// namespace starts the keys of one workload.
type namespace string

func (n namespace) formatKey(group, index int) string {
	return fmt.Sprintf("%s/%d/%d", n, group, index)
}

func (n namespace) listKeys(group, count int) []string {
	keys := make([]string, count)
	for i := range keys {
		keys[i] = n.formatKey(group, i)
	}
	return keys
}
