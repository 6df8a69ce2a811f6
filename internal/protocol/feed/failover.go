package feed

import (
	"slices"
	"time"

	"github.com/dalmoor-freight/qgraph/internal/base/wire"
)

// failoverState keeps a consumer's leases exclusive across a change of leader. A leader stores an upper bound of their
// durations before it grants them. Its successor does not know their transactions, so it grants no lease until that
// duration has passed without a renewal of an unknown lease.
type failoverState struct {
	// inherited covers the leases of earlier leaders.
	inherited leaseBound
	// recent covers the last requested leases, so that the stored bound does not change with each batch.
	recent leaseBound
	// storedMaxLease is at most the stored bound, also while a transaction changes that.
	storedMaxLease time.Duration
	isStoring      bool
	// receipts has those of the last receives that have arrived while inherited applies.
	receipts []uint64
}

// leaseBound is an upper bound of lease durations that applies until expiresAt.
type leaseBound struct{ duration, expiresAt time.Duration }

func (b *leaseBound) restart(now, duration time.Duration) { *b = leaseBound{duration, now + duration} }

// getDuration returns 0 if b has expired.
func (b *leaseBound) getDuration(now time.Duration) time.Duration {
	if now >= b.expiresAt {
		return 0
	}
	return b.duration
}

func getMaxLease(stored *wire.Consumer) time.Duration {
	return time.Duration(stored.MaxLeaseMs) * time.Millisecond
}

// prepareLease reports whether a lease of duration may start now. If the stored bound is too low, it starts to raise that.
func (c *consumer) prepareLease(duration time.Duration) bool {
	f, now := &c.failover, c.table.Process.Now
	if duration >= f.recent.getDuration(now) {
		f.recent = leaseBound{duration, now + saveInterval}
	}
	if duration > f.storedMaxLease && !f.isStoring {
		f.isStoring = true
		c.table.queueEdit(nil, func(failure *wire.Failure) {
			if f.isStoring = false; failure != nil {
				c.answerReceives(failure, func(*receive) bool { return true })
			} else {
				c.dispatch()
			}
		})
	}
	return duration <= f.storedMaxLease && now >= f.inherited.expiresAt
}

func (c *consumer) recordReceipt(receipt uint64) {
	if f := &c.failover; c.table.Process.Now >= f.inherited.expiresAt {
		f.receipts = nil
	} else if !slices.Contains(f.receipts, receipt) {
		f.receipts = append(f.receipts[max(len(f.receipts)-maxWaitingCount, 0):], receipt)
	}
}

// isKnownReceipt tells the renewal of an idle worker from that of one which downloads an earlier leader's page. Only the
// receive of the idle one has reached this leader.
func (c *consumer) isKnownReceipt(receipt uint64) bool {
	return slices.Contains(c.failover.receipts, receipt) || slices.ContainsFunc(c.waiting, func(r *receive) bool { return r.Receipt == receipt })
}

// renewInheritedLease restarts the timeout of the earlier leaders' leases, and reports false if they have expired.
func (c *consumer) renewInheritedLease() bool {
	inherited, now := &c.failover.inherited, c.table.Process.Now
	inherited.restart(now, inherited.getDuration(now))
	return inherited.duration > 0
}

// computeMaxLease returns the bound that the table should have.
func (c *consumer) computeMaxLease() time.Duration {
	now := c.table.Process.Now
	maxLease := max(c.failover.inherited.getDuration(now), c.failover.recent.getDuration(now))
	for _, l := range c.leases {
		maxLease = max(maxLease, l.duration)
	}
	return maxLease
}

// proposeMaxLease returns the bound for a transaction to store. A lower one applies at once, because even a
// transaction that reports a failure may commit.
func (c *consumer) proposeMaxLease() time.Duration {
	maxLease := c.computeMaxLease()
	c.failover.storedMaxLease = min(c.failover.storedMaxLease, maxLease)
	return maxLease
}
