package archive

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"time"

	"github.com/dalmoor-freight/qgraph/internal/admin/backup"
	"github.com/dalmoor-freight/qgraph/internal/base/wire"
	"github.com/dalmoor-freight/qgraph/internal/client/changefeed"
)

// maxClockSampleFileCount bounds the files that measureClockLag reads if the cluster is idle.
const maxClockSampleFileCount = 200

// SetServerClockLag states how far the servers' clocks were behind at a time without cuts, which replaces checkClockLag.
func (p *Point) SetServerClockLag(lag time.Duration) {
	if !p.extendedTo.IsZero() {
		p.serverClockLag, p.hasServerClockLag = lag, true
	}
}

// getServerTimeLimit returns extendedTo on the servers' clocks.
func (p *Point) getServerTimeLimit() time.Time { return p.extendedTo.Add(-p.serverClockLag) }

// checkClockLag fails if p depends on the servers' clocks, and those were behind the writer's when its cuts resumed.
func (p *Point) checkClockLag(ctx context.Context, progress backup.Progress) error {
	if p.extendedTo.IsZero() || p.hasServerClockLag {
		return nil
	}
	lag, err := p.measureClockLag(ctx)
	if lag > maxCutInterval {
		return fmt.Errorf("the time %s is ambiguous, because the continuous backup was interrupted then, and the servers have dated the commits after "+
			"that interruption at least %v before its clock. If its clock was right, add --server-clock-lag %[2]v; if the servers' were, add --server-clock-lag 0s",
			changefeed.FormatTime(p.extendedTo), lag.Round(time.Second))
	}
	if err != nil && ctx.Err() == nil { // a file that follows the state must not prevent its restore
		progress.Report(fmt.Sprintf("cannot compare the servers' clocks with that of the continuous backup: %v", err))
	}
	return ctx.Err()
}

// measureClockLag returns the minimum by which a transaction is dated before the cut that it follows, or 0 if there is
// none. It samples maxCutInterval from the first one after endCursor, because a single commit may have been delayed.
// With an error, lag is that of the files before the unreadable one.
func (p *Point) measureClockLag(ctx context.Context) (lag time.Duration, _ error) {
	files := p.listChangesAfterEnd()
	files = files[:min(len(files), maxClockSampleFileCount)]
	previous, fileIndex := cut{cursor: p.endCursor, finishedAt: p.endTime}, 0
	var sampleEnd time.Time
	errMeasured := errors.New("the sample is complete")
	err := p.archive.visitChanges(ctx, files, func(transactions []*wire.FeedTransaction) error {
		for _, t := range transactions {
			if t.Cursor <= previous.cursor {
				continue
			}
			offset := previous.finishedAt.Sub(time.UnixMicro(t.WallTimeUs))
			if sampleEnd.IsZero() {
				lag, sampleEnd = offset, previous.finishedAt.Add(maxCutInterval)
			}
			if lag = min(lag, offset); lag <= maxCutInterval {
				return errMeasured
			}
		}
		if f := files[fileIndex]; !f.finishedAt.IsZero() {
			previous = f.cut
		}
		if fileIndex++; !sampleEnd.IsZero() && previous.finishedAt.After(sampleEnd) {
			return errMeasured
		}
		return nil
	})
	if errors.Is(err, errMeasured) {
		return lag, nil
	}
	return lag, err
}

// listChangesAfterEnd returns the files of changes that end after endCursor.
func (p *Point) listChangesAfterEnd() []file {
	return slices.DeleteFunc(slices.Clone(p.changes), func(f file) bool { return f.cursor <= p.endCursor })
}
