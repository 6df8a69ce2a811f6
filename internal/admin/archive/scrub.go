package archive

import (
	"context"
	"errors"
	"fmt"
	"time"
)

// A Writer reads each new file of changes back, and all those after the last full backup scrubPassCount times per FullInterval.
// It cannot verify an encrypted one.
const scrubPassCount = 4

type scrubState struct {
	position      string // the cursor of the last file that this pass has read
	passStartedAt time.Time
}

// scrubChanges continues the pass to the end of the archive.
func (w *Writer) scrubChanges(ctx context.Context) (fileCount int, _ error) {
	if time.Since(w.scrub.passStartedAt) >= w.FullInterval/scrubPassCount {
		w.scrub = scrubState{passStartedAt: time.Now()}
	}
	lastFull := w.coverage.get().lastFull
	if lastFull == "" || len(w.Archive.Recipients) > 0 {
		return 0, nil
	}
	start := max(w.scrub.position, lastFull)
	files, err := w.Archive.listFiles(ctx, changesDirectory, start)
	if err != nil {
		return 0, err
	}
	for _, f := range files {
		if start < f.cursor && f.after < f.cursor && !f.isEncrypted { // a restore reads no file without transactions
			if _, err = w.Archive.readChanges(ctx, f); errors.Is(err, errDamagedChanges) {
				w.coverage.update(func(c *coverage) { c.repairingThrough = max(c.repairingThrough, f.cursor) })
				err = w.replaceDamagedChanges(ctx, f, lastFull)
			}
			if err != nil {
				return 0, err
			}
			w.scrub.position = f.cursor
		}
	}
	w.coverage.update(func(c *coverage) { c.repairingThrough = "" })
	return 0, nil
}

// replaceDamagedChanges deletes damaged only once other files have its changes.
func (w *Writer) replaceDamagedChanges(ctx context.Context, damaged file, lastFull string) error {
	fulls, changes, err := w.Archive.listFrom(ctx, lastFull)
	if err != nil {
		return err
	}
	missing := gap{after: damaged.after, through: damaged.cursor}
	for _, f := range append(fulls, changes...) {
		if f.hasTimes() && f.cursor <= max(damaged.after, lastFull) {
			missing.lastTime = f.finishedAt
		}
	}
	w.Report(damaged.getName() + " is damaged")
	isRepaired, err := w.repairGap(ctx, missing, true)
	if err != nil {
		return err
	}
	if !isRepaired {
		w.coverage.update(func(c *coverage) { c.damagedThrough = max(c.damagedThrough, damaged.cursor) })
		sendSignal(w.fullRequests)
		return nil
	}
	// The new file has the same name if a time marker ends it.
	if _, err = w.Archive.readChanges(ctx, damaged); !errors.Is(err, errDamagedChanges) {
		return err
	} else if err = w.Archive.Store.Delete(ctx, damaged.getName()); err != nil {
		return fmt.Errorf("delete the damaged file %s: %w", damaged.getName(), err)
	}
	return nil
}
