package archive

import (
	"context"
	"errors"
	"time"

	"github.com/dalmoor-freight/qgraph/internal/client/txn"
)

// pollInterval is the time between the starts of two rounds at the end of the feed.
const pollInterval = 250 * time.Millisecond

// runTail follows the feed until stop is closed, and then archives every commit until that moment. It gives up when ctx ends.
// If the session reaches another cluster, it archives what it has read, and returns an errOtherCluster.
func (w *Writer) runTail(ctx context.Context, stop <-chan struct{}) (clusterErr error) {
	tail := w.newCopier(w.coverage.get().position)
	advanceUntil := func(isDone func() bool) bool {
		for hasMore, startedAt := true, time.Now(); !isDone(); {
			if !hasMore && w.Session.Sleep(ctx, pollInterval-time.Since(startedAt), nil) != nil {
				return false
			}
			startedAt = time.Now()
			if !w.repeatUntilSuccess(ctx, "archive changes", maxRetryDelay, func() (err error) {
				if hasMore, err = w.advanceTail(ctx, tail); errors.Is(err, errOtherCluster) {
					clusterErr, err = err, tail.writePending(ctx)
				}
				return err
			}) || clusterErr != nil {
				return false
			}
		}
		return true
	}
	var end cut
	takeEnd := func() (err error) {
		end, err = w.takeCut(ctx)
		return err
	}
	if !advanceUntil(func() bool { return isClosed(stop) }) || !w.repeatUntilSuccess(ctx, "reach the end of the change feed", maxRetryDelay, takeEnd) {
		return clusterErr
	}
	// The consumer's commit causes a marker after end, which lets --as-of select every time until the stop.
	sendSignal(w.publishRequests)
	advanceUntil(func() bool {
		isMarkerDue := w.coverage.get().canRestore() && time.Since(end.finishedAt) < maxFileInterval
		return tail.markedPosition > end.cursor || tail.readPosition >= end.cursor && !isMarkerDue
	})
	if tail.position < end.cursor && w.repeatUntilSuccess(ctx, "archive changes", maxRetryDelay, func() error { return tail.writePending(ctx) }) {
		w.coverage.update(func(c *coverage) { c.position = tail.position })
	}
	return clusterErr
}

// advanceTail copies one round.
func (w *Writer) advanceTail(ctx context.Context, tail *copier) (hasMore bool, err error) {
	previousPosition := w.coverage.get().position
	hasMore, err = tail.copyRound(ctx)
	if errors.Is(err, txn.ErrCursorExpired) {
		hasMore, err = true, w.skipExpiredChanges(ctx, tail)
	}
	w.coverage.update(func(c *coverage) { c.position, c.markedPosition = tail.position, tail.markedPosition })
	if tail.position != previousPosition {
		sendSignal(w.publishRequests)
	}
	return hasMore, err
}

// skipExpiredChanges leaves a gap in the archive, which ends at the last full backup or at a new one.
func (w *Writer) skipExpiredChanges(ctx context.Context, tail *copier) error {
	present, err := w.takeCut(ctx) // a cursor of another cluster looks expired too
	if err == nil {
		err = tail.writePending(ctx)
	}
	if err != nil {
		return err
	}
	end := w.coverage.get().lastFull
	if tail.position < end {
		w.Report("the cluster has dropped changes that were not archived, so the times from then to the last full backup cannot be restored")
	} else {
		end = present.cursor
		w.Report("the cluster has dropped changes that were not archived, so the times since then cannot be restored; starting a full backup")
		defer sendSignal(w.fullRequests)
	}
	w.lostGapStarts.Store(tail.position, true)
	w.coverage.update(func(c *coverage) { c.skippedThrough = end })
	*tail = *w.newCopier(end)
	return nil
}

func isClosed(channel <-chan struct{}) bool {
	select {
	case <-channel:
		return true
	default:
		return false
	}
}

// sendSignal does nothing if channel has a signal already.
func sendSignal(channel chan<- struct{}) {
	select {
	case channel <- struct{}{}:
	default:
	}
}
