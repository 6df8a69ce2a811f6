package advisory

import (
	"maps"
	"time"
)

const (
	// A blocked writer yields to the shared locks that are requested within overtakingPeriod. That covers the skew of
	// the cluster time, and a view whose requests reach the shards one after another.
	overtakingPeriod = time.Second
	// blockedRetention outlasts every lock to which a blocked writer yields.
	blockedRetention = 4 * MaxLease
	maxBlockedCount  = 8192
)

// blockedWriters remembers when a shared lock first blocked each transaction. A Prepare waits for less than MaxLease,
// and loses its turn when it is refused, so a series of shared locks could otherwise block every attempt.
type blockedWriters struct {
	blockedAt   map[uint64]uint64 // cluster times, by transaction
	nextPruneAt uint64
}

// RemoveBlockedWriters frees the memory of the writers that were first blocked over blockedRetention before clusterTime.
func (t *Table[W]) RemoveBlockedWriters(clusterTime uint64) {
	b, retention := &t.blocked, uint64(blockedRetention.Microseconds())
	if b.blockedAt == nil || clusterTime < b.nextPruneAt {
		return
	}
	maps.DeleteFunc(b.blockedAt, func(_, blockedAt uint64) bool { return blockedAt+retention < clusterTime })
	if b.nextPruneAt = clusterTime + retention; len(b.blockedAt) == 0 {
		b.blockedAt = nil
	}
}

func (b *blockedWriters) recordWriter(transaction, clusterTime uint64) {
	if b.blockedAt == nil {
		b.blockedAt = map[uint64]uint64{}
	}
	if _, found := b.blockedAt[transaction]; !found && len(b.blockedAt) < maxBlockedCount {
		b.blockedAt[transaction] = clusterTime
	}
}

// removeIfRecent follows the admission of a writer. One that has waited for long stays, since another shard may refuse it.
func (b *blockedWriters) removeIfRecent(transaction, clusterTime uint64) {
	if len(b.blockedAt) > 0 && !b.isOvertakenBy(transaction, clusterTime) {
		delete(b.blockedAt, transaction)
	}
}

// isOvertakenBy reports whether a shared lock of the cluster time requestedAt came too late to block transaction.
func (b *blockedWriters) isOvertakenBy(transaction, requestedAt uint64) bool {
	blockedAt, found := b.blockedAt[transaction]
	return found && requestedAt > blockedAt+uint64(overtakingPeriod.Microseconds())
}
