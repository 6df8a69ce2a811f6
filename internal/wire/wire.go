// Package wire holds the messages that servers and clients exchange and store, generated from
// proto/qgraph/wire, and the checks that every message from a client must pass.
//
// A message is immutable once it has been handed to another component, and may be shared.
package wire

import (
	"fmt"
	"time"
)

// ProtocolVersion is the version of the network protocol, exchanged in Hello and Welcome.
const ProtocolVersion = 1

// AttemptID identifies one attempt to commit a transaction.
type AttemptID struct {
	Time  uint64 // microseconds of cluster time
	Nonce uint64
}

func (id AttemptID) String() string { return fmt.Sprintf("%x-%016x", id.Time, id.Nonce) }

// MaxAttemptLead is how far an attempt's time may be ahead of the cluster time.
const MaxAttemptLead = 2 * time.Minute

// SnapshotExpiry is how long a server keeps the pins of a snapshot that gets no request.
const SnapshotExpiry = 30 * time.Second

// NeedsLeader reports whether the step goes to the shard's leader, instead of the server with the pin.
func (s SnapshotStep) NeedsLeader() bool {
	return s == SnapshotStep_SNAPSHOT_STEP_PIN || s == SnapshotStep_SNAPSHOT_STEP_MARK
}

// NewFailure returns a Failure with a formatted message.
func NewFailure(code Code, format string, arguments ...any) *Failure {
	return &Failure{Code: code, Message: fmt.Sprintf(format, arguments...)}
}

// IsConflict reports whether f, which may be nil, is due to another transaction's write or lock.
func (f *Failure) IsConflict() bool {
	return f.GetCode() == Code_CODE_STALE || f.GetCode() == Code_CODE_LOCKED
}

// CopyOptions returns a request like r without its keys.
func (r *ReadRequest) CopyOptions() *ReadRequest {
	part := new(ReadRequest)
	part.SetOptions(r)
	return part
}

// SetOptions copies everything but the keys and counters from other.
func (r *ReadRequest) SetOptions(other *ReadRequest) {
	r.Mode, r.Transaction, r.Priority, r.HoldMs, r.HasOtherReservation = other.Mode, other.Transaction, other.Priority, other.HoldMs, other.HasOtherReservation
	r.TimeoutMs, r.SkipsCache = other.TimeoutMs, other.SkipsCache
}
