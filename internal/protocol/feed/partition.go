package feed

import (
	"slices"
	"time"

	"github.com/dalmoor-freight/qgraph/internal/base/feedcursor"
	"github.com/dalmoor-freight/qgraph/internal/base/wire"
)

// The server of the consumers has the cursor and the lease of each partition, but none of its transactions. It offers the cursor
// to a worker's session server. That reads from there (receive.go), and then asks for a lease of the range that it has read.
// It gets one only if the cursor is still the same and no lease exists, so an offer reserves nothing.

const (
	// offerTimeout is how long other workers wait for the result of an offer, so that they do not read the same range.
	offerTimeout = 2 * maxOfferWait
	// A lease's ID ends with the index of its partition.
	leasePartitionMask = wire.MaxFeedPartitions - 1
	// cancelledReceiptCount is how many abandoned receives a partition remembers. Their session servers may still be reading.
	cancelledReceiptCount = 64
)

// partitionState is the part of a consumer that only the partition of a partitioned one uses.
type partitionState struct {
	partition         uint32
	offerExpiresAt    time.Duration
	cancelledReceipts []uint64
}

func (c *consumer) isPartition() bool { return c.stored.PartitionCount > 1 }

// getStoredCursor returns the cursor of one partition. A restore sets only stored.Cursor, which then applies to all.
func getStoredCursor(stored *wire.Consumer, partition uint32) string {
	if int(partition) < len(stored.PartitionCursors) && stored.Cursor == slices.Min(stored.PartitionCursors) {
		return stored.PartitionCursors[partition]
	}
	return stored.Cursor
}

// setStoredCursors takes one cursor per partition.
func setStoredCursors(stored *wire.Consumer, cursors []string) {
	if stored.Cursor = slices.Min(cursors); len(cursors) > 1 {
		stored.PartitionCursors = cursors
	}
}

func (c *consumer) drawLeaseID() uint64 {
	id := c.table.Process.DrawID()
	if c.isPartition() {
		id = max(id*wire.MaxFeedPartitions, wire.MaxFeedPartitions) + uint64(c.partition) // consecutive IDs differ only in their low bits
	}
	return id
}

// newRangeResponse offers the cursor or, unless granted is nil, describes that lease.
func (c *consumer) newRangeResponse(granted *lease) *wire.Response {
	described := &wire.PartitionRange{
		Consumer: &wire.Consumer{Prefixes: c.stored.Prefixes, ExcludedPrefixes: c.stored.ExcludedPrefixes, PartitionCount: c.stored.PartitionCount},
		Version:  c.stored.Version, After: c.table.formatCursor(c.cursor),
	}
	if granted != nil {
		described.Lease, described.Through = granted.id, c.table.formatCursor(granted.through)
	}
	return &wire.Response{Feed: &wire.FeedResponse{Range: described}}
}

// findRangeEnd returns the end of the range that r has read, unless r has none, or the partition has changed since its offer.
func (c *consumer) findRangeEnd(r *receive) (through feedcursor.Cursor, isCurrent bool) {
	if r.Range == nil || r.Range.Version != c.stored.Version || r.Range.After != c.table.formatCursor(c.cursor) || len(c.leases) > 0 {
		return through, false
	}
	through, failure := c.table.parseCursor(r.Range.Through)
	return through, failure == nil
}

// skipEmptyRange takes a receive whose session server has found no transaction, and answers it.
func (c *consumer) skipEmptyRange(r *receive) {
	if through, isCurrent := c.findRangeEnd(r); isCurrent {
		c.cursor, c.offerExpiresAt = through, 0
	}
	r.reply(&wire.Response{Feed: new(wire.FeedResponse)})
	c.dispatch()
}

// dispatchPartition leases a range that has been read, or else makes an offer to the first waiting receive.
func (c *consumer) dispatchPartition() {
	for index, r := range c.waiting {
		if through, isCurrent := c.findRangeEnd(r); isCurrent {
			if c.isLeaseDelayed = !c.prepareLease(r.getLeaseDuration()); !c.isLeaseDelayed {
				granted := &lease{id: c.drawLeaseID(), receipt: r.Receipt, through: through}
				c.waiting, c.leases, c.offerExpiresAt = slices.Delete(c.waiting, index, index+1), append(c.leases, granted), 0
				c.sendLease(granted, r)
			}
			return
		}
	}
	if now := c.table.Process.Now; len(c.waiting) > 0 && len(c.leases) == 0 && now >= c.offerExpiresAt {
		r := c.waiting[0]
		c.waiting, c.offerExpiresAt = slices.Delete(c.waiting, 0, 1), now+offerTimeout
		r.reply(c.newRangeResponse(nil))
	}
}
