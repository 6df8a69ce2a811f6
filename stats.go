package qgraph

import (
	"context"
	"time"
)

// Stats describes how a transaction ran. Counts and durations are sums over all its runs.
type Stats struct {
	// Attempts is the number of runs of the function.
	Attempts int
	// CacheHits and CacheMisses count the object bodies that came from the cache and from servers.
	CacheHits, CacheMisses int
	// ClockRefreshes counts cached copies that were read again because of another read's clock.
	ClockRefreshes int
	// CommitsSaved counts the runs in which such a copy was stale, so that a commit would have failed.
	CommitsSaved int
	// Replayed reports that the idempotency key had been committed before.
	Replayed bool
	// Clock is the vector clock of the commit. It is nil if nothing was written, or if the outcome
	// was learned by resolving.
	Clock Clock
	// Timing says where the time went.
	Timing Timing
	// Conflicts says why the transaction was rerun or had to wait. It has the first 8 distinct causes.
	// The conflicts of a Call are on its server, and `qgraph status` lists them.
	Conflicts []Conflict
}

// Timing divides the duration of a transaction. The other fields add up to Total.
type Timing struct {
	Total time.Duration
	// Queue is the wait in the client before the first run, while the cluster is congested.
	Queue time.Duration
	// Function is the time in the function and in the client's own code.
	Function time.Duration
	// Read is the wait for objects that were not cached.
	Read time.Duration
	// Lock is the wait for a turn on a contended object.
	Lock time.Duration
	// Commit is the wait for commits and validations, including the refused ones. For a Call, it
	// includes the function's runs on the server.
	Commit time.Duration
	// Retry is the backoff after conflicts, overload and failovers, and the wait for a connection.
	Retry time.Duration
	// Wait is the time blocked by Tx.Wait.
	Wait time.Duration
}

// Conflict is one cause of a transaction's reruns or waits.
type Conflict struct {
	// Key is the object concerned. It is empty if the cause is not one object.
	Key string
	// Reason is one of the constants that start with Conflict.
	Reason string
	// Message explains the first occurrence. Its text may change between releases.
	Message string
	// Count is the number of occurrences.
	Count int
}

// The values of Conflict.Reason.
const (
	// ConflictStale means that another transaction changed something that this one had read.
	ConflictStale = "stale"
	// ConflictLocked means that the commit was refused because another transaction held a lock.
	ConflictLocked = "locked"
	// ConflictQueued means that the transaction waited for its turn on a contended object.
	ConflictQueued = "queued"
	// ConflictMoved means that an object had moved to another shard.
	ConflictMoved = "moved"
	// ConflictOverload means that a server refused a request because it had too many.
	ConflictOverload = "overload"
	// ConflictFailover means that a connection, a server or a shard's leader was lost.
	ConflictFailover = "failover"
)

// TransactionEvent describes a finished Update, View or Call.
type TransactionEvent struct {
	// Operation is "Update", "View" or "Call".
	Operation string
	// Name is the argument of WithName or, without that option, the name of a Call's function.
	Name      string
	StartedAt time.Time
	Stats     Stats
	// Err is the result.
	Err error
}

// Observer is called at the end of each transaction, on its goroutine and with its context.
// Package qgraphotel has one that records OpenTelemetry spans.
type Observer func(ctx context.Context, event TransactionEvent)
