package archive

import (
	"context"
	"errors"
	"fmt"
	"io"
	"time"

	"github.com/dalmoor-freight/qgraph/internal/admin/backup"
	"github.com/dalmoor-freight/qgraph/internal/base/wire"
	"github.com/dalmoor-freight/qgraph/internal/client/changefeed"
)

// A full backup that has failed is repeated after a delay that doubles up to maxFullRetryDelay.
const maxFullRetryDelay = time.Minute

// writeFullBackups returns the last complete one when ctx ends.
func (w *Writer) writeFullBackups(ctx context.Context, last file) file {
	dueAt := last.finishedAt.Add(w.FullInterval)
	// If the clock has been set back, the age of last is unknown. One of version 1 may lack the roles and revocations.
	if now := time.Now(); last.finishedAt.After(now) || last.isVersion1 {
		dueAt = now
	}
	for {
		nextExpiry := w.enforceRetention(ctx)
		if w.damagedFulls[last.getName()] != nil {
			dueAt = time.Now()
		}
		select {
		case <-ctx.Done():
			return last
		case <-nextExpiry:
			continue
		case <-w.fullRequests:
			if w.coverage.get().canRestore() { // the request came during the last one
				continue
			}
		case <-time.After(time.Until(dueAt)):
		}
		writeFull := func() error {
			written, summary, err := w.writeFullBackup(ctx)
			if err != nil {
				w.enforceRetention(ctx) // the archive's disk may be full
				return err
			}
			duration := time.Since(written.startedAt).Round(time.Millisecond)
			if err := w.verifyFull(ctx, written); errors.Is(err, errDamagedFull) {
				return errors.Join(err, w.Archive.Store.Delete(ctx, written.getName()))
			} else if err != nil && ctx.Err() == nil {
				w.Report(fmt.Sprintf("cannot verify the new full backup; --keep deletes no earlier file until it can: %v", err))
			}
			last, dueAt = written, written.finishedAt.Add(w.FullInterval)
			w.waitForMarker(ctx, last.cursor)
			w.Report(fmt.Sprintf("wrote a full backup of %d objects, begun at %s, in %v", summary.ObjectCount, changefeed.FormatTime(last.startedAt), duration))
			return nil
		}
		w.repeatUntilSuccess(ctx, "write a full backup", maxFullRetryDelay, writeFull)
	}
}

func (w *Writer) writeFullBackup(ctx context.Context) (full file, summary *wire.BackupSummary, err error) {
	err = backup.WithCapture(ctx, w.Session, func(captured *backup.Capture) error {
		if err := checkSameCluster(w.clusterID, captured.ClusterID); err != nil {
			return err
		}
		full = file{directory: fullDirectory, cut: cut{captured.FormatCursor(), captured.StartedAt, captured.FinishedAt.Add(time.Microsecond)}}
		full.isEncrypted = len(w.Archive.Recipients) > 0
		return w.Archive.putStreamed(ctx, full, func(output io.Writer) (err error) {
			summary, err = captured.WriteBackup(ctx, output, backup.SilentProgress{})
			return err
		})
	})
	if err == nil {
		w.coverage.update(func(c *coverage) { c.lastFull = max(c.lastFull, full.cursor) })
	}
	return full, summary, err
}

// waitForMarker waits briefly for a time marker at or after cursor. From then on, --as-of can select a time.
func (w *Writer) waitForMarker(ctx context.Context, cursor string) {
	sendSignal(w.publishRequests) // an idle cluster commits no marker
	for deadline := time.Now().Add(maxFileInterval); w.coverage.get().markedPosition < cursor && time.Now().Before(deadline); {
		if w.Session.Sleep(ctx, pollInterval/10, nil) != nil {
			return
		}
	}
}
