package mixedload

import (
	"strings"
	"time"

	"github.com/dalmoor-freight/qgraph/internal/base/feedcursor"
	"github.com/dalmoor-freight/qgraph/internal/base/keyspace"
	"github.com/dalmoor-freight/qgraph/internal/base/wire"
	"github.com/dalmoor-freight/qgraph/internal/testing/model"
)

// FeedPage is the result of a read of the change feed that began at StartTime.
type FeedPage struct {
	*wire.FeedPage
	StartTime time.Duration
}

// RecordFeed records consecutive pages of the whole change feed, which follow the commit time after. It ignores
// the objects of other loads.
func (l *Load) RecordFeed(after uint64, pages []FeedPage) {
	feed := &model.Feed{After: after, Through: after}
	for _, page := range pages {
		if feed.Through = l.codec.decodeCursor(page.Cursor).GetCompleteTime(); !page.HasMore {
			feed.Ends = append(feed.Ends, model.FeedEnd{StartTime: page.StartTime, Through: feed.Through})
		}
	}
	for _, page := range pages {
		for _, t := range page.Transactions {
			cursor, changes := l.codec.decodeCursor(t.Cursor), l.codec.decodeChanges(t.Changes)
			if cursor.Time <= feed.Through && len(changes) > 0 {
				feed.Transactions = append(feed.Transactions, model.FeedTransaction{Attempt: cursor.AttemptNonce, Annotation: t.Annotation, Changes: changes})
			}
		}
	}
	l.feeds = append(l.feeds, feed)
}

func (c *codec) decodeCursor(text string) feedcursor.Cursor {
	cursor, _, err := feedcursor.Parse(text)
	if err != nil {
		c.failf("%w", err)
	}
	return cursor
}

func (c *codec) decodeChanges(changes []*wire.FeedChange) (decoded []model.Change) {
	for _, change := range changes {
		if _, found := c.findKey(change.Key); !found && !strings.HasPrefix(change.Key, keyspace.SystemPrefix) {
			continue
		}
		// The effect of the writes and adds on an absent object.
		created := &wire.SnapshotObject{Key: change.Key, Content: change.Content}
		for _, add := range change.Adds {
			created.Counters = append(created.Counters, &wire.SnapshotCounter{Name: add.Counter, Value: add.Delta})
		}
		next := model.Change{Key: c.decodeKey(change.Key), IsDeleted: change.IsDeleted, Deltas: c.decodeCounters(created)}
		if change.IsWritten {
			next.Body = c.decodeSnapshotObject(created).Body
		}
		decoded = append(decoded, next)
	}
	return decoded
}
