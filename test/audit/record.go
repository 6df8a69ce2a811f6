package main

import (
	"encoding/json"
	"fmt"
	"os"
	"sync"
	"time"
)

// Outcome is what a call told its client about its transaction.
type Outcome string

const (
	outcomeCommitted Outcome = "committed"
	outcomeValidated Outcome = "validated" // the function's own error or panic, which implies current reads
	outcomeReplayed  Outcome = "replayed"  // another call with this idempotency key has committed
	outcomeBound     Outcome = "bound"     // ErrBound
	outcomeRefused   Outcome = "refused"   // any other explicit error
	outcomeTimeout   Outcome = "timeout"   // the context ended, and no commit was pending
	outcomePending   Outcome = "pending"
)

// Access is a read or a write of an item. An item is a logical register, whose value is its version:
// the ID of the function run that wrote it, or "" at first. Each write follows a read of its item.
type Access struct {
	Item    string
	Version string `json:",omitempty"`
	// Location lists the keys that hold the item or refer to it, for items that move.
	Location string `json:",omitempty"`
}

// Transaction is one call. Version, Reads, Writes and the counter fields are those of its last function run.
type Transaction struct {
	Workload       string
	Start, End     time.Duration // of the call
	RunStart       time.Duration `json:",omitempty"` // of the last function run
	Version        string
	Reads, Writes  []Access         `json:",omitempty"`
	Adds           map[string]int64 `json:",omitempty"` // delta by counter
	Counters       map[string]int64 `json:",omitempty"` // value read by counter
	IdempotencyKey string           `json:",omitempty"`
	Shards         []int            `json:",omitempty"` // probes only
	CacheHitCount  int              `json:",omitempty"`
	Anomaly        string           `json:",omitempty"` // a result that contradicts the run's own earlier calls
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
	Start, End time.Duration
	States     [][]Access
	Error      string `json:",omitempty"`
	// CurrentAt, if set, is a time whose earlier commits the last state must include.
	CurrentAt time.Duration `json:",omitempty"`
}

// Interval is a period of the run.
type Interval struct{ Start, End time.Duration }

// Record is everything that the clients sent and received. Times are monotonic, since StartTime.
type Record struct {
	StartTime      time.Time
	FaultTolerance int
	ServerCount    int
	LoadEnd        time.Duration
	Faults         []string // those that this program injected

	mutex        sync.Mutex
	Transactions []*Transaction
	Snapshots    []*Snapshots
	Outages      map[string][]Interval   // by server: its HTTP port did not answer
	Replicas     map[int]map[string]bool // by shard: the servers that a status report said it waits for
}

func newRecord() *Record {
	return &Record{StartTime: time.Now(), Outages: map[string][]Interval{}, Replicas: map[int]map[string]bool{}}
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
