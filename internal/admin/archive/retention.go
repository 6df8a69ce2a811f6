package archive

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"slices"
	"time"
)

// enforceRetention deletes expired files and abandoned uploads. The channel, which may be nil, signals the next expiry.
func (w *Writer) enforceRetention(ctx context.Context) (nextExpiry <-chan time.Time) {
	reportError := func(action string, err error) {
		if err != nil && ctx.Err() == nil {
			w.Report(fmt.Sprintf("cannot %s until the next full backup: %v", action, err))
		}
	}
	oldest := time.Now().Add(-cmp.Or(w.Retention, DefaultRetention))
	if w.Retention > 0 {
		fulls, err := w.Archive.listFiles(ctx, fullDirectory, "")
		if index := slices.IndexFunc(fulls, func(f file) bool { return f.finishedAt.After(oldest) }); index >= 0 {
			nextExpiry = time.After(time.Until(fulls[index].finishedAt.Add(w.Retention)))
		}
		reportError("delete expired files", cmp.Or(err, w.deleteExpiredFiles(ctx, oldest)))
	}
	reportError("delete abandoned uploads", w.Archive.deleteAbandonedUploads(ctx, oldest))
	return nextExpiry
}

// deleteAbandonedUploads deletes the partial files that a crashed Writer has left before oldest.
func (a *Archive) deleteAbandonedUploads(ctx context.Context, oldest time.Time) error {
	for _, directory := range []string{fullDirectory, functionsDirectory, changesDirectory, recipientsDirectory, checksumsDirectory, locationDirectory, consumerDirectory} {
		for _, suffix := range []string{formatSuffix, version1Suffix} {
			if err := a.Store.DeleteUnfinished(ctx, directory, "_"+suffix, oldest); err != nil {
				return err
			}
		}
	}
	return nil
}

// deleteExpiredFiles deletes what precedes the last intact full backup before oldest. The full backups go first, so that
// an interruption or a refusal leaves none without its changes.
func (w *Writer) deleteExpiredFiles(ctx context.Context, oldest time.Time) error {
	fulls, err := w.Archive.listFiles(ctx, fullDirectory, "")
	fulls = slices.DeleteFunc(fulls, func(f file) bool { return f.finishedAt.After(oldest) })
	if err != nil || len(fulls) == 0 {
		return err
	}
	var failures []error
	for ; len(fulls) > 1; fulls = fulls[:len(fulls)-1] {
		err := w.verifyFull(ctx, fulls[len(fulls)-1])
		if err == nil {
			break
		}
		failures = append(failures, fmt.Errorf("%w, so an earlier full backup stays", err))
	}
	for ; len(fulls) > 1; fulls = fulls[1:] {
		if err := w.Archive.Store.Delete(ctx, fulls[0].getName()); err != nil {
			failures = append(failures, err)
			break
		}
	}
	return errors.Join(append(failures, w.Archive.deleteFilesBefore(ctx, fulls[0]))...)
}

// deleteFilesBefore deletes what only the full backups before base have needed. The versions that a bucket keeps go last,
// because they need further permissions, and include those of files that earlier runs have deleted.
func (a *Archive) deleteFilesBefore(ctx context.Context, base file) (failures error) {
	directories := []string{functionsDirectory, changesDirectory, checksumsDirectory}
	var retainedFunctions file
	isExpired := func(f file) bool {
		if f.directory == fullDirectory || f.directory == checksumsDirectory {
			return f.compare(base.cut) < 0
		}
		return f.cursor < base.cursor && f != retainedFunctions
	}
	for _, directory := range directories {
		files, err := a.listFiles(ctx, directory, "")
		if err != nil {
			return err
		}
		files = slices.DeleteFunc(files, func(f file) bool { return !isExpired(f) })
		if directory == functionsDirectory && base.isVersion1 && len(files) > 0 {
			files, retainedFunctions = files[:len(files)-1], files[len(files)-1] // it has the version of the last removal, which base lacks
		}
		for i := 0; err == nil && i < len(files); i++ {
			err = a.Store.Delete(ctx, files[i].getName())
		}
		failures = errors.Join(failures, err)
	}
	for _, directory := range append(directories, fullDirectory) {
		failures = errors.Join(failures, a.Store.DeleteVersions(ctx, directory, func(name string) bool {
			f, err := parseFile(directory, name)
			return err == nil && isExpired(f)
		}))
	}
	return failures
}
