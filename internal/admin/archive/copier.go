package archive

import (
	"cmp"
	"context"
	"sort"
	"time"

	"github.com/dalmoor-freight/qgraph/internal/base/wire"
	"github.com/dalmoor-freight/qgraph/internal/client/changefeed"
)

const (
	uploadTimeout = 2 * time.Minute
	// maxFileInterval is how long transactions wait for a time marker, before they go to a file without times.
	maxFileInterval = 3 * time.Second
)

// copier copies the change feed to the archive. Each time marker ends a file at its cursor, so the files' names list the
// markers. After a failure, its methods may be called again.
type copier struct {
	archive *Archive
	feed    changefeed.Client
	// The files end at position. pending has the transactions after that, through readPosition.
	position, readPosition string
	pending                []*wire.FeedTransaction
	pendingBytes           int
	pendingMarkers         []cut
	markedPosition         string // the cursor of the last marker with a file
	writtenAt              time.Time
	end                    string // unless it is empty, no file extends beyond it
}

func (w *Writer) newCopier(position string) *copier {
	return &copier{archive: w.Archive, feed: w.feed, position: position, readPosition: position, writtenAt: time.Now()}
}

// copyPage reads one page of the feed, and writes the files that are complete.
func (c *copier) copyPage(ctx context.Context) (hasMore bool, _ error) {
	if err := c.writeMarkedFiles(ctx); err != nil {
		return false, err
	}
	if c.pendingBytes >= changeFileBytes || len(c.pending) > 0 && time.Since(c.writtenAt) > maxFileInterval {
		if err := c.writePending(ctx); err != nil {
			return false, err
		}
	}
	page, err := c.feed.ReadPage(ctx, &wire.ReadFeedRequest{After: c.readPosition, IsComplete: true})
	if err != nil {
		return false, err
	}
	for _, transaction := range page.Transactions {
		c.pendingBytes += transaction.SizeVT()
	}
	c.pending, c.readPosition = append(c.pending, page.Transactions...), page.Cursor
	c.pendingMarkers = listMarkers(page.Transactions)
	return page.HasMore, c.writeMarkedFiles(ctx)
}

func (c *copier) writeMarkedFiles(ctx context.Context) error {
	for len(c.pendingMarkers) > 0 && (c.end == "" || c.pendingMarkers[0].cursor <= c.end) {
		if err := c.writeFile(ctx, c.pendingMarkers[0]); err != nil {
			return err
		}
		c.markedPosition, c.pendingMarkers = c.pendingMarkers[0].cursor, c.pendingMarkers[1:]
	}
	return nil
}

// writePending archives all that has been read, in a file without times.
func (c *copier) writePending(ctx context.Context) error {
	end := min(c.readPosition, cmp.Or(c.end, c.readPosition))
	if err := c.writeMarkedFiles(ctx); err != nil || c.position >= end {
		return err
	}
	return c.writeFile(ctx, cut{cursor: end})
}

// writeFile writes an empty file if the archive has passed end already, because a marker commits after its cursor.
func (c *copier) writeFile(ctx context.Context, end cut) error {
	ctx, cancel := context.WithTimeout(ctx, uploadTimeout)
	defer cancel()
	count := sort.Search(len(c.pending), func(i int) bool { return c.pending[i].Cursor > end.cursor })
	if err := c.archive.putChanges(ctx, file{directory: changesDirectory, cut: end, after: min(c.position, end.cursor)}, c.pending[:count]); err != nil {
		return err
	}
	for _, transaction := range c.pending[:count] {
		c.pendingBytes -= transaction.SizeVT()
	}
	clear(c.pending[:count])
	c.pending, c.position, c.writtenAt = c.pending[count:], max(c.position, end.cursor), time.Now()
	return nil
}
