package archive

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"sync"

	"github.com/dalmoor-freight/qgraph/internal/base/committime"
	"github.com/dalmoor-freight/qgraph/internal/base/feedcursor"
	"github.com/dalmoor-freight/qgraph/internal/base/wire"
	"github.com/dalmoor-freight/qgraph/internal/client/changefeed"
)

const (
	// A round waits for the slowest server, which takes longer in a larger cluster. So it reads rangesPerServer ranges
	// at once for each server, within these limits.
	rangesPerServer = 2
	minRangeCount   = 16
	maxRangeCount   = 64
	// defaultRangeBytes is the expected size of a range. Its read stops at maxRangeGrowth times as much.
	defaultRangeBytes = 2 << 20
	maxRangeGrowth    = 4
)

var errRangeIsFull = errors.New("the range has too many bytes")

// rangeReader reads consecutive ranges of commit times in parallel. Each is merged by another server, and together they are
// the feed in its order.
type rangeReader struct {
	feed                    changefeed.Client
	rangeBytes, serverCount int
	// rangeDuration is the commit time that the last rangeBytes took, or 0 if the last round had fewer.
	rangeDuration committime.Time
}

// sizedTransaction has the size of its encoding.
type sizedTransaction struct {
	*wire.FeedTransaction
	sizeBytes int
}

func addSizes(transactions []*wire.FeedTransaction) []sizedTransaction {
	sized := make([]sizedTransaction, len(transactions))
	for index, transaction := range transactions {
		sized[index] = sizedTransaction{transaction, transaction.SizeVT()}
	}
	return sized
}

// feedRange has the transactions after a cursor, through the cursor end.
type feedRange struct {
	end          string
	transactions []sizedTransaction
	markers      []cut
	byteCount    int
	latest       string // of readRound: the end of the feed at an instant during the call
}

// FeedReader reads a cluster's complete feed as a continuous backup does. It is not safe for concurrent use.
type FeedReader struct{ ranges rangeReader }

// NewFeedReader returns a FeedReader of a cluster with serverCount servers.
func NewFeedReader(feed changefeed.Client, serverCount int) *FeedReader {
	return &FeedReader{rangeReader{feed: feed, rangeBytes: defaultRangeBytes, serverCount: serverCount}}
}

// ReadNext returns the transactions after position through end. Every commit that was acknowledged before the call precedes latest.
func (r *FeedReader) ReadNext(ctx context.Context, position string) (transactions []*wire.FeedTransaction, end, latest string, _ error) {
	read, _, err := r.ranges.readRound(ctx, position)
	for _, sized := range read.transactions {
		transactions = append(transactions, sized.FeedTransaction)
	}
	return transactions, read.end, read.latest, err
}

// readRound returns the next part of the feed after position. hasMore is set unless that has every commit that was
// acknowledged before the call.
func (r *rangeReader) readRound(ctx context.Context, position string) (_ feedRange, hasMore bool, _ error) {
	latest, err := r.feed.ReadPage(ctx, &wire.ReadFeedRequest{After: feedcursor.Latest})
	if err == nil {
		err = checkSameCluster(getClusterID(position), getClusterID(latest.Cursor))
	}
	if err == nil && latest.Cursor < position {
		err = fmt.Errorf("the archive ends at the cursor %s, which is ahead of the cluster's latest, %s", position, latest.Cursor)
	}
	if err != nil || latest.Cursor == position {
		return feedRange{end: position, latest: position}, false, err
	}
	bounds := r.splitRange(position, latest.Cursor)
	ranges, errs := make([]feedRange, len(bounds)-1), make([]error, len(bounds)-1)
	var reads sync.WaitGroup
	for index := range ranges {
		reads.Go(func() { ranges[index], errs[index] = r.readRange(ctx, bounds[index], bounds[index+1]) })
	}
	reads.Wait()
	joined := feedRange{end: position, latest: latest.Cursor}
	for index := 0; index < len(ranges) && joined.end == bounds[index]; index++ {
		next := ranges[index]
		joined = feedRange{next.end, append(joined.transactions, next.transactions...), append(joined.markers, next.markers...), joined.byteCount + next.byteCount, joined.latest}
	}
	if joined.end == position { // otherwise the next round meets the error again
		return joined, true, errs[0]
	}
	r.rangeDuration = r.measureRangeDuration(joined)
	return joined, joined.end < latest.Cursor, nil
}

// splitRange returns the ascending bounds of up to maxRangeCount ranges. The first is after, and the last at most through.
func (r *rangeReader) splitRange(after, through string) []string {
	start, end := getCommitTime(after), getCommitTime(through)
	bounds, rangeCount := []string{after}, min(max(rangesPerServer*r.serverCount, minRangeCount), maxRangeCount)
	if r.rangeDuration == 0 {
		return append(bounds, through)
	}
	for next := start + r.rangeDuration; next+r.rangeDuration/2 < end; next += r.rangeDuration {
		if bounds = append(bounds, feedcursor.NewAfter(committime.RoundUp(next)).Format(getClusterID(after))); len(bounds) > rangeCount {
			return bounds
		}
	}
	return append(bounds, through)
}

func getCommitTime(cursor string) committime.Time {
	parsed, _, _ := feedcursor.Parse(cursor) // parseFile or a server has checked it
	return parsed.Time
}

// readRange returns a prefix of the range, also with an error.
func (r *rangeReader) readRange(ctx context.Context, after, through string) (feedRange, error) {
	read := feedRange{end: after}
	err := r.feed.ReadRange(ctx, &wire.ReadFeedRequest{After: after, Through: through, IsComplete: true}, func(page *wire.FeedPage) error {
		for _, sized := range addSizes(page.Transactions) {
			read.transactions, read.byteCount = append(read.transactions, sized), read.byteCount+sized.sizeBytes
		}
		if read.end, read.markers = page.Cursor, append(read.markers, listMarkers(page.Transactions)...); read.byteCount >= maxRangeGrowth*r.rangeBytes {
			return errRangeIsFull
		}
		return nil
	})
	return read, err
}

func (r *rangeReader) measureRangeDuration(read feedRange) committime.Time {
	byteCount := 0
	for _, transaction := range slices.Backward(read.transactions) {
		if byteCount += transaction.sizeBytes; byteCount >= r.rangeBytes {
			return max(getCommitTime(read.end)-getCommitTime(transaction.Cursor), committime.FromMicroseconds(1000))
		}
	}
	return 0
}
