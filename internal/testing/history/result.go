package history

import (
	"errors"
	"fmt"
	"strings"
)

// ViolationKind classifies a Violation.
type ViolationKind string

// The kinds of violation.
const (
	// LostCommit: an acknowledged write was missing later, in a final read or for the next writer.
	LostCommit ViolationKind = "lost commit"
	// LostUpdate: two concurrent transactions replaced the same version.
	LostUpdate ViolationKind = "lost update"
	// StaleRead: a transaction missed a write that was acknowledged before it started.
	StaleRead ViolationKind = "stale read"
	// Cycle: no serial order agrees with the dependencies and with real time.
	Cycle ViolationKind = "dependency cycle"
	// DoubledCommit: a request took effect twice.
	DoubledCommit ViolationKind = "doubled commit"
	// VisibleAbort: a transaction read the write of an attempt that was reported as not committed.
	VisibleAbort ViolationKind = "visible abort"
	// TwoOutcomes: an attempt was reported both as committed and as not committed.
	TwoOutcomes ViolationKind = "two outcomes"
	// ImpossibleRead: a transaction read a value that no order of the writes produces.
	ImpossibleRead ViolationKind = "impossible read"
	// BrokenInvariant: a committed transaction saw a state that the workload never creates.
	BrokenInvariant ViolationKind = "broken invariant"
	// InvalidHistory: the record itself is inconsistent.
	InvalidHistory ViolationKind = "invalid history"
)

// Violation is one counterexample.
type Violation struct {
	Kind        ViolationKind `json:"kind"`
	Description string        `json:"description"`
}

// maxExamplesPerKind bounds Result.Violations.
const maxExamplesPerKind = 3

// Result is the verdict on a history.
type Result struct {
	CommittedCount int `json:"committed_count"`
	AbortedCount   int `json:"aborted_count"`
	// PendingCount counts attempts with no outcome whose writes nobody read.
	PendingCount    int                   `json:"pending_count"`
	EdgeCount       int                   `json:"edge_count"`
	ViolationCounts map[ViolationKind]int `json:"violation_counts"`
	// Violations holds the first examples of each kind.
	Violations []Violation `json:"violations"`
}

// Err returns nil if the history has no violation, and otherwise an error with the examples.
func (r *Result) Err() error {
	if len(r.Violations) == 0 {
		return nil
	}
	var text strings.Builder
	fmt.Fprintf(&text, "the history has violations: %v", r.ViolationCounts)
	for _, violation := range r.Violations {
		fmt.Fprintf(&text, "\n%s: %s", violation.Kind, violation.Description)
	}
	return errors.New(text.String())
}
