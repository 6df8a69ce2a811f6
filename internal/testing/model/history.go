package model

import (
	"fmt"
	"reflect"
	"strings"
	"time"
)

// History is what the clients of one run did and saw. All its times come from one clock.
type History struct {
	KeyCount int
	// Transactions has those that committed, and those whose result reached the application without a commit:
	// views, snapshots, refusals, and errors of the transaction function.
	Transactions []*Transaction
	Watches      []*Watch
	LiveQueries  []*LiveQuery
	Uniqueness   *Uniqueness // nil without a unique index
	Schema       *Schema     // or nil
	Feeds        []*Feed
}

// Step is an operation with the result that the store returned at Time.
type Step struct {
	Operation Operation
	Result    Result
	Time      time.Duration
}

func (s Step) String() string {
	text := fmt.Sprintf("%s%+v", reflect.TypeOf(s.Operation).Name(), s.Operation)
	if !s.Result.equal(Result{}) {
		text += fmt.Sprintf(" = %+v", s.Result)
	}
	return text
}

// LockPoint is the instant at which a committed transaction held all its locks. Rank orders lock points, and
// Time does not decrease with it.
type LockPoint struct {
	Time time.Duration
	Rank uint64
	// MemberIndex orders the transactions that one attempt has committed.
	MemberIndex int
	// CommitMicrosecond is that of the commit time (H1). Only the check of live queries uses it.
	CommitMicrosecond uint64
	// Attempt identifies that attempt, and CommitTime is the time that its log entries have.
	Attempt, CommitTime uint64
}

// Transaction is one run of a transaction function.
type Transaction struct {
	// Name identifies the transaction in error messages.
	Name  string
	Steps []Step
	// The function ran from StartTime to ReturnTime, and the outcome was known at EndTime.
	StartTime, ReturnTime, EndTime time.Duration
	// Refusal is the store's reason to refuse the transaction, or "".
	Refusal Refusal
	// LockPoint is nil unless the transaction's writes were committed.
	LockPoint *LockPoint
	// MaySkipValidation is set for a consistent set (V2) or a snapshot, which need not be current at ReturnTime.
	MaySkipValidation bool
	// IsCall is set for the run of a call, which may read the writes of calls that have not committed yet (C3).
	IsCall bool
	// IsUpdate is set unless the run is a view. An update in a batch reads the writes of earlier members, also if it
	// then writes nothing.
	IsUpdate bool
	// Annotation is what the change feed must show with the writes.
	Annotation string
}

func (t *Transaction) String() string {
	var text strings.Builder
	fmt.Fprintf(&text, "%s, from %v to %v", t.Name, t.StartTime, t.EndTime)
	if t.LockPoint != nil {
		fmt.Fprintf(&text, ", lock point %v", t.LockPoint.Time)
	}
	for _, step := range t.Steps {
		fmt.Fprintf(&text, "\n    %v %v", step.Time, step)
	}
	return text.String()
}

// Watch has the frames of one watch of Keys, which was opened after StartTime.
type Watch struct {
	Keys      KeySet
	StartTime time.Duration
	Frames    []Frame
}

// Frame is the watcher's copies, by Key, after it has applied the frame that it received at Time.
type Frame struct {
	Time   time.Duration
	Bodies []Body
}
