//go:build !wasip1

package qgraph

import (
	"errors"

	"github.com/dalmoor-freight/qgraph/internal/client/txn"
)

// Errors for errors.Is. From Update, each means that the transaction has not committed and never will.
var (
	// ErrNotFound reports that Get, Add, AddRef or RemoveRef named an absent object.
	ErrNotFound = txn.ErrNotFound
	// ErrBound reports that an Add would take a counter outside its bounds, or outside int64. See BoundError.
	ErrBound = txn.ErrBound
	// ErrUniqueViolation reports that a write would give two objects the same values in a unique index. The error
	// is a *UniqueViolationError.
	ErrUniqueViolation = txn.ErrUniqueViolation
	// ErrUnavailable reports that no server is reachable, that a shard has no majority, or that a
	// pending attempt locks an object. The message names the shard or the attempt.
	ErrUnavailable = txn.ErrUnavailable
	// ErrOverloaded reports that the cluster cannot keep up with new work. Try again later.
	ErrOverloaded = txn.ErrOverloaded
	// ErrTooLarge reports that a limit was exceeded. The message names the limit.
	ErrTooLarge = txn.ErrTooLarge
	// ErrInvalid reports a malformed argument, such as an empty key.
	ErrInvalid = txn.ErrInvalid
	// ErrPermissionDenied reports that a token or a certificate was refused, or does not allow the operation.
	ErrPermissionDenied = txn.ErrPermissionDenied
	// ErrIdempotencyKeyReused reports that the idempotency key of a Call has committed with another request.
	ErrIdempotencyKeyReused = txn.ErrIdempotencyKeyReused
	// ErrReadOnly reports a write inside View.
	ErrReadOnly = txn.ErrReadOnly
	// ErrTxDone reports that a Tx was used after its function returned.
	ErrTxDone = txn.ErrTxDone
	// ErrClosed reports that the Client was closed.
	ErrClosed = txn.ErrClosed
)

// ErrOutcomeExpired is returned only by Resolve, for an attempt whose outcome is no longer stored.
var ErrOutcomeExpired = txn.ErrOutcomeExpired

// BoundError is the type of an error that matches ErrBound, for errors.As. The exception is the error that a
// deployed function returns itself, which is a *function.Error.
type BoundError struct {
	// Key and Counter name the counter. If several would leave their bounds, it is one of them.
	Key, Counter string
	// Message has the delta and the bounds.
	Message string
}

func (e *BoundError) Error() string { return (*txn.BoundError)(e).Error() }

// Unwrap returns ErrBound.
func (e *BoundError) Unwrap() error { return ErrBound }

// UniqueViolationError is an ErrUniqueViolation with its objects.
type UniqueViolationError struct {
	// Index is the name of the index.
	Index string
	// Key is the object that was refused.
	Key string
	// ExistingKey is the object that has the values. It is empty if the caller may not read that.
	ExistingKey string
}

func (e *UniqueViolationError) Error() string { return (*txn.UniqueViolationError)(e).Error() }

// Unwrap returns ErrUniqueViolation.
func (e *UniqueViolationError) Unwrap() error { return ErrUniqueViolation }

// ErrCursorExpired reports that some changes after a cursor of the change feed are no longer retained.
var ErrCursorExpired = txn.ErrCursorExpired

// PendingError is the only result of Update after which the transaction may or may not commit. It
// never matches a context's error in errors.Is.
type PendingError struct {
	// Attempt is the argument for Client.Resolve.
	Attempt Attempt
	// Cause is the reason that the client stopped asking for the outcome, such as the context's error.
	Cause error
}

func (e *PendingError) Error() string {
	return (&txn.PendingError{Attempt: txn.Attempt(e.Attempt), Cause: e.Cause}).Error()
}

// Attempt identifies one attempt to commit. It is comparable, and marshals as text so that another
// process can resolve it.
type Attempt txn.Attempt

// String returns the text form. It starts with the ID that `qgraph status` shows.
func (a Attempt) String() string { return txn.Attempt(a).String() }

// MarshalText implements encoding.TextMarshaler.
func (a Attempt) MarshalText() ([]byte, error) { return txn.Attempt(a).MarshalText() }

// UnmarshalText implements encoding.TextUnmarshaler.
func (a *Attempt) UnmarshalText(text []byte) error { return (*txn.Attempt)(a).UnmarshalText(text) }

// exportError converts the error types of package txn to those of this package.
func exportError(err error) error {
	if pending, found := errors.AsType[*txn.PendingError](err); found {
		return &PendingError{Attempt: Attempt(pending.Attempt), Cause: pending.Cause}
	}
	if bound, found := errors.AsType[*txn.BoundError](err); found {
		return (*BoundError)(bound)
	}
	if violation, found := errors.AsType[*txn.UniqueViolationError](err); found {
		return (*UniqueViolationError)(violation)
	}
	return err
}
