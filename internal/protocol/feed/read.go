package feed

import (
	"bytes"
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

// maxFillTime is how long a polling read that is behind the end of the feed adds to its first transactions, unless its wait is shorter.
const maxFillTime = 250 * time.Millisecond

// No change follows endOfTime, so a fetch from there only gets the shards' times.
const endOfTime committime.Time = math.MaxInt64

// read selects the transactions after a cursor, until a limit or the end of the feed. The end is the highest time that a
// leader knows during the read, so it follows every commit that was acknowledged before.
type read struct {
	selection // without prefixes, the read only finds its first cursor
	// through, unless it is zero, ends the read instead of the end of the feed.
	through feedcursor.Cursor
	// requiredSinceUs, unless it is 0, is a wall time since which all changes must be retained.
	requiredSinceUs int64
	// acceptsOmissions lets a read of one key pass excluded commits.
	acceptsOmissions bool
	limit            int // 0: none
	// wait is how long to stay at the end for a first transaction.
	wait time.Duration
	// isPolling makes the read return once it has transactions (but see maxFillTime), and share the periodic fetches at the end.
	isPolling   bool
	isAbandoned func() bool
	// visit, unless it is nil, takes each selected transaction instead of encodings.
	visit func(transaction)
	done  func(*read, *wire.Failure)

	position         feedcursor.Cursor
	encodings        [][]byte // of the selected transactions
	transactionCount int
	byteCount        int
	hasMore          bool

	fetcher               *fetcher
	keyword               string // feedcursor.Earliest or Latest, until position stands for it
	startedAt             time.Duration
	earlierFetchCount     uint64
	endTime, resolvedTime committime.Time // 0: unknown
	hasAdvanced           bool
	isBehind              bool // changes after position are resolved, and the last fetch has succeeded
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
	if failure := r.checkOmissions(); failure != nil {
		r.done(r, failure)
		return
	}
	isFull := r.keyword == "" && len(r.prefixes) > 0 && r.selectCached()
	isAtEnd := !isFull && r.keyword == "" && r.endTime != 0 && r.resolvedTime >= r.endTime
	if r.isBounded() {
		isAtEnd = r.keyword == "" && r.position.Compare(r.through) >= 0
	}
	elapsed := f.Process.Now - r.startedAt
	isStalled := elapsed >= max(r.wait, stallTimeout) || r.isAbandoned != nil && r.isAbandoned()
	isFilling := r.isBehind && r.transactionCount != r.limit && elapsed < min(r.wait, maxFillTime)
	r.hasMore = !isAtEnd
	switch {
	case isFull, r.transactionCount > 0 && (isAtEnd || r.isPolling && !isFilling), isAtEnd && (elapsed >= r.wait || r.isBounded()), isStalled && (isAtEnd || r.hasAdvanced):
		if r.hasMore && r.transactionCount > 0 {
			f.readAhead(r.position.GetCompleteTime(), r.through.Time)
		}
		r.done(r, nil)
	case isStalled:
		r.done(r, wire.NewFailure(wire.Code_CODE_UNAVAILABLE, "the change feed is stalled: %s", cmp.Or(r.stallCause.GetMessage(), "the leaders answer slowly")))
	case len(r.prefixes) == 0:
		f.requestFetch(endOfTime, 0, false, r.handleFetch)
	default:
		f.requestFetch(r.position.GetCompleteTime(), r.through.Time, r.isPolling && r.keyword == "", r.handleFetch)
	}
}

func (r *read) isBounded() bool { return r.through != feedcursor.Cursor{} }

// encodePage returns an encoded wire.FeedPage with the selected transactions and the other fields of trailer.
func (r *read) encodePage(trailer *wire.FeedPage) []byte {
	return bytes.Join(append(r.encodings, wire.Encode(trailer)), nil)
}

// selectCached moves position through the cached chunks, and reports whether a limit has stopped it.
func (r *read) selectCached() (isFull bool) {
	for !r.isBounded() || r.position.Compare(r.through) < 0 {
		c := r.fetcher.findChunk(r.position.GetCompleteTime())
		if c == nil {
			return false
		}
		first := sort.Search(len(c.transactions), func(i int) bool { return c.transactions[i].cursor.Compare(r.position) > 0 })
		end := feedcursor.NewAfter(c.through)
		if r.isBounded() && r.through.Compare(end) < 0 {
			end = r.through
		}
		for i := first; i < len(c.transactions) && c.transactions[i].cursor.Compare(end) <= 0; i++ {
			next := &c.transactions[i]
			if selected := r.selectChanges(next); len(selected.keys) > 0 && !r.addTransaction(selected) {
				return true
			}
			r.position = next.cursor
		}
		r.position, r.resolvedTime, r.hasAdvanced, r.isBehind = end, max(r.resolvedTime, c.through), true, c.isTruncated
	}
	return false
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
		r.encodings = append(r.encodings, selected.encoded)
	}
	return true
}

func (r *read) handleFetch(finished *fetch) {
	after, isCurrent := r.position.GetCompleteTime(), finished.number > r.earlierFetchCount
	switch r.stallCause, r.isBehind = finished.failure, false; {
	case finished.failure != nil:
	case finished.unretainedTime > after && r.keyword == feedcursor.Earliest:
		if failure := r.checkRetainedSince(finished.unretainedTime); failure != nil {
			r.done(r, failure)
			return
		}
		r.position = feedcursor.NewAfter(finished.unretainedTime)
	case finished.unretainedTime > after && r.transactionCount > 0:
		r.done(r, nil) // the next read reports the loss
		return
	case finished.unretainedTime > after:
		r.done(r, newExpiryFailure(r.fetcher.Process.Layout.MeasureCommitInterval(after, finished.unretainedTime)))
		return
	case isCurrent && r.keyword == "" && (r.position.Time > finished.highestTime && !r.hasAdvanced || r.through.Time > finished.highestTime) && r.endTime == 0:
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

// checkRetainedSince fails if a change through unretainedTime may have a wall time from requiredSinceUs on. Cluster time stands
// still in an outage of the cluster, so the estimate of that wall time is too late rather than too early.
func (r *read) checkRetainedSince(unretainedTime committime.Time) *wire.Failure {
	process := r.fetcher.Process
	retainedSinceUs := process.GetWallTime() - int64(process.GetClusterTime()) + int64(process.Layout.ToClusterTime(unretainedTime))
	if r.requiredSinceUs == 0 || r.requiredSinceUs > retainedSinceUs {
		return nil
	}
	return newRetainedSinceFailure(retainedSinceUs)
}

func newRetainedSinceFailure(retainedSinceUs int64) *wire.Failure {
	return wire.NewFailure(wire.Code_CODE_CURSOR_EXPIRED, "changes before %s may not be retained; name a later time, or also the cursor %q to get those that are",
		time.UnixMicro(retainedSinceUs).Add(time.Second).UTC().Format(time.RFC3339), feedcursor.Earliest)
}

func newExpiryFailure(lost time.Duration) *wire.Failure {
	return wire.NewFailure(wire.Code_CODE_CURSOR_EXPIRED,
		"the changes of up to %v after the cursor are no longer retained; take the cursor %q, reload the objects from an export, and continue from that cursor",
		lost.Round(time.Millisecond)+time.Millisecond, feedcursor.Latest)
}
