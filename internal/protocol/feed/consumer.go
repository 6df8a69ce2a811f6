package feed

import (
	"bytes"
	"cmp"
	"slices"
	"time"

	"github.com/dalmoor-freight/qgraph/internal/base/feedcursor"
	"github.com/dalmoor-freight/qgraph/internal/base/keyspace"
	"github.com/dalmoor-freight/qgraph/internal/base/wire"
)

const (
	maxWindowLength = 16 << 10
	maxWaitingCount = 1024 // receives of one consumer
	// acknowledgedLeaseCount is how many acknowledged leases a consumer remembers, for repeated requests.
	acknowledgedLeaseCount = 256
	// unusedTimeout is how long a consumer without leases keeps its window.
	unusedTimeout = 30 * time.Second
)

// consumer leases the transactions of one stored consumer, or of one of its partitions. Its state is only in memory: a successor
// starts at the stored cursor, and delivers the later transactions again once the earlier leases have expired (failover.go).
//
// A transaction is leased only once every earlier one that changes one of its keys is acknowledged, or precedes it
// in the same lease. Unless the consumer is shared, it has one lease at a time, and so keeps the feed's whole order.
type consumer struct {
	table  *consumerTable
	stored *wire.Consumer
	// failure is set if the stored cursor is unusable.
	failure *wire.Failure

	// Every transaction through cursor is acknowledged. window has those after it, through readCursor.
	cursor, readCursor  feedcursor.Cursor
	storedCursor        feedcursor.Cursor
	window              []*delivery
	windowBytes         int
	isReading, isClosed bool

	leases             []*lease
	waiting            []*receive
	acknowledgedLeases []uint64
	usedAt             time.Duration

	partitionState
	failover failoverState
	// isLeaseDelayed is set while the first waiting receive has transactions, but prepareLease refuses their lease.
	isLeaseDelayed bool
}

type delivery struct {
	cursor                   feedcursor.Cursor
	encoded                  []byte
	keyHashes                []uint64
	isLeased, isAcknowledged bool
}

type lease struct {
	id, receipt uint64
	duration    time.Duration
	deliveries  []*delivery
	through     feedcursor.Cursor // for a partition, instead of deliveries
	expiresAt   time.Duration
	isResent    bool // it has answered several copies of its receive
}

// receive is a request that waits for transactions.
type receive struct {
	*wire.ReceiveRequest
	reply    replyFunc
	deadline time.Duration
	// hasSeenEnd is set once the window has had every transaction that was acknowledged to its writer before the request.
	hasSeenEnd bool
}

func (r *receive) getLeaseDuration() time.Duration {
	return cmp.Or(time.Duration(r.LeaseMs)*time.Millisecond, wire.DefaultLease)
}

func newConsumer(table *consumerTable, stored *wire.Consumer, partition uint32) *consumer {
	c := &consumer{table: table, stored: stored, partitionState: partitionState{partition: partition}}
	c.cursor, c.failure = table.parseCursor(getStoredCursor(stored, partition))
	if _, clusterID, err := feedcursor.Parse(stored.Cursor); err == nil && clusterID == feedcursor.RestoredClusterID {
		c.failure = wire.NewFailure(wire.Code_CODE_CURSOR_EXPIRED,
			"consumer %q was restored from a backup, and this cluster lacks the changes of its source; reset it to the cursor %q, and reload its data from an export",
			stored.Name, feedcursor.Latest)
	}
	c.readCursor = c.cursor
	c.failover.inherited.restart(table.Process.Now, getMaxLease(stored))
	return c
}

func (c *consumer) handleReceive(request *wire.FeedRequest, reply replyFunc) {
	c.usedAt = c.table.Process.Now
	r := &receive{ReceiveRequest: request.Receive, reply: reply, deadline: c.usedAt + request.GetWait()}
	c.cancelReceive(r.Receipt)
	c.recordReceipt(r.Receipt)
	switch index := slices.IndexFunc(c.leases, func(l *lease) bool { return l.receipt == r.Receipt }); {
	case c.failure != nil:
		reply(&wire.Response{Failure: c.failure})
	case slices.Contains(c.cancelledReceipts, r.Receipt):
		reply(&wire.Response{Feed: &wire.FeedResponse{Page: wire.Encode(&wire.FeedPage{HasMore: true})}})
	case r.Range.GetIsEmpty():
		c.skipEmptyRange(r)
	case index >= 0:
		c.leases[index].isResent = true
		c.sendLease(c.leases[index], r)
	case len(c.waiting) >= maxWaitingCount:
		reply(newRefusal(wire.Code_CODE_OVERLOADED, "%d requests wait for consumer %q", len(c.waiting), c.stored.Name))
	default:
		c.waiting = append(c.waiting, r)
		c.dispatch()
	}
}

// answerReceives ends the waiting receives that isSelected accepts: with failure or, if that is nil, an empty page.
func (c *consumer) answerReceives(failure *wire.Failure, isSelected func(*receive) bool) {
	c.waiting = slices.DeleteFunc(c.waiting, func(r *receive) bool {
		if !isSelected(r) {
			return false
		}
		page := &wire.FeedPage{HasMore: c.mayHaveMore(r)}
		r.reply(&wire.Response{Failure: failure, Feed: &wire.FeedResponse{Page: wire.Encode(page)}})
		return true
	})
}

// mayHaveMore reports whether r could still get transactions that precede it.
func (c *consumer) mayHaveMore(r *receive) bool {
	return c.isLeaseDelayed || c.isReading && !r.hasSeenEnd || c.isPartition() && len(c.leases) == 0
}

func (c *consumer) cancelReceive(receipt uint64) {
	c.answerReceives(nil, func(r *receive) bool { return r.Receipt == receipt })
}

func (c *consumer) close(failure *wire.Failure) {
	c.isClosed = true
	c.answerReceives(failure, func(*receive) bool { return true })
}

// settle ends or renews a lease, and reports whether that was still valid.
func (c *consumer) settle(request *wire.SettleRequest) (isValid bool) {
	isRenewal := request.Settlement == wire.Settlement_SETTLEMENT_RENEW
	if !isRenewal {
		c.cancelReceive(request.Receipt)
	}
	if !isRenewal && request.Lease == 0 && c.isPartition() {
		c.cancelledReceipts = append(c.cancelledReceipts[max(len(c.cancelledReceipts)-cancelledReceiptCount, 0):], request.Receipt)
		c.offerExpiresAt = 0 // its holder may never report
	}
	index := slices.IndexFunc(c.leases, func(l *lease) bool {
		return l.id == request.Lease || request.Lease == 0 && l.receipt == request.Receipt
	})
	switch {
	case index < 0 && isRenewal && (request.Lease != 0 || !c.isKnownReceipt(request.Receipt)) && c.renewInheritedLease():
		return true
	case index < 0:
		return slices.Contains(c.acknowledgedLeases, request.Lease)
	case isRenewal:
		c.leases[index].expiresAt = c.table.Process.Now + c.leases[index].duration
	case request.Settlement == wire.Settlement_SETTLEMENT_RELEASE:
		// A release with a receipt shows that one copy of the receive was abandoned. The worker may have the answer to another.
		if request.Receipt == 0 || !c.leases[index].isResent {
			c.endLease(index, false)
		}
	default:
		c.endLease(index, true)
		c.acknowledgedLeases = append(c.acknowledgedLeases[max(len(c.acknowledgedLeases)-acknowledgedLeaseCount, 0):], request.Lease)
	}
	c.dispatch()
	return true
}

func (c *consumer) endLease(index int, isAcknowledged bool) {
	ended := c.leases[index]
	for _, d := range ended.deliveries {
		d.isLeased, d.isAcknowledged = false, isAcknowledged
	}
	c.leases = slices.Delete(c.leases, index, index+1)
	switch {
	case isAcknowledged && c.isPartition():
		c.cursor = ended.through
	case isAcknowledged:
		c.advanceCursor()
	}
}

// advanceCursor drops the acknowledged prefix of the window.
func (c *consumer) advanceCursor() {
	for len(c.window) > 0 && c.window[0].isAcknowledged {
		c.cursor, c.windowBytes = c.window[0].cursor, c.windowBytes-len(c.window[0].encoded)
		c.window[0], c.window = nil, c.window[1:]
	}
	if len(c.window) == 0 {
		c.cursor = c.readCursor
	} else if skipped := feedcursor.NewAfter(c.window[0].cursor.Time - 1); skipped.Compare(c.cursor) > 0 {
		c.cursor = skipped
	}
}

// advance runs the timers.
func (c *consumer) advance() {
	now := c.table.Process.Now
	hasExpiredLease := slices.ContainsFunc(c.leases, func(l *lease) bool { return now >= l.expiresAt })
	hasExpiredOffer := c.isPartition() && now >= c.offerExpiresAt
	if len(c.waiting) > 0 && (hasExpiredLease || hasExpiredOffer || c.isLeaseDelayed && now >= c.failover.inherited.expiresAt) {
		c.dispatch()
	}
	c.answerOverdueReceives()
	isInUse := c.isReading || slices.ContainsFunc(c.leases, func(l *lease) bool { return now < l.expiresAt+wire.MaxLease })
	if len(c.window) > 0 && now > c.usedAt+unusedTimeout && !isInUse {
		c.window, c.windowBytes, c.leases, c.readCursor = nil, 0, nil, c.cursor
	}
}

func (c *consumer) answerOverdueReceives() {
	now := c.table.Process.Now
	c.answerReceives(nil, func(r *receive) bool {
		return now >= r.deadline && (!c.mayHaveMore(r) || now >= r.deadline+stallTimeout+time.Second)
	})
}

// dispatch leases transactions to the waiting receives, and reads more for those that remain. A lease expires only
// here, so a slow worker without a competitor can still acknowledge.
func (c *consumer) dispatch() {
	for index := len(c.leases) - 1; index >= 0 && len(c.waiting) > 0; index-- {
		if c.table.Process.Now >= c.leases[index].expiresAt {
			c.table.Process.Counters.ExpiredFeedLeases++
			c.endLease(index, false)
		}
	}
	if c.isLeaseDelayed = false; c.isPartition() {
		c.dispatchPartition()
	} else {
		c.dispatchWindow()
	}
	c.answerOverdueReceives()
}

func (c *consumer) dispatchWindow() {
	for len(c.waiting) > 0 && (c.stored.IsShared || len(c.leases) == 0) {
		r := c.waiting[0]
		granted := &lease{id: c.drawLeaseID(), receipt: r.Receipt, deliveries: c.selectDeliveries(int(cmp.Or(r.Limit, wire.DefaultReceiveLimit)))}
		if len(granted.deliveries) == 0 {
			c.readMore()
			break
		}
		if c.isLeaseDelayed = !c.prepareLease(r.getLeaseDuration()); c.isLeaseDelayed {
			break
		}
		c.waiting, c.leases = slices.Delete(c.waiting, 0, 1), append(c.leases, granted)
		c.sendLease(granted, r)
	}
}

// selectDeliveries returns the first transactions that share no key with an earlier one that is neither selected nor
// acknowledged.
func (c *consumer) selectDeliveries(limit int) (selected []*delivery) {
	blockedKeys, byteCount := map[uint64]bool{}, 0
	for _, d := range c.window {
		switch {
		case d.isAcknowledged:
		case d.isLeased || slices.ContainsFunc(d.keyHashes, func(hash uint64) bool { return blockedKeys[hash] }):
			for _, hash := range d.keyHashes {
				blockedKeys[hash] = true
			}
		case len(selected) > 0 && byteCount+len(d.encoded) > c.table.PageBytes:
			return selected
		default:
			if selected, byteCount = append(selected, d), byteCount+len(d.encoded); len(selected) == limit {
				return selected
			}
		}
	}
	return selected
}

// sendLease starts or renews the lease's timeout.
func (c *consumer) sendLease(l *lease, r *receive) {
	l.duration = r.getLeaseDuration()
	l.expiresAt = c.table.Process.Now + l.duration
	if c.isPartition() {
		r.reply(c.newRangeResponse(l))
		return
	}
	encodings := append(make([][]byte, len(l.deliveries), len(l.deliveries)+1), wire.Encode(&wire.FeedPage{Lease: l.id}))
	for i, d := range l.deliveries {
		d.isLeased, encodings[i] = true, d.encoded
	}
	c.table.Process.Counters.FeedTransactions += uint64(len(l.deliveries))
	r.reply(&wire.Response{Feed: &wire.FeedResponse{Page: bytes.Join(encodings, nil)}})
}

// readMore extends the window, unless it is full.
func (c *consumer) readMore() {
	if c.isReading || len(c.window) >= maxWindowLength || len(c.window) > 0 && c.table.sumWindowBytes() >= c.table.CacheBytes {
		return
	}
	c.isReading = true
	var added []*delivery
	earlier, now := slices.Clone(c.waiting), c.table.Process.Now
	c.table.fetchers.getFetcher(nil, false).startRead(c.table.formatCursor(c.readCursor), &read{
		selection: newConsumerSelection(c.stored), limit: maxWindowLength,
		isPolling:   !slices.ContainsFunc(c.waiting, func(r *receive) bool { return r.deadline <= now && !r.hasSeenEnd }),
		isAbandoned: func() bool { return c.isClosed },
		visit: func(selected transaction) {
			d := &delivery{cursor: selected.cursor, encoded: selected.encoded}
			for _, key := range selected.keys {
				d.keyHashes = append(d.keyHashes, keyspace.HashKey(key))
			}
			added = append(added, d)
		},
		done: func(finished *read, failure *wire.Failure) {
			c.table.continuations = append(c.table.continuations, func() {
				for _, r := range earlier {
					r.hasSeenEnd = r.hasSeenEnd || failure == nil && !finished.hasMore
				}
				c.finishRead(added, finished.position, failure)
			})
		},
	})
}

func (c *consumer) finishRead(added []*delivery, position feedcursor.Cursor, failure *wire.Failure) {
	if c.isReading = false; failure != nil {
		c.answerReceives(failure, func(*receive) bool { return true })
		return
	}
	for _, d := range added {
		c.windowBytes += len(d.encoded)
	}
	c.window, c.readCursor = append(c.window, added...), position
	c.advanceCursor()
	c.dispatch()
}
