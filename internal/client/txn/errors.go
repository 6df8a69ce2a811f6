package txn

import (
	"errors"
	"fmt"
	"strings"

	"github.com/dalmoor-freight/qgraph/internal/base/wire"
)

// The errors that package qgraph exports and documents.
var (
	ErrNotFound         = errors.New("qgraph: object not found")
	ErrBound            = errors.New("qgraph: counter bound violated")
	ErrUniqueViolation  = errors.New("qgraph: unique index violated")
	ErrUnavailable      = errors.New("qgraph: unavailable")
	ErrOverloaded       = errors.New("qgraph: overloaded")
	ErrTooLarge         = errors.New("qgraph: too large")
	ErrInvalid          = errors.New("qgraph: invalid argument")
	ErrPermissionDenied = errors.New("qgraph: permission denied")
	ErrOutcomeExpired   = errors.New("qgraph: outcome expired")
	ErrReadOnly         = errors.New("qgraph: write in a read-only transaction")
	ErrTxDone           = errors.New("qgraph: transaction used after its function returned")
	ErrCursorExpired    = errors.New("qgraph: cursor expired")
	ErrClosed           = errors.New("qgraph: client is closed")
)

// ErrConnectionLost is returned by Runtime.Call if the connection ended before the response.
var ErrConnectionLost = errors.New("qgraph: connection to the session server lost")

// These end one run of a transaction function, and never reach the caller of Engine.Run.
var (
	errConflict = errors.New("qgraph: the transaction conflicts with another and will be rerun")
	errWait     = errors.New("qgraph: the transaction waits for a change and will be rerun")
)

// PendingError reports that the outcome of an attempt is unknown. It does not wrap Cause, because
// every error that matches a context's error means "not committed".
type PendingError struct {
	// Attempt is the argument for Resolve.
	Attempt Attempt
	// Cause is the reason that the client stopped asking for the outcome.
	Cause error
}

func (e *PendingError) Error() string {
	return fmt.Sprintf("qgraph: outcome of attempt %s is unknown: %v", e.Attempt, e.Cause)
}

// BoundError is an ErrBound with its counter.
type BoundError struct{ Key, Counter, Message string }

// NewBoundError returns a *BoundError whose Message is formatted as by fmt.Sprintf.
func NewBoundError(key, counter, format string, arguments ...any) error {
	return &BoundError{Key: strings.Clone(key), Counter: strings.Clone(counter), Message: fmt.Sprintf(format, arguments...)}
}

func (e *BoundError) Error() string { return ErrBound.Error() + ": " + e.Message }
func (e *BoundError) Unwrap() error { return ErrBound }

// ObjectError is a server's refusal whose text describes only the object with Key. See wire.NewObjectFailure.
type ObjectError struct {
	Key   string
	cause error
}

func (e *ObjectError) Error() string { return e.cause.Error() }
func (e *ObjectError) Unwrap() error { return e.cause }

// unreachableError is an ErrUnavailable with the replicas that its server could not reach. A call's client may reach them.
type unreachableError struct {
	error
	replicas []*wire.Endpoint
}

func (e *unreachableError) Unwrap() error { return e.error }

var errorsByCode = map[wire.Code]error{
	wire.Code_CODE_BOUND:             ErrBound,
	wire.Code_CODE_UNIQUE_VIOLATION:  ErrUniqueViolation,
	wire.Code_CODE_NOT_FOUND:         ErrNotFound,
	wire.Code_CODE_UNAVAILABLE:       ErrUnavailable,
	wire.Code_CODE_OVERLOADED:        ErrOverloaded,
	wire.Code_CODE_TOO_LARGE:         ErrTooLarge,
	wire.Code_CODE_INVALID:           ErrInvalid,
	wire.Code_CODE_PERMISSION_DENIED: ErrPermissionDenied,
	wire.Code_CODE_OUTCOME_EXPIRED:   ErrOutcomeExpired,
	wire.Code_CODE_CURSOR_EXPIRED:    ErrCursorExpired,

	wire.Code_CODE_IDEMPOTENCY_KEY_REUSED: ErrIdempotencyKeyReused,
}

// ConvertFailure returns the error that reports failure to an application.
func ConvertFailure(failure *wire.Failure) error {
	if failure.Code == wire.Code_CODE_BOUND {
		return NewBoundError(failure.Key, failure.Counter, "%s", failure.Message)
	}
	if violation := failure.UniqueViolation; violation != nil {
		return newUniqueViolationError(violation)
	}
	if failure.Code == wire.Code_CODE_RETRY || failure.Code == wire.Code_CODE_NOT_LEADER { // ConvertError must not return these
		return fmt.Errorf("%w: %s", ErrUnavailable, failure.Message)
	}
	if sentinel, found := errorsByCode[failure.Code]; found {
		err := fmt.Errorf("%w: %s", sentinel, failure.Message)
		if failure.Key != "" {
			return &ObjectError{Key: strings.Clone(failure.Key), cause: err}
		}
		if len(failure.UnreachableReplicas) > 0 {
			return &unreachableError{err, failure.CloneVT().UnreachableReplicas}
		}
		return err
	}
	return fmt.Errorf("qgraph: server answered %s: %s", failure.Code, failure.Message)
}
