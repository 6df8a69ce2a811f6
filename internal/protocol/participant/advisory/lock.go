package advisory

import (
	"time"

	"github.com/dalmoor-freight/qgraph/internal/base/timeouts"
	"github.com/dalmoor-freight/qgraph/internal/protocol/participant/readset"
)

// Owner identifies a transaction, and orders it by age.
type Owner struct {
	Transaction uint64
	Priority    uint64 // lower is older
}

func (o Owner) isOlderThan(other Owner) bool {
	return o.Priority < other.Priority || o.Priority == other.Priority && o.Transaction < other.Transaction
}

// Lock is one request for an advisory lock, which is granted as a whole. The caller sets the exported fields
// before Table.Add, and does not change them afterwards.
type Lock[W any] struct {
	Owner
	// Keys are locked exclusively: other locks on them wait, and other transactions' writes are refused.
	Keys []string
	// Reads, unless it is nil, has the bodies and ranges that an update reads. Other locks may read them too, but
	// those with one of them in Keys wait, and other transactions' writes are refused.
	Reads *readset.Set
	// Shared, unless it is nil, has the items and ranges whose writers wait. It may grow.
	Shared *readset.Set
	// RequestedAt is the cluster time of the request for Shared. It is the same on all shards.
	RequestedAt uint64
	// HasOtherLocks is set if the transaction holds or requests other exclusive locks. The request then goes
	// ahead of those that hold none, within maxPassedAge, and follows wait-die.
	HasOtherLocks bool
	// IsSlow is set if the lock will last long. A request with MayYield is refused instead of waiting for such a lock.
	IsSlow, MayYield bool
	// Timeout is the time from the grant to the expiry, unless Table.Renew is called. 0 means AcquisitionTimeout.
	Timeout time.Duration
	// Waiter is passed to the table's wake function when the result of Table.TryGrant may have changed.
	Waiter W

	queuedKeys []string // Keys, without those that another lock of the transaction has

	isGranted, isRemoved bool
	// hasLease is set by Table.Renew. Until then the transaction may be waiting for its other locks.
	hasLease             bool
	grantedAt, expiresAt time.Duration
}

// IsGranted reports whether the lock has been granted. It may have ended since.
func (l *Lock[W]) IsGranted() bool { return l.isGranted }

// IsRemoved reports whether the lock has been released or has expired.
func (l *Lock[W]) IsRemoved() bool { return l.isRemoved }

// A lock with HasOtherLocks keeps other keys idle while it waits, so it passes the requests that are older by up to
// maxPassedAge. Without a limit, the queues of other keys would take the turns of a long one until its requests expire.
const maxPassedAge = 4 * timeouts.Poll

// isAheadOf is the order of a key's queue.
func (l *Lock[W]) isAheadOf(other *Lock[W]) bool {
	if l.isGranted != other.isGranted {
		return l.isGranted
	}
	return l.computeRank().isOlderThan(other.computeRank())
}

func (l *Lock[W]) computeRank() Owner {
	if l.HasOtherLocks {
		return l.Owner
	}
	return Owner{l.Transaction, l.Priority + uint64(maxPassedAge.Microseconds())}
}
