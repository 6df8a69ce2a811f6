package feed

import (
	"cmp"
	"math"
	"sort"
	"time"

	"github.com/dalmoor-freight/qgraph/internal/base/committime"
	"github.com/dalmoor-freight/qgraph/internal/base/feedcursor"
	"github.com/dalmoor-freight/qgraph/internal/base/wire"
)

// stallTimeout is how long a read tries to reach the end of the feed, unless it may wait longer.
const stallTimeout = 3 * time.Second

// No change follows endOfTime, so a fetch from there only gets the shards' times.
const endOfTime committime.Time = math.MaxInt64

// read selects the transactions after a cursor, until a limit or the end of the feed. The end is the highest time that a
// leader knows during the read, so it follows every commit that was acknowledged before.
type read struct {
	prefixes []string // none: the read only finds its first cursor
	limit    int      // 0: none
	// wait is how long to stay at the end for a first transaction.
	wait time.Duration
	// isPolling makes the read return with its first transactions, and share the periodic fetches at the end.
	isPolling   bool
	isAbandoned func() bool
	// visit, unless it is nil, takes each selected transaction instead of page.
	visit func(transaction)
	done  func(*read, *wire.Failure)

	position         feedcursor.Cursor
	page             []byte // an encoded wire.FeedPage
	transactionCount int
	byteCount        int
	hasMore          bool

	fetcher               *fetcher
	keyword               string // feedcursor.Earliest or Latest, until position stands for it
	startedAt             time.Duration
	earlierFetchCount     uint64
	endTime, resolvedTime committime.Time // 0: unknown
	hasAdvanced           bool
	stallCause            *wire.Failure
}

// startRead runs r from after, which is the text of a cursor or a keyword. It may call r.done before it returns.
func (f *fetcher) startRead(after string, r *read) {
	r.fetcher, r.startedAt, r.earlierFetchCount = f, f.Process.Now, f.startedCount
	var failure *wire.Failure
	switch after {
	case feedcursor.Earliest:
		r.keyword, r.position = after, feedcursor.NewAfter(0)
	case feedcursor.Latest:
		r.keyword, r.position = after, feedcursor.NewAfter(endOfTime)
	default:
		r.position, failure = f.parseCursor(after)
	}
	if failure != nil {
		r.done(r, failure)
		return
	}
	r.advance()
}

func (r *read) advance() {
	f := r.fetcher
	if f.Process.ChangeRetention == nil {
		f.refuseWithoutRetention(func(failure *wire.Failure) { r.done(r, failure) })
		return
	}
	isFull := r.keyword == "" && len(r.prefixes) > 0 && r.selectCached()
	isAtEnd := !isFull && r.keyword == "" && r.endTime != 0 && r.resolvedTime >= r.endTime
	elapsed := f.Process.Now - r.startedAt
	isStalled := elapsed >= max(r.wait, stallTimeout) || r.isAbandoned != nil && r.isAbandoned()
	r.hasMore = !isAtEnd
	switch {
	case isFull, r.transactionCount > 0 && (isAtEnd || r.isPolling), isAtEnd && elapsed >= r.wait, isStalled && (isAtEnd || r.hasAdvanced):
		r.done(r, nil)
	case isStalled:
		r.done(r, wire.NewFailure(wire.Code_CODE_UNAVAILABLE, "the change feed is stalled: %s", cmp.Or(r.stallCause.GetMessage(), "the leaders answer slowly")))
	case len(r.prefixes) == 0:
		f.requestFetch(endOfTime, false, r.handleFetch)
	default:
		f.requestFetch(r.position.GetCompleteTime(), r.isPolling && r.keyword == "", r.handleFetch)
	}
}

// selectCached moves position through the cached chunks, and reports whether a limit has stopped it.
func (r *read) selectCached() (isFull bool) {
	for {
		c := r.fetcher.findChunk(r.position.GetCompleteTime())
		if c == nil {
			return false
		}
		first := sort.Search(len(c.transactions), func(i int) bool { return c.transactions[i].cursor.Compare(r.position) > 0 })
		for _, next := range c.transactions[first:] {
			if selected := next.selectChanges(r.prefixes); len(selected.keys) > 0 && !r.addTransaction(selected) {
				return true
			}
			r.position = next.cursor
		}
		r.position, r.resolvedTime, r.hasAdvanced = feedcursor.NewAfter(c.through), max(r.resolvedTime, c.through), true
	}
}

// addTransaction reports whether the page had room for selected. An empty page always has.
func (r *read) addTransaction(selected transaction) bool {
	if r.transactionCount > 0 && (r.transactionCount == r.limit || r.byteCount+len(selected.encoded) > r.fetcher.PageBytes) {
		return false
	}
	r.transactionCount, r.byteCount = r.transactionCount+1, r.byteCount+len(selected.encoded)
	if r.visit != nil {
		r.visit(selected)
	} else {
		r.page = append(r.page, selected.encoded...)
	}
	return true
}

func (r *read) handleFetch(finished *fetch) {
	after, isCurrent := r.position.GetCompleteTime(), finished.number > r.earlierFetchCount
	switch r.stallCause = finished.failure; {
	case finished.failure != nil:
	case finished.unretainedTime > after && r.keyword == feedcursor.Earliest:
		r.position = feedcursor.NewAfter(finished.unretainedTime)
	case finished.unretainedTime > after && r.transactionCount > 0:
		r.done(r, nil) // the next read reports the loss
		return
	case finished.unretainedTime > after:
		r.done(r, newExpiryFailure(finished.unretainedTime-after))
		return
	case isCurrent && r.keyword == "" && r.position.Time > finished.highestTime && !r.hasAdvanced && r.endTime == 0:
		r.done(r, wire.NewFailure(wire.Code_CODE_INVALID, "the cursor is ahead of the cluster's time, so this cluster has not issued it"))
		return
	case len(r.prefixes) == 0 && r.keyword != feedcursor.Latest && r.endTime == 0:
		r.done(r, nil)
		return
	default:
		r.recordTimes(finished, isCurrent)
	}
	r.advance()
}

func (r *read) recordTimes(finished *fetch, isCurrent bool) {
	if r.resolvedTime = max(r.resolvedTime, finished.through); isCurrent && r.endTime == 0 {
		r.endTime = finished.highestTime
	}
	if r.keyword == feedcursor.Latest && r.endTime != 0 {
		r.keyword, r.position = "", feedcursor.NewAfter(r.endTime)
	} else if r.keyword == feedcursor.Earliest {
		r.keyword = ""
	}
	if r.resolvedTime < r.endTime {
		r.stallCause = wire.NewFailure(wire.Code_CODE_UNAVAILABLE, "shard %d has an undecided attempt", finished.slowestShard)
	}
}

func newExpiryFailure(lostTime committime.Time) *wire.Failure {
	lost := time.Duration(committime.ToMicroseconds(lostTime)) * time.Microsecond
	return wire.NewFailure(wire.Code_CODE_CURSOR_EXPIRED,
		"the changes of up to %v after the cursor are no longer retained; take the cursor %q, reload the objects from an export, and continue from that cursor",
		lost.Round(time.Millisecond)+time.Millisecond, feedcursor.Latest)
}
