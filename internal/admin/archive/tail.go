package archive

import (
	"context"
	"errors"
	"sort"
	"time"

	"github.com/dalmoor-freight/qgraph/internal/base/wire"
	"github.com/dalmoor-freight/qgraph/internal/client/txn"
)

const (
	cutInterval = time.Second
	// idleCutInterval is the time between two files without transactions.
	idleCutInterval = 3 * time.Second
	// maxQueuedCutCount covers a day in which the archive is unreachable.
	maxQueuedCutCount = 100_000
	uploadTimeout     = 2 * time.Minute
	// fullCheckInterval is the time between two checks that the archive still has its full backup.
	fullCheckInterval = 10 * time.Second
	fullCheckTimeout  = stopTimeout / 2
)

// tail copies the change feed to the archive, in one file per cut.
type tail struct {
	*Writer
	cuts chan queuedCut
	// The archive ends at position. pending has the transactions after that, through readPosition.
	position, readPosition string
	pending                []*wire.FeedTransaction
	pendingBytes           int
	lastCutAt              time.Time // of the last file
	gapEnd                 string    // the cursor to which the tail has last skipped
	lastFullCursor         string    // when the Writer started
	listedFullCursor       string    // the last one that canRestore has found
	fullCheckedAt          time.Time // by detectLostFullBackup
}

type queuedCut struct {
	cut
	isLast bool
}

// takeCuts goes on while the archive is unreachable, so that those times can be restored later. It takes a last cut
// after stop is closed.
func (t *tail) takeCuts(ctx context.Context, stop <-chan struct{}) {
	defer close(t.cuts)
	ticker := time.NewTicker(cutInterval)
	defer ticker.Stop()
	previousCutAt := time.Now()
	for isLast := false; !isLast; {
		select {
		case <-ticker.C:
		case <-stop:
			isLast = true
		}
		next := queuedCut{isLast: isLast}
		hasCut := t.repeatUntilSuccess(ctx, "reach the end of the change feed", maxRetryDelay, func() (err error) {
			next.cut, err = t.takeCut(ctx)
			return err
		})
		if hasCut && len(t.cuts) < cap(t.cuts) {
			if next.finishedAt.Sub(previousCutAt) > maxCutInterval-idleCutInterval { // writeThrough omits idle cuts
				t.interruptionCount.Add(1)
			}
			previousCutAt = next.finishedAt
			t.cuts <- next
		}
	}
}

// writeChanges returns after the last cut, or once ctx has ended.
func (t *tail) writeChanges(ctx context.Context) {
	positions := make(chan string, 1)
	if t.canRestore(ctx) {
		positions <- t.position
	} else {
		t.ensureConsumer(ctx)
	}
	published := make(chan struct{})
	go func() {
		defer close(published)
		t.publishPositions(ctx, positions)
	}()
	for next := range t.cuts {
		if !t.repeatUntilSuccess(ctx, "archive changes", maxRetryDelay, func() error { return t.writeThrough(ctx, next) }) {
			break
		}
		if next.isLast || time.Since(t.fullCheckedAt) >= fullCheckInterval {
			t.detectLostFullBackup(ctx)
		}
		if !t.canRestore(ctx) {
			t.ensureConsumer(ctx)
			continue
		}
		select {
		case <-positions:
		default:
		}
		positions <- t.position
	}
	close(positions)
	<-published
}

// ensureConsumer creates the consumer, unless it exists and so keeps its lag. That fails while t.position has expired.
func (t *tail) ensureConsumer(ctx context.Context) {
	_, _ = t.feed.PutConsumer(ctx, &wire.PutConsumerRequest{Consumer: &wire.Consumer{Name: t.ConsumerName, Cursor: t.position}})
}

// detectLostFullBackup starts a gap if the archive has neither the last known full backup nor a later one.
func (t *tail) detectLostFullBackup(ctx context.Context) {
	cursor := max(t.lastFullCursor, t.listedFullCursor)
	if written := t.writtenFullCursor.Load(); written != nil {
		cursor = max(cursor, *written)
	}
	if cursor == "" {
		return
	}
	ctx, cancel := context.WithTimeout(ctx, fullCheckTimeout)
	defer cancel()
	fulls, err := t.Archive.listFiles(ctx, fullDirectory, cursor)
	if t.fullCheckedAt = time.Now(); err != nil || len(fulls) > 0 {
		return
	}
	t.Report("the archive has lost its last full backup, so it needs a new one")
	t.gapEnd, t.lastFullCursor, t.listedFullCursor = t.position, "", ""
	t.writtenFullCursor.Store(nil)
	t.requestFullBackup()
}

func (t *tail) requestFullBackup() {
	select {
	case t.fullRequests <- struct{}{}:
	default:
	}
}

// canRestore reports whether the archive has a full backup with no gap after it. Until then, its changes restore nothing.
func (t *tail) canRestore(ctx context.Context) bool {
	if cursor := max(t.lastFullCursor, t.listedFullCursor); cursor != "" && cursor >= t.gapEnd {
		return true
	}
	ctx, cancel := context.WithTimeout(ctx, uploadTimeout)
	defer cancel()
	fulls, err := t.Archive.listFiles(ctx, fullDirectory, t.gapEnd)
	if err != nil || len(fulls) == 0 { // a failure only makes the lag look longer
		return false
	}
	t.listedFullCursor = fulls[len(fulls)-1].cursor
	return true
}

// publishPositions moves the consumer's cursor. A failure only makes the lag look longer, until the next position.
func (t *tail) publishPositions(ctx context.Context, positions <-chan string) {
	for position := range positions {
		_, _ = t.feed.PutConsumer(ctx, &wire.PutConsumerRequest{Replaces: true, Consumer: &wire.Consumer{Name: t.ConsumerName, Cursor: position}})
	}
}

// writeThrough archives the transactions through next. After a failure, it may be called again.
func (t *tail) writeThrough(ctx context.Context, next queuedCut) error {
	for t.readPosition < next.cursor {
		if t.pendingBytes >= changeFileBytes {
			if err := t.writeFile(ctx, cut{cursor: t.readPosition}); err != nil {
				return err
			}
		}
		page, err := t.feed.ReadPage(ctx, &wire.ReadFeedRequest{After: t.readPosition, IsComplete: true})
		if errors.Is(err, txn.ErrCursorExpired) && t.readPosition < t.lastFullCursor {
			t.Report("the cluster has dropped changes that were not archived, so the times from then to the last full backup cannot be restored")
			t.skipTo(t.lastFullCursor)
			continue
		} else if errors.Is(err, txn.ErrCursorExpired) {
			return t.skipToPresent(ctx)
		} else if err != nil {
			return err
		}
		for _, transaction := range page.Transactions {
			t.pendingBytes += transaction.SizeVT()
		}
		t.pending, t.readPosition = append(t.pending, page.Transactions...), page.Cursor
	}
	isIdle := len(t.pending) == 0 || t.pending[0].Cursor > next.cursor
	if next.cursor < t.position || isIdle && !next.isLast && next.startedAt.Sub(t.lastCutAt) < idleCutInterval {
		return nil
	}
	return t.writeFile(ctx, next.cut)
}

func (t *tail) writeFile(ctx context.Context, end cut) error {
	ctx, cancel := context.WithTimeout(ctx, uploadTimeout)
	defer cancel()
	count := sort.Search(len(t.pending), func(i int) bool { return t.pending[i].Cursor > end.cursor })
	if err := t.Archive.putChanges(ctx, file{directory: changesDirectory, cut: end, after: t.position}, t.pending[:count]); err != nil {
		return err
	}
	for _, transaction := range t.pending[:count] {
		t.pendingBytes -= transaction.SizeVT()
	}
	clear(t.pending[:count])
	t.pending, t.position, t.lastCutAt = t.pending[count:], end.cursor, end.startedAt
	return nil
}

func (t *tail) skipTo(cursor string) {
	t.position, t.readPosition, t.gapEnd, t.pending, t.pendingBytes = cursor, cursor, cursor, nil, 0
}

// skipToPresent leaves a gap in the archive, which a new full backup ends.
func (t *tail) skipToPresent(ctx context.Context) error {
	present, err := t.takeCut(ctx)
	if err != nil {
		return err
	}
	t.Report("the cluster has dropped changes that were not archived, so the times since then cannot be restored; starting a full backup")
	t.skipTo(present.cursor)
	t.requestFullBackup()
	return nil
}
