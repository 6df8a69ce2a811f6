package archive

import (
	"context"
	"errors"
	"fmt"
	"time"

	"github.com/dalmoor-freight/qgraph/internal/client/changefeed"
	"github.com/dalmoor-freight/qgraph/internal/client/txn"
)

// A Writer lists the archive again and again, to find the files that it has lost. The interval grows with the listing, so
// that requests to S3 cost little: 3 minutes for the files of a day.
const (
	minCheckInterval     = 10 * time.Second
	checkIntervalPerFile = 2 * time.Millisecond
)

// gap is a range (after, through] of the feed that no file has.
type gap struct {
	after, through string
	// lastTime is that of the last file with times before the gap.
	lastTime time.Time
}

// findGaps returns the gaps of files between full and the cursor end.
func findGaps(full file, files []file, end string) (gaps []gap) {
	position, lastTime := full.cursor, full.finishedAt
	addGap := func(through string) {
		if through = min(through, end); position < through {
			gaps = append(gaps, gap{position, through, lastTime})
		}
	}
	// A later file may start before an earlier one, if two writers have run.
	lowestStarts := make([]string, len(files))
	for index, lowest := len(files)-1, end; index >= 0; index-- {
		lowest = min(lowest, files[index].after)
		lowestStarts[index] = lowest
	}
	for index, f := range files {
		if f.after < f.cursor && position < f.cursor {
			addGap(lowestStarts[index])
			position = f.cursor
		}
		if f.cursor == position && f.hasTimes() {
			lastTime = f.finishedAt
		}
	}
	addGap(end)
	return gaps
}

// repeatCheck calls check, which returns the number of listed files, until ctx ends.
func (w *Writer) repeatCheck(ctx context.Context, check func(context.Context) (int, error)) {
	for fileCount := 0; ctx.Err() == nil; {
		w.repeatUntilSuccess(ctx, "check and repair the archive", minCheckInterval, func() (err error) {
			fileCount, err = check(ctx)
			return err
		})
		_ = w.Session.Sleep(ctx, max(minCheckInterval, time.Duration(fileCount)*checkIntervalPerFile), nil) // the loop checks ctx
	}
}

// listFrom lists the full backups after the changes. Expiry deletes in the opposite order, so it never looks like a loss.
func (a *Archive) listFrom(ctx context.Context, cursor string) (fulls, changes []file, err error) {
	if changes, err = a.listFiles(ctx, changesDirectory, cursor); err == nil {
		fulls, err = a.listFiles(ctx, fullDirectory, cursor)
	}
	return fulls, changes, err
}

// checkLatestState repairs what the latest state needs: the last full backup, and the changes after it.
func (w *Writer) checkLatestState(ctx context.Context) (fileCount int, _ error) {
	known := w.coverage.get()
	fulls, changes, err := w.Archive.listFrom(ctx, known.lastFull)
	if err != nil {
		return 0, err
	}
	if len(fulls) == 0 {
		w.handleLostFull(known.lastFull)
		return len(changes), nil
	}
	last := fulls[len(fulls)-1]
	gaps, missingThrough := findGaps(last, changes, known.position), ""
	if len(gaps) > 0 {
		missingThrough = gaps[len(gaps)-1].through
	}
	w.coverage.update(func(c *coverage) { c.lastFull, c.missingThrough = max(c.lastFull, last.cursor), missingThrough })
	hasLostChanges := false
	for _, missing := range gaps {
		isRepaired, err := w.repairGap(ctx, missing, true)
		if err != nil {
			return 0, err
		}
		hasLostChanges = hasLostChanges || !isRepaired
	}
	if !hasLostChanges {
		w.coverage.update(func(c *coverage) { c.missingThrough = "" })
	} else {
		sendSignal(w.fullRequests)
	}
	return len(changes), nil
}

// handleLostFull takes the cursor of a full backup that the archive lacks, or "" if it has not had one.
func (w *Writer) handleLostFull(cursor string) {
	isLost := false
	w.coverage.update(func(c *coverage) {
		if isLost = cursor != "" && c.lastFull == cursor; isLost {
			c.lastFull, c.missingThrough = "", max(cursor, c.position) // an earlier full backup does not count
		}
	})
	if isLost {
		w.Report("the archive has lost its last full backup, so it needs a new one")
		sendSignal(w.fullRequests)
	}
}

// checkEarlierStates repairs the changes before the last full backup, and the file of the consumer.
func (w *Writer) checkEarlierStates(ctx context.Context) (fileCount int, _ error) {
	consumerFiles, err := w.Archive.listFiles(ctx, consumerDirectory, "")
	if err == nil && len(consumerFiles) == 0 {
		w.Report("the archive has lost the name of its consumer; storing it again")
		err = w.Archive.putEmpty(ctx, w.consumerFile)
	}
	if err != nil {
		return 0, err
	}
	position, markers := w.coverage.get().position, w.listMarkers()
	fulls, changes, err := w.Archive.listFrom(ctx, "")
	if err != nil || len(fulls) == 0 {
		return 0, err
	}
	isExpiryDue := w.Retention > 0 && time.Since(fulls[0].finishedAt) >= w.Retention
	if w.firstFull != "" && w.firstFull < fulls[0].cursor && !isExpiryDue {
		w.Report("the archive has lost its first full backup, so it cannot restore the times before " + changefeed.FormatTime(fulls[0].finishedAt))
	}
	w.firstFull = fulls[0].cursor
	for _, missing := range findGaps(fulls[0], changes, min(position, fulls[len(fulls)-1].cursor)) {
		if _, err := w.repairGap(ctx, missing, false); err != nil {
			return 0, err
		}
	}
	return len(changes), w.repairMarkers(ctx, markers, fulls[0], changes)
}

// repairGap copies the changes of missing from the feed again, unless they have expired.
func (w *Writer) repairGap(ctx context.Context, missing gap, affectsLatest bool) (isRepaired bool, err error) {
	if _, isKnown := w.lostGapStarts.Load(missing.after); isKnown {
		return false, nil
	}
	repairer := w.newCopier(missing.after)
	repairer.end = missing.through
	for hasMore := true; err == nil && repairer.position < missing.through; {
		if repairer.hasMarkerAfterEnd() || !hasMore && repairer.readPosition >= missing.through { // no marker ends the gap
			err = repairer.writePending(ctx)
		} else {
			hasMore, err = repairer.copyRound(ctx)
		}
	}
	loss := "the archive lacked files of changes after " + changefeed.FormatTime(missing.lastTime)
	switch {
	case err == nil:
		w.Report(loss + "; they are copied from the change feed again")
		return true, nil
	case !errors.Is(err, txn.ErrCursorExpired):
		return false, fmt.Errorf("%s: %w", loss, err)
	}
	if _, err := w.takeCut(ctx); err != nil { // a cursor of another cluster looks expired too
		return false, err
	}
	w.lostGapStarts.Store(missing.after, true)
	if affectsLatest {
		w.Report(loss + ", which the cluster has dropped, so the times since then cannot be restored; starting a full backup")
	} else {
		w.Report(loss + ", which the cluster has dropped, so the times from then to the next full backup cannot be restored")
	}
	return false, nil
}
