package qgraph

import (
	"time"

	"github.com/dalmoor-freight/qgraph/internal/base/feedcursor"
)

// These stand for a cursor of the change feed.
const (
	// CursorEarliest precedes the oldest transaction that is retained.
	CursorEarliest = feedcursor.Earliest
	// CursorLatest follows every transaction that committed before the call, and precedes those that begin after it.
	CursorLatest = feedcursor.Latest
)

// CommittedTransaction is one transaction of the change feed.
type CommittedTransaction struct {
	// Cursor is the position just after the transaction. The cursors of one cluster sort as strings.
	Cursor string
	// Time is when a server received the commit, on that server's clock.
	Time time.Time
	// Principal names the credential that committed, or that called the function. It is "-" without TLS.
	Principal string
	// Annotation is the text of WithAnnotation. Only the principal vouches for it.
	Annotation string
	// Partition is the index of the partition whose changes it has, or 0 without partitions.
	Partition int
	// Changes has one element per object, in key order.
	Changes []Change
}

// Change is what one transaction has done to one object, in the order of the fields.
type Change struct {
	Key string
	// Deleted reports that the object was deleted, with its counters.
	Deleted bool
	// Object has the new value and references, and is nil if they were not written. Its Version is 0 if a
	// transaction that committed together with this one has replaced them.
	Object *Object
	// Adds has the amount that was added to each counter.
	Adds map[string]int64
	// Previous has the value and references that were deleted or replaced, without a version. Its Exists is false for a creation.
	// It is nil if the change has only Adds, or if ChangeRetention.PreviousPrefixes did not include Key.
	Previous *Object
}

// ChangesOptions selects transactions of the change feed.
type ChangesOptions struct {
	// After is a cursor, CursorEarliest or CursorLatest. The last gives an empty page, unless Wait is set.
	// It may be empty if Since is set.
	After string
	// Through, unless it is empty, is a cursor at which the feed ends.
	Through string
	// Since omits the transactions with an earlier Time. Without After, the read fails with ErrCursorExpired unless all later ones are retained.
	Since time.Time
	// Key selects the changes of one key. Servers find them by an index.
	Key string
	// Partition and Partitions select the changes of the keys in one partition, from 0 to Partitions-1. Each of up to 256 partitions
	// may be read concurrently. Zero Partitions means the whole feed.
	Partition, Partitions int
	// Prefixes selects the changes whose keys start with one, and omits the transactions without such a change.
	// Empty means every key that the client may read.
	Prefixes []string
	// ExcludedPrefixes omits the changes whose keys start with one, even if Prefixes selects them.
	ExcludedPrefixes []string
	// Limit is the most transactions in a page. Zero means about 1 MiB of them.
	Limit int
	// Wait is how long ReadChanges waits for a first transaction, at most 20 s.
	Wait time.Duration
}

// ChangePage is the result of ReadChanges.
type ChangePage struct {
	Transactions []CommittedTransaction
	// Cursor is where the next read starts. It advances past other keys' transactions too.
	Cursor string
	// HasMore is false only if Cursor follows every transaction that had committed before the call or, with Through, has reached that.
	HasMore bool
}

// ChangeRetention limits each server's change log. The oldest changes expire once they reach MaxAge, or once one server has
// MaxBytes of later ones.
type ChangeRetention struct {
	// MaxAge is at most 31 days. Zero means 72 hours.
	MaxAge time.Duration
	// MaxBytes is the size before compression. Zero means 16 GiB.
	MaxBytes int64
	// PreviousPrefixes selects the keys whose changes have Change.Previous. The empty prefix selects all.
	PreviousPrefixes []string
	// ExcludedPrefixes makes the feed omit the transactions that change only keys with these prefixes. A continuous backup and a
	// standby fail while it is set.
	ExcludedPrefixes []string
}

// ConsumerOptions configures a consumer: a name under which the cluster stores a cursor of the change feed.
type ConsumerOptions struct {
	// After is a cursor, CursorEarliest or CursorLatest. Empty means CursorLatest.
	After string
	// Prefixes is as in ChangesOptions, but empty means every key. Whoever uses the consumer must be able to read them.
	Prefixes []string
	// ExcludedPrefixes is as in ChangesOptions.
	ExcludedPrefixes []string
	// Partitions divides the keys among up to 256 partitions, each with its own cursor and batch. A transaction that changes
	// keys of several comes once in each, with only that partition's changes. Zero means one. It excludes Shared.
	Partitions int
	// Shared lets several calls of Consume hold batches at once. Order is then kept only between transactions that
	// change the same key. Otherwise they take turns.
	Shared bool
	// Owner is the principal that may use the consumer, beside administrators. Empty means the client's own. Only an
	// administrator may name another.
	Owner string
}

// Consumer describes a consumer of the change feed.
type Consumer struct {
	Name, Owner                string
	Prefixes, ExcludedPrefixes []string
	Shared                     bool
	Partitions                 int // at least 1
	// Cursor follows only acknowledged transactions. With partitions, it is that of the slowest.
	Cursor string
	// Lag is the time from Cursor to the cluster's last commit.
	Lag time.Duration
	// Expired reports that changes after Cursor are no longer retained.
	Expired bool
}

// ConsumeOptions configures Consume.
type ConsumeOptions struct {
	// Limit is the most transactions in a batch. Zero means 100.
	Limit int
	// Partitions has the indexes of the partitions to consume. Empty means all.
	Partitions []int
	// StopWhenIdle makes Consume return nil once no transaction is available, instead of waiting for one.
	StopWhenIdle bool
}
