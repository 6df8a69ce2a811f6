package archive

import (
	"context"
	"errors"
	"fmt"
	"io"
	"slices"
	"time"

	"github.com/dalmoor-freight/qgraph/internal/admin/backup"
	"github.com/dalmoor-freight/qgraph/internal/client/changefeed"
)

// maxCutInterval is passed only while the writer is not running, or the cluster is unavailable.
const maxCutInterval = 3 * idleCutInterval

// Point is one consistent state of the archived cluster.
type Point struct {
	archive *Archive
	cut
	full    file
	changes []file // from full through endCursor, and up to the first gap if extendedTo is set
	// earlierFulls may replace full. It is empty once full is known to be intact.
	earlierFulls []file
	endCursor    string
	// extendedTo is set if changes continues past the cut, up to the first transaction with a later time.
	extendedTo time.Time
	endTime    time.Time // of the cut at endCursor, if extendedTo is set
	// SetServerClockLag sets these.
	serverClockLag    time.Duration
	hasServerClockLag bool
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
	return cursor <= p.cursor || !wallTime.After(p.getServerTimeLimit())
}

// Describe tells which commits p has.
func (p *Point) Describe() string {
	text := "the state has every commit acknowledged before " + changefeed.FormatTime(p.startedAt)
	if !p.extendedTo.IsZero() {
		return text + ". The continuous backup was interrupted then, so the state continues up to the first commit that a server received after " +
			changefeed.FormatTime(p.getServerTimeLimit()) + " on its own clock"
	}
	return text + ", and none begun after " + changefeed.FormatTime(p.finishedAt)
}

// FindPoint returns the cut that had most recently finished at asOf or, if that is zero, the last of all. It fails unless
// the archive has all changes up to asOf. Cursors give the order of cuts, because the writer's clock may have been set back.
func (a *Archive) FindPoint(ctx context.Context, asOf time.Time) (*Point, error) {
	fulls, err := a.listFiles(ctx, fullDirectory, "")
	if err != nil {
		return nil, err
	} else if len(fulls) == 0 {
		return nil, errors.New("the archive has no full backup; `qgraph backup --continuous` writes archives")
	}
	index := selectCut(fulls, asOf)
	if index < 0 {
		return nil, fmt.Errorf("the archive begins at %s, after %s", changefeed.FormatTime(fulls[0].finishedAt), changefeed.FormatTime(asOf))
	}
	first := fulls[max(index-1, 0)] // the clock may have passed asOf before fulls[index] too
	files, err := a.listFiles(ctx, changesDirectory, first.cursor)
	if err != nil {
		return nil, err
	}
	cuts := slices.DeleteFunc(slices.Clone(files), func(f file) bool { return f.finishedAt.IsZero() })
	candidates := []file{fulls[index]}
	if index := selectCut(cuts, asOf); index >= 0 {
		candidates = append(candidates, cuts[index])
		slices.SortStableFunc(candidates, func(a, b file) int { return a.compare(b.cut) })
	}
	p := &Point{archive: a, cut: candidates[selectCut(candidates, asOf)].cut}
	p.endCursor = p.cursor
	requiredCursor, isPastEnd := p.cursor, false
	if !asOf.IsZero() && !asOf.Equal(p.finishedAt) {
		if err := checkUnambiguous(cuts, asOf); err != nil {
			return nil, err
		}
		next := slices.IndexFunc(cuts, func(f file) bool { return f.cursor >= p.cursor && f.finishedAt.After(asOf) })
		if isPastEnd = next < 0; !isPastEnd {
			if requiredCursor = cuts[next].cursor; asOf.Sub(p.finishedAt) > maxCutInterval {
				p.extendedTo, p.endCursor, p.endTime = asOf, requiredCursor, cuts[next].finishedAt
			}
		}
	}
	fulls = slices.DeleteFunc(fulls, func(f file) bool { return f.cursor > p.cursor })
	p.full, p.earlierFulls = fulls[len(fulls)-1], fulls[:len(fulls)-1]
	if _, err := linkChanges(p.full, files, requiredCursor); err != nil {
		return nil, err
	} else if isPastEnd {
		return nil, fmt.Errorf("the archive ends at %s, before %s; use --as-of latest", changefeed.FormatTime(p.finishedAt), changefeed.FormatTime(asOf))
	}
	p.changes, err = p.selectChanges(p.full, files)
	return p, err
}

// selectCut returns the index of the file with the highest time up to asOf, or of the last file if asOf is zero, or -1.
func selectCut(files []file, asOf time.Time) int {
	selected := -1
	for index, f := range files {
		if asOf.IsZero() || !f.finishedAt.After(asOf) && (selected < 0 || !f.finishedAt.Before(files[selected].finishedAt)) {
			selected = index
		}
	}
	return selected
}

// checkUnambiguous fails if the writer's clock passed asOf, was set back by more than maxCutInterval, and passed it again.
func checkUnambiguous(cuts []file, asOf time.Time) error {
	var firstTime time.Time
	isSetBack := false
	for index := 1; index < len(cuts); index++ {
		before, after := cuts[index-1].finishedAt, cuts[index].finishedAt
		switch {
		case before.Sub(after) > maxCutInterval:
			isSetBack = !firstTime.IsZero()
		case before.After(asOf) || !after.After(asOf) || after.Sub(before) > maxCutInterval:
		case isSetBack:
			return fmt.Errorf("the clock of the continuous backup was set back, and passed %s twice; --as-of %s selects the earlier state, and --as-of %s the later",
				changefeed.FormatTime(asOf), changefeed.FormatTime(firstTime), changefeed.FormatTime(before))
		default:
			firstTime = before
		}
	}
	return nil
}

// selectChanges returns those of files that a replay from full may need. An extension reads past endCursor, to
// find the transaction for checkClocks.
func (p *Point) selectChanges(full file, files []file) ([]file, error) {
	endCursor := p.endCursor
	for _, f := range files {
		if !p.extendedTo.IsZero() && f.after <= endCursor {
			endCursor = max(endCursor, f.cursor)
		}
	}
	return linkChanges(full, files, endCursor)
}

// checkClocks takes the time of the first transaction after endCursor, if neither it nor an earlier one has ended the
// extension. The writer's clock has jumped ahead, the server's is behind, or the commit was delayed, and the states differ.
func (p *Point) checkClocks(wallTime time.Time) error {
	offset := p.endTime.Sub(wallTime) - p.serverClockLag
	if offset <= maxCutInterval {
		return nil
	}
	return fmt.Errorf("the time %s is ambiguous, because the clock of the continuous backup was at least %v ahead of a server's, or a commit took that long. "+
		"If the backup's clock was wrong, add the difference, as in --as-of %s; otherwise --as-of %s selects the last state before that time, and --as-of %s the first after it",
		changefeed.FormatTime(p.extendedTo), offset.Round(time.Second), changefeed.FormatTime(p.extendedTo.Add(offset)),
		changefeed.FormatTime(p.finishedAt), changefeed.FormatTime(p.endTime))
}

// linkChanges returns those of files that lead from full to endCursor without a gap.
func linkChanges(full file, files []file, endCursor string) (linked []file, _ error) {
	position, reachedTime := full.cursor, full.finishedAt
	for _, f := range files {
		if position < endCursor && f.after <= position && position < f.cursor {
			linked, position = append(linked, f), f.cursor
		}
		if f.cursor == position && !f.finishedAt.IsZero() {
			reachedTime = f.finishedAt
		}
	}
	if position < endCursor {
		return nil, fmt.Errorf("the archive lacks some changes after %s; it can restore that time, and any from its next full backup on",
			changefeed.FormatTime(reachedTime))
	}
	return linked, nil
}

// selectIntactFull replaces a full backup that cannot be read by the last earlier one that can. It reads each whole,
// because a replay cannot take back the objects that it has emitted.
func (p *Point) selectIntactFull(ctx context.Context, progress backup.Progress) error {
	if len(p.earlierFulls) == 0 {
		return nil
	}
	checkFull := func() error {
		return p.archive.readFile(ctx, p.full, func(content io.Reader) error {
			_, err := backup.Check(content, progress)
			return err
		})
	}
	firstErr := checkFull()
	for index, err := len(p.earlierFulls)-1, firstErr; err != nil; index, err = index-1, checkFull() {
		if index < 0 || ctx.Err() != nil {
			return firstErr
		}
		full := p.earlierFulls[index]
		files, linkErr := p.archive.listFiles(ctx, changesDirectory, full.cursor)
		if linkErr == nil {
			files, linkErr = p.selectChanges(full, files)
		}
		if linkErr != nil {
			return fmt.Errorf("%w; no earlier full backup can replace it: %w", firstErr, linkErr)
		}
		p.full, p.changes = full, files
		progress.Report(fmt.Sprintf("%v; trying the full backup of %s", err, changefeed.FormatTime(full.finishedAt)))
	}
	p.earlierFulls = nil
	return nil
}
