package archive

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"time"

	"github.com/dalmoor-freight/qgraph/internal/admin/backup"
	"github.com/dalmoor-freight/qgraph/internal/admin/changeset"
	"github.com/dalmoor-freight/qgraph/internal/client/changefeed"
)

// Selector names a state of an archive by at most one of its fields. The zero Selector names the latest.
type Selector struct {
	Time   time.Time
	Cursor string
}

// Point is one consistent state of the archived cluster: that after the transactions through a cursor.
type Point struct {
	archive *Archive
	cursor  string
	// marker is the last cut with times that cursor includes. It is zero if none follows full.
	marker cut
	// isSelectedByTime makes a replay refuse what it would otherwise report.
	isSelectedByTime bool
	full             file
	changes          []file // from full through cursor
	// earlierFulls may replace full.
	earlierFulls []file
}

// GetCursor returns the Selector.Cursor that selects p again, however the archive grows.
func (p *Point) GetCursor() string { return p.cursor }

// GetCompleteTime returns a time before which p has every acknowledged commit, or the zero time.
func (p *Point) GetCompleteTime() time.Time { return p.marker.startedAt }

// DisableFallback makes a damaged full backup fail a Replay, even if an earlier one could replace it.
func (p *Point) DisableFallback() { p.earlierFulls = nil }

// ContainsTransaction reports whether p has the transaction with the given cursor.
func (p *Point) ContainsTransaction(cursor string) bool { return cursor <= p.cursor }

// Describe tells which commits p has.
func (p *Point) Describe() string {
	if !p.marker.hasTimes() {
		return "the state is that of the full backup of " + changefeed.FormatTime(p.full.finishedAt) + ", with any later commits through its cursor"
	}
	text := "the state has every commit acknowledged before " + changefeed.FormatTime(p.marker.startedAt)
	if p.marker.cursor != p.cursor {
		return text + ", and the later ones through its cursor"
	}
	return text + ", and none begun after " + changefeed.FormatTime(p.marker.finishedAt)
}

// FindPoint returns the state that selector names. It fails unless the archive has all its changes.
func (a *Archive) FindPoint(ctx context.Context, selector Selector) (*Point, error) {
	fulls, err := a.listFiles(ctx, fullDirectory, "")
	if err != nil {
		return nil, err
	} else if len(fulls) == 0 {
		return nil, errors.New("the archive has no full backup; a backup with --continuous writes one")
	}
	p := &Point{archive: a, cursor: selector.Cursor, isSelectedByTime: !selector.Time.IsZero()}
	var files []file
	if p.isSelectedByTime {
		if files, err = a.listFiles(ctx, changesDirectory, fulls[0].cursor); err == nil {
			p.marker, err = a.selectMarker(ctx, fulls[0], files, selector.Time)
		}
		p.cursor = p.marker.cursor
	} else if p.cursor != "" {
		err = checkRequestedCursor(p.cursor, fulls[0])
	}
	if err != nil {
		return nil, err
	}
	fulls = slices.DeleteFunc(fulls, func(f file) bool { return p.cursor != "" && f.cursor > p.cursor })
	p.full, p.earlierFulls = fulls[len(fulls)-1], fulls[:len(fulls)-1]
	if !p.isSelectedByTime {
		if files, err = a.listFiles(ctx, changesDirectory, p.full.cursor); err == nil {
			err = p.resolveCursor(files)
		}
		if err != nil {
			return nil, err
		}
	}
	p.changes, err = linkChanges(p.full.cursor, files, p.cursor)
	return p, err
}

func checkRequestedCursor(cursor string, firstFull file) error {
	if actual, expected := getClusterID(cursor), getClusterID(firstFull.cursor); actual != expected {
		return fmt.Errorf("the cursor belongs to cluster %016x, and the archive to cluster %016x", actual, expected)
	} else if cursor < firstFull.cursor {
		return fmt.Errorf("the archive begins at the cursor %s, after %s", firstFull.cursor, cursor)
	}
	return nil
}

// resolveCursor sets an empty p.cursor to the end of files, which follow p.full, and finds p.marker.
func (p *Point) resolveCursor(files []file) error {
	end := p.full.cursor
	if len(files) > 0 {
		end = files[len(files)-1].cursor
	}
	if p.cursor == "" {
		p.cursor = end
	} else if p.cursor > end {
		return fmt.Errorf("the archive ends at the cursor %s, before %s; use --as-of latest", end, p.cursor)
	}
	for _, f := range files {
		if f.hasTimes() && f.cursor <= p.cursor {
			p.marker = f.cut
		}
	}
	return nil
}

// linkChanges returns those of files that lead from the cursor start through the cursor end without a gap.
func linkChanges(start string, files []file, end string) (linked []file, _ error) {
	position, reachedTime := start, ""
	for _, f := range files {
		if position < end && f.after <= position && position < f.cursor {
			linked, position = append(linked, f), f.cursor
		}
		if f.cursor == position && f.hasTimes() {
			reachedTime = " after " + changefeed.FormatTime(f.finishedAt)
		}
	}
	if position < end {
		return nil, fmt.Errorf("the archive lacks some changes%s; it can restore --as-of %s, the last state before them, and any state from its next full backup on",
			reachedTime, position)
	}
	return linked, nil
}

// readIntactFull calls read, which reads p.full. While that fails, it replaces p.full by an earlier one, and calls read again.
func (p *Point) readIntactFull(ctx context.Context, progress backup.Progress, read func() error) error {
	firstErr := read()
	for err := firstErr; err != nil; err = read() {
		if len(p.earlierFulls) == 0 || ctx.Err() != nil || errors.Is(err, changeset.ErrTemporaryFile) {
			return firstErr
		}
		full := p.earlierFulls[len(p.earlierFulls)-1]
		files, linkErr := p.archive.listFiles(ctx, changesDirectory, full.cursor)
		if linkErr == nil {
			files, linkErr = linkChanges(full.cursor, files, p.cursor)
		}
		if linkErr != nil {
			return fmt.Errorf("%w; no earlier full backup can replace it: %w", firstErr, linkErr)
		}
		p.full, p.changes, p.earlierFulls = full, files, p.earlierFulls[:len(p.earlierFulls)-1]
		progress.Report(fmt.Sprintf("%v; trying the full backup of %s", err, changefeed.FormatTime(full.finishedAt)))
	}
	return nil
}
