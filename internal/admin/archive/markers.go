package archive

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"strings"
	"time"

	"github.com/dalmoor-freight/qgraph/internal/admin/backup"
	"github.com/dalmoor-freight/qgraph/internal/base/index"
	"github.com/dalmoor-freight/qgraph/internal/base/keyspace"
	"github.com/dalmoor-freight/qgraph/internal/base/wire"
	"github.com/dalmoor-freight/qgraph/internal/client/changefeed"
)

// maxMarkerAge is how far before the requested time a marker may be, if commits follow it. It allows for a failover.
const maxMarkerAge = 9 * time.Second

// UnmarkedTimeError reports a time for which the markers determine no state.
type UnmarkedTimeError struct {
	// EarlierCursor is that of the last marker before the time. It is empty if the markers pass the time more than once.
	EarlierCursor string
	message       string
}

func (e *UnmarkedTimeError) Error() string { return e.message }

// listMarkers returns the cuts of the time markers that transactions commit, ascending.
func listMarkers(transactions []*wire.FeedTransaction) (markers []cut) {
	for _, transaction := range transactions {
		for _, change := range transaction.Changes {
			var content wire.Content
			var marker wire.TimeMarker
			if change.Key != keyspace.TimeMarkerKey || wire.Decode(change.Content, &content) != nil || wire.Decode(content.Value, &marker) != nil {
				continue
			}
			for _, timed := range []*wire.TimedCursor{marker.LastIdle, marker.Current} {
				// A cursor that the servers have stored precedes its marker, in the same cluster.
				if cursor := timed.GetCursor(); cursor < transaction.Cursor && getClusterID(cursor) == getClusterID(transaction.Cursor) {
					markers = append(markers, cut{cursor, time.UnixMicro(timed.GetStartedAtUs()), time.UnixMicro(timed.GetFinishedAtUs())})
				}
			}
		}
	}
	return markers
}

// selectMarker returns the marker whose time is at most asOf, and whose successor in the feed has a later time. That must be true
// of only one marker, and it must be at most maxMarkerAge before asOf, unless nothing has changed until its successor.
// files are the files of changes from firstFull on.
func (a *Archive) selectMarker(ctx context.Context, firstFull file, files []file, asOf time.Time) (cut, error) {
	markers := slices.DeleteFunc(slices.Clone(files), func(f file) bool { return !f.hasTimes() })
	if firstFull.isVersion1 && (len(markers) == 0 || firstFull.finishedAt.Before(markers[0].finishedAt)) { // it has the clock of its files of changes
		markers = slices.Insert(markers, 0, firstFull)
	}
	var indexes []int
	for i, marker := range markers {
		if !marker.finishedAt.After(asOf) && markers[min(i+1, len(markers)-1)].finishedAt.After(asOf) || i == len(markers)-1 && marker.finishedAt.Equal(asOf) {
			indexes = append(indexes, i)
		}
	}
	switch timeText := changefeed.FormatTime(asOf); {
	case len(markers) == 0:
		return cut{}, errors.New("the archive has no time marker yet; use --as-of latest")
	case len(indexes) == 0 && markers[len(markers)-1].finishedAt.Before(asOf):
		return cut{}, fmt.Errorf("the archive ends at %s, before %s; use --as-of latest", changefeed.FormatTime(markers[len(markers)-1].finishedAt), timeText)
	case len(indexes) == 0:
		return cut{}, fmt.Errorf("the archive begins at %s, after %s; --as-of %s selects its first full backup",
			changefeed.FormatTime(markers[0].finishedAt), timeText, firstFull.cursor)
	case len(indexes) > 1:
		message := fmt.Sprintf("the time %s is ambiguous, because the clock was set back, and the archive's markers pass it %d times; choose among these states:", timeText, len(indexes))
		for _, i := range indexes {
			message += formatChoices(markers[i:min(i+2, len(markers))])
		}
		return cut{}, &UnmarkedTimeError{message: message}
	}
	selected := markers[indexes[0]]
	if selected.finishedAt.Equal(asOf) {
		return selected.cut, nil
	}
	return selected.cut, a.checkInterval(ctx, files, selected, markers[indexes[0]+1], asOf)
}

func formatChoices(markers []file) string {
	var text strings.Builder
	for _, marker := range markers {
		fmt.Fprintf(&text, "\n  --as-of %s  (%s)", marker.cursor, changefeed.FormatTime(marker.finishedAt))
	}
	return text.String()
}

// checkInterval fails unless the marker earlier stands for asOf, which lies between it and the next marker.
func (a *Archive) checkInterval(ctx context.Context, files []file, earlier, next file, asOf time.Time) error {
	between, err := linkChanges(earlier.cursor, files, next.cursor)
	if err != nil || asOf.Sub(earlier.finishedAt) <= maxMarkerAge {
		return err
	}
	return a.visitChanges(ctx, between, func(transactions []*wire.FeedTransaction) error {
		for _, t := range transactions {
			if t.Cursor > earlier.cursor && t.Cursor <= next.cursor && slices.ContainsFunc(t.Changes, affectsState) {
				return &UnmarkedTimeError{earlier.cursor, fmt.Sprintf(
					"the time %s is ambiguous, because the archive has commits but no time marker around it; choose an adjacent marker, or a cursor between them from the source's change feed:%s",
					changefeed.FormatTime(asOf), formatChoices([]file{earlier, next}))}
			}
		}
		return nil
	})
}

// affectsState reports whether change matters to a restore.
func affectsState(change *wire.FeedChange) bool {
	return change.Key == index.RegistryKey || !backup.IsClusterKey(change.Key)
}
