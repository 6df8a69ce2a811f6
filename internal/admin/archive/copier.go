package archive

import (
	"cmp"
	"context"
	"sync"
	"time"

	"github.com/dalmoor-freight/qgraph/internal/base/wire"
)

const (
	uploadTimeout = 2 * time.Minute
	// maxFileInterval is how long transactions wait for a time marker, before they go to a file without times.
	maxFileInterval = 3 * time.Second
)

// copier copies the change feed to the archive. Each time marker ends a file at its cursor, so the files' names list the
// markers. Files are written in order, so a crash leaves no gap. After a failure, its methods may be called again.
type copier struct {
	archive    *Archive
	reader     rangeReader
	fileBytes  int
	recordFile func(file) // is called after each upload
	// The files end at position. pending has the transactions after that, through readPosition.
	position, readPosition string
	pending                []sizedTransaction
	pendingBytes           int
	pendingMarkers         []cut
	markedPosition         string // the cursor of the last marker with a file
	writtenAt              time.Time
	end                    string // unless it is empty, no file extends beyond it
}

func (w *Writer) newCopier(position string) *copier {
	return &copier{
		archive: w.Archive, reader: rangeReader{feed: w.feed, rangeBytes: cmp.Or(w.RangeBytes, defaultRangeBytes), serverCount: w.serverCount},
		fileBytes: cmp.Or(w.RangeBytes, defaultRangeBytes) * (changeFileBytes / defaultRangeBytes),
		position:  position, readPosition: position, writtenAt: time.Now(), recordFile: w.recordMarkerFile,
	}
}

// copyRound reads the next part of the feed, and writes the files that are complete. While it is behind, it leaves those to
// the next call, which reads meanwhile.
func (c *copier) copyRound(ctx context.Context) (hasMore bool, _ error) {
	var read feedRange
	var readErr error
	var reading sync.WaitGroup
	readCtx, cancelRead := context.WithCancel(ctx)
	defer cancelRead()
	reading.Go(func() { read, hasMore, readErr = c.reader.readRound(readCtx, c.readPosition) })
	err := c.writeDueFiles(ctx)
	if err != nil {
		cancelRead()
	}
	if reading.Wait(); err != nil || readErr != nil {
		return false, cmp.Or(err, readErr)
	}
	c.pending, c.pendingBytes = append(c.pending, read.transactions...), c.pendingBytes+read.byteCount
	if c.pendingMarkers, c.readPosition = append(c.pendingMarkers, read.markers...), read.end; hasMore {
		return true, nil
	}
	return false, c.writeMarkedFiles(ctx)
}

func (c *copier) writeDueFiles(ctx context.Context) error {
	if err := c.writeMarkedFiles(ctx); err != nil {
		return err
	}
	if c.pendingBytes >= c.fileBytes || len(c.pending) > 0 && time.Since(c.writtenAt) > maxFileInterval {
		return c.writePending(ctx)
	}
	return nil
}

func (c *copier) writeMarkedFiles(ctx context.Context) error {
	for len(c.pendingMarkers) > 0 && (c.end == "" || c.pendingMarkers[0].cursor <= c.end) {
		if err := c.writeThrough(ctx, c.pendingMarkers[0]); err != nil {
			return err
		}
		c.markedPosition, c.pendingMarkers = c.pendingMarkers[0].cursor, c.pendingMarkers[1:]
	}
	return nil
}

// hasMarkerAfterEnd reports whether every marker through c.end has been read.
func (c *copier) hasMarkerAfterEnd() bool {
	return len(c.pendingMarkers) > 0 && c.pendingMarkers[len(c.pendingMarkers)-1].cursor > c.end
}

// writePending archives all that has been read. Its last file has no times.
func (c *copier) writePending(ctx context.Context) error {
	end := min(c.readPosition, cmp.Or(c.end, c.readPosition))
	if err := c.writeMarkedFiles(ctx); err != nil || c.position >= end {
		return err
	}
	return c.writeThrough(ctx, cut{cursor: end})
}

// writeThrough writes an empty file if the archive has passed end already, because a marker commits after its cursor.
func (c *copier) writeThrough(ctx context.Context, end cut) error {
	var transactions []*wire.FeedTransaction
	byteCount := 0
	for _, next := range c.pending {
		if next.Cursor > end.cursor {
			break
		}
		if byteCount >= maxFileGrowth*c.fileBytes {
			if err := c.writeFile(ctx, cut{cursor: transactions[len(transactions)-1].Cursor}, transactions, byteCount); err != nil {
				return err
			}
			transactions, byteCount = nil, 0
		}
		transactions, byteCount = append(transactions, next.FeedTransaction), byteCount+next.sizeBytes
	}
	return c.writeFile(ctx, end, transactions, byteCount)
}

// writeFile takes the first of c.pending.
func (c *copier) writeFile(ctx context.Context, end cut, transactions []*wire.FeedTransaction, byteCount int) error {
	ctx, cancel := context.WithTimeout(ctx, uploadTimeout)
	defer cancel()
	written := file{directory: changesDirectory, cut: end, after: min(c.position, end.cursor)}
	if err := c.archive.putChanges(ctx, written, transactions); err != nil {
		return err
	}
	c.recordFile(written)
	clear(c.pending[:len(transactions)])
	c.pending, c.pendingBytes = c.pending[len(transactions):], c.pendingBytes-byteCount
	c.position, c.writtenAt = max(c.position, end.cursor), time.Now()
	return nil
}
