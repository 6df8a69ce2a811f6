// Package history records what clients sent and got back, and checks that the record is strictly
// serializable. It knows nothing of servers, shards or version numbers.
//
// Every value that a workload writes contains the ID of the attempt that wrote it, so each read
// names its writer. The order of an object's versions comes from what its writers read (registers)
// or from the longest list that was read (lists). Check builds the dependency graph of Adya's
// thesis, adds real-time edges, and reports its cycles.
package history

import (
	"fmt"
	"math"
	"strings"
	"time"
)

// ID names one attempt: one run of a transaction function. The upper bits name the Recorder.
type ID uint64

const (
	// Initial is the writer of a key's state before its first write.
	Initial ID = 0
	// AnyAbsent is the writer in a read that found no object: Initial or one of the key's deleters.
	AnyAbsent ID = math.MaxUint64

	sequenceBits = 40
)

func (id ID) String() string {
	switch id {
	case Initial:
		return "initial"
	case AnyAbsent:
		return "absent"
	}
	return fmt.Sprintf("T%d.%d", uint64(id)>>sequenceBits, uint64(id)&(1<<sequenceBits-1))
}

// OperationKind says what an Operation does. A key is used as a register, a list or a counter.
type OperationKind string

// The kinds of operation. Reads of the attempt's own writes are not recorded.
const (
	Read        OperationKind = "read"         // register Key held the write of Writer
	Write       OperationKind = "write"        // directly follows the attempt's Read of Key, if it has one
	Delete      OperationKind = "delete"       // a Write that leaves the register absent
	Scan        OperationKind = "scan"         // registers with prefix Key were absent unless the attempt has a Read
	Append      OperationKind = "append"       // appends the attempt's ID to list Key
	ReadList    OperationKind = "read_list"    // list Key held List
	Add         OperationKind = "add"          // adds Amount to counter Key
	ReadCounter OperationKind = "read_counter" // counter Key held Amount
)

// Operation is one read or write. An attempt writes each key at most once.
type Operation struct {
	Kind   OperationKind `json:"op"`
	Key    string        `json:"key"`
	Writer ID            `json:"writer,omitempty"`
	List   []ID          `json:"list,omitempty"`
	Amount int64         `json:"amount,omitempty"`
}

func (o Operation) String() string {
	switch o.Kind {
	case Read:
		return fmt.Sprintf("read(%s)=%v", o.Key, o.Writer)
	case ReadList:
		return fmt.Sprintf("read_list(%s)=%v", o.Key, o.List)
	case ReadCounter:
		return fmt.Sprintf("read_counter(%s)=%d", o.Key, o.Amount)
	case Add:
		return fmt.Sprintf("add(%s,%d)", o.Key, o.Amount)
	default:
		return fmt.Sprintf("%s(%s)", o.Kind, o.Key)
	}
}

// Attempt is one run of a transaction function. It is recorded before its commit is sent.
type Attempt struct {
	ID ID `json:"id"`
	// Request is the same in all attempts of one request, of which at most one may commit.
	// Zero means that the attempt is the only one.
	Request    ID            `json:"request,omitempty"`
	Name       string        `json:"name,omitempty"`
	StartTime  time.Duration `json:"start"`
	Operations []Operation   `json:"operations"`
	// IsFinal marks a read that started after all writes had ended.
	IsFinal bool `json:"final,omitempty"`
	// BrokenInvariant describes an impossible state that the function saw. That is a violation
	// only if the attempt commits.
	BrokenInvariant string `json:"broken_invariant,omitempty"`
}

// Record appends operation to the attempt.
func (a *Attempt) Record(operation Operation) { a.Operations = append(a.Operations, operation) }

func (a *Attempt) format() string {
	const maxOperations = 12
	var text strings.Builder
	for _, operation := range a.Operations[:min(len(a.Operations), maxOperations)] {
		fmt.Fprintf(&text, " %v", operation)
	}
	if len(a.Operations) > maxOperations {
		fmt.Fprintf(&text, " and %d more", len(a.Operations)-maxOperations)
	}
	return text.String()
}

// Outcome is one answer about an attempt, from its commit or from Resolve. An attempt with no
// Outcome is pending.
type Outcome struct {
	ID        ID            `json:"id"`
	Committed bool          `json:"committed"`
	Time      time.Duration `json:"time"`
}

// History is a set of attempts and outcomes in any order. Concatenating histories merges them.
type History struct {
	Attempts []*Attempt
	Outcomes []Outcome
}

// Event is one element of a History, and one line of a history file. One field is set.
type Event struct {
	Attempt *Attempt `json:"attempt,omitempty"`
	Outcome *Outcome `json:"outcome,omitempty"`
}

// AddEvent adds event to the history.
func (h *History) AddEvent(event Event) {
	if event.Attempt != nil {
		h.Attempts = append(h.Attempts, event.Attempt)
	}
	if event.Outcome != nil {
		h.Outcomes = append(h.Outcomes, *event.Outcome)
	}
}
