// Package wire holds the messages that servers and clients exchange and store, generated from
// proto/qgraph/wire, and the checks that every message from a client must pass.
//
// A message is immutable once it has been handed to another component, and may be shared.
package wire

import (
	"bytes"
	"fmt"
	"time"

	"google.golang.org/protobuf/proto"

	"github.com/dalmoor-freight/qgraph/internal/base/keyspace"
)

// ProtocolVersion is the version of the network protocol, exchanged in Hello and Welcome.
const ProtocolVersion = 1

// AttemptID identifies one attempt to commit a transaction.
type AttemptID struct {
	Time  uint64 // microseconds of cluster time
	Nonce uint64
}

func (id AttemptID) String() string { return fmt.Sprintf("%x-%016x", id.Time, id.Nonce) }

// Redact returns id with the low 48 bits of its nonce cleared. The result names the attempt, but is of no use for reusing its ID.
func (id AttemptID) Redact() AttemptID { return AttemptID{Time: id.Time, Nonce: id.Nonce >> 48 << 48} }

// MaxTimestampOffset is how far an attempt's time may be ahead of the cluster time.
const MaxTimestampOffset = 2 * time.Minute

// SnapshotExpiry is how long a server keeps the pins of a snapshot that gets no request.
const SnapshotExpiry = 30 * time.Second

// BarrierShard is the shard whose leader coordinates all barriers.
const BarrierShard = 0

// NeedsLeader reports whether the step goes to the shard's leader, instead of the server with the pin.
func (s SnapshotStep) NeedsLeader() bool {
	return s == SnapshotStep_SNAPSHOT_STEP_PIN || s == SnapshotStep_SNAPSHOT_STEP_BARRIER ||
		s == SnapshotStep_SNAPSHOT_STEP_RESOLVE
}

// NewFailure returns a Failure with a formatted message.
func NewFailure(code Code, format string, arguments ...any) *Failure {
	return &Failure{Code: code, Message: fmt.Sprintf(format, arguments...)}
}

// NewRewriteFailure refuses a transaction that would rewrite at least byteCount stored bytes.
func NewRewriteFailure(byteCount uint64) *Failure {
	return NewFailure(Code_CODE_TOO_LARGE,
		"the transaction's reference edits, adds, moves and previous values rewrite at least %d bytes of stored objects and counters; the limit is %d",
		byteCount, keyspace.MaxRewrittenBytes)
}

// IsConflict reports whether f, which may be nil, is due to another transaction's write or lock.
func (f *Failure) IsConflict() bool {
	return f.GetCode() == Code_CODE_STALE || f.GetCode() == Code_CODE_LOCKED
}

// DependsOnState reports whether f, which may be nil, is a final refusal of a commit because of the objects' state.
func (f *Failure) DependsOnState() bool {
	code := f.GetCode()
	return code == Code_CODE_BOUND || code == Code_CODE_NOT_FOUND || code == Code_CODE_TOO_LARGE || code == Code_CODE_UNIQUE_VIOLATION
}

// NeedsValidation reports whether f, which may be nil, is a refusal of a commit that is final if the commit's reads are
// current (S8). The function may have chosen the refused operation because of a stale read.
func (f *Failure) NeedsValidation() bool {
	return f.DependsOnState() || f.GetCode() == Code_CODE_PERMISSION_DENIED || f.GetCode() == Code_CODE_INVALID
}

// CopyOptions returns a request like r without its keys.
func (r *ReadRequest) CopyOptions() *ReadRequest {
	part := new(ReadRequest)
	part.SetOptions(r)
	return part
}

// SetOptions copies everything but the keys and counters from other.
func (r *ReadRequest) SetOptions(other *ReadRequest) {
	r.Mode, r.Transaction, r.Priority, r.HoldMs, r.IsForUpdate = other.Mode, other.Transaction, other.Priority, other.HoldMs, other.IsForUpdate
	r.TimeoutMs, r.SkipsCache, r.OmitsContent = other.TimeoutMs, other.SkipsCache, other.OmitsContent
	r.ReferentLabels, r.ReferentPositions = other.ReferentLabels, other.ReferentPositions
}

// Decodable is a generated message.
type Decodable interface{ UnmarshalVTUnsafe(data []byte) error }

// Decode decodes a copy of data into message. The fields of message share that copy, so clip a byte slice before appending to it.
func Decode(data []byte, message Decodable) error {
	return message.UnmarshalVTUnsafe(bytes.Clone(data))
}

// Equal compares two messages by reflection, which is too slow for the commit path.
func Equal[M proto.Message](first, second M) bool { return proto.Equal(first, second) }

// MustDecode decodes data that a server has encoded or checked. message shares its memory.
func MustDecode(data []byte, message Decodable) {
	if err := message.UnmarshalVTUnsafe(data); err != nil {
		panic(fmt.Sprintf("stored %T is malformed: %v", message, err))
	}
}

// NewEditedSizeFailure refuses reference edits that make the object with key too large.
func NewEditedSizeFailure(key string) *Failure {
	return NewFailure(Code_CODE_TOO_LARGE, "the references of %q exceed the limit of %d bytes per object", key, keyspace.MaxObjectBytes)
}
