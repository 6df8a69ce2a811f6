package txn

import (
	"errors"
	"fmt"

	"github.com/dalmoor-freight/qgraph/internal/wire"
)

// The errors that package qgraph exports and documents.
var (
	ErrNotFound         = errors.New("qgraph: object not found")
	ErrBound            = errors.New("qgraph: counter bound violated")
	ErrUnavailable      = errors.New("qgraph: unavailable")
	ErrOverloaded       = errors.New("qgraph: overloaded")
	ErrTooLarge         = errors.New("qgraph: too large")
	ErrInvalid          = errors.New("qgraph: invalid argument")
	ErrPermissionDenied = errors.New("qgraph: permission denied")
	ErrOutcomeExpired   = errors.New("qgraph: outcome expired")
	ErrReadOnly         = errors.New("qgraph: write in a read-only transaction")
	ErrTxDone           = errors.New("qgraph: transaction used after its function returned")
	ErrClosed           = errors.New("qgraph: client is closed")
)

// ErrConnectionLost is returned by Runtime.Call if the connection ended before the response.
var ErrConnectionLost = errors.New("qgraph: connection to the home server lost")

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

var errorsByCode = map[wire.Code]error{
	wire.Code_CODE_BOUND:             ErrBound,
	wire.Code_CODE_NOT_FOUND:         ErrNotFound,
	wire.Code_CODE_UNAVAILABLE:       ErrUnavailable,
	wire.Code_CODE_OVERLOADED:        ErrOverloaded,
	wire.Code_CODE_TOO_LARGE:         ErrTooLarge,
	wire.Code_CODE_INVALID:           ErrInvalid,
	wire.Code_CODE_PERMISSION_DENIED: ErrPermissionDenied,
	wire.Code_CODE_OUTCOME_EXPIRED:   ErrOutcomeExpired,
}

// ConvertFailure returns the error that reports failure to an application.
func ConvertFailure(failure *wire.Failure) error {
	if sentinel, found := errorsByCode[failure.Code]; found {
		return fmt.Errorf("%w: %s", sentinel, failure.Message)
	}
	return fmt.Errorf("qgraph: server answered %s: %s", failure.Code, failure.Message)
}
