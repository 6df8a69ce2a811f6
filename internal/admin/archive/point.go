package archive

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"time"

	"github.com/dalmoor-freight/qgraph/internal/client/changefeed"
)

// maxCutInterval is passed only while the writer is not running, or the cluster is unavailable.
const maxCutInterval = 3 * idleCutInterval

// Point is one consistent state of the archived cluster.
type Point struct {
	archive *Archive
	cut
	full    file
	changes []file
	// extendedTo is set if changes continues past the cut, up to the first transaction with a later time.
	extendedTo time.Time
}

// GetTime returns a time for FindPoint that selects p again, however the archive grows.
func (p *Point) GetTime() time.Time {
	if !p.extendedTo.IsZero() {
		return p.extendedTo
	}
	return p.finishedAt
}

// GetCompleteTime returns the time before which p has every acknowledged commit.
func (p *Point) GetCompleteTime() time.Time { return p.startedAt }

// ContainsTransaction reports whether p has the transaction with the given cursor and time, if it has all earlier ones.
func (p *Point) ContainsTransaction(cursor string, wallTime time.Time) bool {
	return cursor <= p.cursor || !wallTime.After(p.extendedTo)
}

// Describe tells which commits p has.
func (p *Point) Describe() string {
	text := "the state has every commit acknowledged before " + changefeed.FormatTime(p.startedAt)
	if !p.extendedTo.IsZero() {
		return text + ". The continuous backup was interrupted then, so the state continues up to the first commit that a server received after " +
			changefeed.FormatTime(p.extendedTo) + " on its own clock"
	}
	return text + ", and none begun after " + changefeed.FormatTime(p.finishedAt)
}

// FindPoint returns the last cut that had finished at asOf or, if that is zero, the last of all. It fails unless the
// archive has all changes up to asOf.
func (a *Archive) FindPoint(ctx context.Context, asOf time.Time) (*Point, error) {
	fulls, err := a.listFiles(ctx, fullDirectory, "")
	if err != nil {
		return nil, err
	} else if len(fulls) == 0 {
		return nil, errors.New("the archive has no full backup; `qgraph backup --continuous` writes archives")
	}
	isLater := func(f file) bool { return !asOf.IsZero() && f.finishedAt.After(asOf) }
	earlier := slices.DeleteFunc(slices.Clone(fulls), isLater)
	if len(earlier) == 0 {
		return nil, fmt.Errorf("the archive begins at %s, after %s", changefeed.FormatTime(fulls[0].finishedAt), changefeed.FormatTime(asOf))
	}
	full := earlier[len(earlier)-1]
	files, err := a.listFiles(ctx, changesDirectory, full.cursor)
	if err != nil {
		return nil, err
	}
	p, position, fileCount := &Point{archive: a, cut: full.cut, full: full}, full.cursor, 0
	for _, f := range files {
		if f.after > position {
			continue // a longer file may close the gap
		}
		switch p.changes, position = append(p.changes, f), f.cursor; {
		case isLater(f) && asOf.Sub(p.finishedAt) > maxCutInterval:
			p.extendedTo = asOf
			return p, nil
		case isLater(f):
			p.changes = p.changes[:fileCount]
			return p, nil
		case f.finishedAt.After(p.finishedAt), asOf.IsZero() && !f.finishedAt.IsZero() && f.cursor > p.cursor: // the clock may have been set back
			p.cut, fileCount = f.cut, len(p.changes)
		}
	}
	p.changes = p.changes[:fileCount]
	switch end := changefeed.FormatTime(p.finishedAt); {
	case asOf.Equal(p.finishedAt):
	case len(files) > 0 && files[len(files)-1].cursor > position:
		return nil, fmt.Errorf("the archive lacks some changes after %s; it can restore that time, and any from its next full backup on", end)
	case !asOf.IsZero():
		return nil, fmt.Errorf("the archive ends at %s, before %s; use --as-of latest", end, changefeed.FormatTime(asOf))
	}
	return p, nil
}
