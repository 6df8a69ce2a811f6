package main

import (
	"encoding/json"
	"fmt"
	"maps"
	"os"
	"slices"
	"sync"
	"time"

	"github.com/dalmoor-freight/qgraph/test/audit/workload"
)

// Outcome is what a call told its client about its transaction.
type Outcome string

const (
	outcomeCommitted Outcome = "committed"
	outcomeValidated Outcome = "validated" // the function's own error or panic, which implies current reads
	outcomeReplayed  Outcome = "replayed"  // another call with this idempotency key has committed
	outcomeBound     Outcome = "bound"     // ErrBound
	outcomeUnique    Outcome = "unique"    // ErrUniqueViolation
	outcomeRefused   Outcome = "refused"   // any other explicit error
	outcomeTimeout   Outcome = "timeout"   // the context ended, and no commit was pending
	outcomePending   Outcome = "pending"
)

// Access is a read or a write of an item.
type Access = workload.Access

// Transaction is one call. Its Accesses are those of its last function run.
type Transaction struct {
	workload.Accesses
	Workload       string
	Method         string        `json:",omitempty"` // of the Go client
	Client         int           `json:",omitempty"` // number of the Go client, from 1
	Timeout        time.Duration `json:",omitempty"`
	Start, End     time.Duration // of the call
	RunStart       time.Duration `json:",omitempty"` // of the last function run
	RunCount       int           `json:",omitempty"`
	IdempotencyKey string        `json:",omitempty"`
	Shards         []int         `json:",omitempty"` // probes only
	CacheHitCount  int           `json:",omitempty"`
	Outcome        Outcome
	Error          string        `json:",omitempty"`
	Resolutions    []bool        `json:",omitempty"` // each answer of Resolve
	ResolvedAt     time.Duration `json:",omitempty"` // time of the first answer
}

func (t *Transaction) isCommitted() bool {
	return t.Outcome == outcomeCommitted || len(t.Resolutions) > 0 && t.Resolutions[0]
}

// hasCurrentReads reports whether the transaction must have a position in the serial order.
func (t *Transaction) hasCurrentReads() bool { return t.isCommitted() || t.Outcome == outcomeValidated }

// getOutcomeTime returns when the client learned the outcome.
func (t *Transaction) getOutcomeTime() time.Duration { return max(t.End, t.ResolvedAt) }

// Snapshots is the state after each frame of one watch, or the one state of an export.
type Snapshots struct {
	Source     string
	Client     int `json:",omitempty"` // as in Transaction
	Start, End time.Duration
	States     [][]Access
	Times      []time.Duration `json:",omitempty"` // when a Go watch returned each state
	Error      string          `json:",omitempty"`
	// CurrentAt, if set, is a time whose earlier commits the last state must include.
	CurrentAt time.Duration `json:",omitempty"`
}

const exportSource = "export"

func (s *Snapshots) formatName() string { return s.Source + " from " + s.Start.String() }

// Interval is a period of the run.
type Interval struct{ Start, End time.Duration }

func (i Interval) overlapsAny(others []Interval) bool {
	return slices.ContainsFunc(others, func(other Interval) bool { return other.Start <= i.End && i.Start <= other.End })
}

func (i Interval) overlapsAnyServer(periodsByServer map[string][]Interval) bool {
	return slices.ContainsFunc(slices.Collect(maps.Values(periodsByServer)), i.overlapsAny)
}

// Deployment is one `qgraph function deploy`. One that has not succeeded may have taken effect.
type Deployment struct {
	Interval
	Revision     string
	HasSucceeded bool
}

// ForbiddenOperation is a request for which its credential has no right.
type ForbiddenOperation struct {
	Interval
	Name      string
	IsGranted bool
	Error     string
}

// Record is everything that the clients sent and received. Times are monotonic, since StartTime.
type Record struct {
	StartTime          time.Time
	FaultTolerance     int
	LoadEnd            time.Duration
	Faults             []string   // those that this program injected
	FaultPeriods       []Interval // of Faults
	Splits             []Split
	Deployments        []Deployment
	Forbidden          []ForbiddenOperation
	IndexBuilds        []string // the error of each build under load, or ""
	VerifyError        string   // of the final `qgraph verify`
	AutomaticMoveCount int      // sampled objects without a group that have left their key's shard at the end

	mutex        sync.Mutex
	Transactions []*Transaction
	Snapshots    []*Snapshots
	Feeds        []*Feed
	Outages      map[string][]Interval   // by server: its HTTP port did not answer
	Unhealthy    map[string][]Interval   // by server: /healthz did not succeed
	CleanStops   map[string][]Interval   // by server: it was stopping on SIGTERM from this program
	Replicas     map[int]map[string]bool // by probed shard: its replica set before the load
}

func newRecord() *Record {
	return &Record{
		StartTime: time.Now(), Replicas: map[int]map[string]bool{},
		Outages: map[string][]Interval{}, Unhealthy: map[string][]Interval{}, CleanStops: map[string][]Interval{},
	}
}

func (r *Record) hasUnhealthyServer(period Interval) bool {
	return period.overlapsAnyServer(r.Unhealthy)
}

func (r *Record) getTime() time.Duration { return time.Since(r.StartTime) }

// update runs change under the record's mutex.
func (r *Record) update(change func()) {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	change()
}

func (r *Record) addTransaction(t *Transaction) {
	r.update(func() { r.Transactions = append(r.Transactions, t) })
}

// addSnapshots records s, which ends now.
func (r *Record) addSnapshots(s *Snapshots) {
	s.End = r.getTime()
	r.update(func() { r.Snapshots = append(r.Snapshots, s) })
}

func (r *Record) writeFile(path string) error {
	data, err := json.Marshal(r)
	if err != nil {
		return err
	}
	return os.WriteFile(path, data, 0o644)
}

func readRecord(path string) (*Record, error) {
	data, err := os.ReadFile(path)
	if err != nil {
		return nil, err
	}
	record := &Record{}
	if err := json.Unmarshal(data, record); err != nil {
		return nil, fmt.Errorf("record %s: %w", path, err)
	}
	return record, nil
}
