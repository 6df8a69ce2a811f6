package qgraph

import "github.com/dalmoor-freight/qgraph/internal/txn"

// Errors for errors.Is. From Update, each means that the transaction has not committed and never will.
var (
	// ErrNotFound reports that Get, Add, AddRef or RemoveRef named an absent object.
	ErrNotFound = txn.ErrNotFound
	// ErrBound reports that an Add would take a counter outside its bounds, or outside int64.
	ErrBound = txn.ErrBound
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
	// ErrReadOnly reports a write inside View.
	ErrReadOnly = txn.ErrReadOnly
	// ErrTxDone reports that a Tx was used after its function returned.
	ErrTxDone = txn.ErrTxDone
	// ErrClosed reports that the Client was closed.
	ErrClosed = txn.ErrClosed
)

// ErrOutcomeExpired is returned only by Resolve, for an attempt whose outcome is no longer stored.
var ErrOutcomeExpired = txn.ErrOutcomeExpired

// PendingError is the only result of Update after which the transaction may or may not commit. Pass
// its field Attempt to Client.Resolve. It never matches a context's error in errors.Is; its field
// Cause holds that.
type PendingError = txn.PendingError

// Attempt identifies one attempt to commit. It is comparable, and marshals as text so that another
// process can resolve it.
type Attempt = txn.Attempt
