// Package timemarker dates the change feed. One server takes the feed's latest cursor each second, reads the wall clocks of a
// shard's replicas, and commits both as a wire.TimeMarker. A restore to a time selects by those markers alone.
package timemarker

import (
	"context"
	"errors"
	"slices"
	"time"

	"github.com/dalmoor-freight/qgraph/internal/base/committime"
	"github.com/dalmoor-freight/qgraph/internal/base/feedcursor"
	"github.com/dalmoor-freight/qgraph/internal/base/keyspace"
	"github.com/dalmoor-freight/qgraph/internal/base/wire"
	"github.com/dalmoor-freight/qgraph/internal/client/changefeed"
	"github.com/dalmoor-freight/qgraph/internal/client/txn"
)

// Interval is the time between two calls of Committer.Step.
const Interval = time.Second

// Committer commits the markers. Several may run at once, as after a change of leader: the cursors of the markers still ascend.
type Committer struct {
	Engine *txn.Engine
	Feed   changefeed.Client
	// ReadClocks returns one reading for each replica.
	ReadClocks func(context.Context) []ClockReading

	// lastIdle is the last cursor that followed no change but the stored marker. It is nil if that marker is more recent.
	lastIdle *wire.TimedCursor
}

// Step commits a marker, unless the previous marker is the last change. So an idle cluster writes nothing, and its feed does not grow.
func (c *Committer) Step(ctx context.Context) error {
	current, err := c.takeCursor(ctx)
	if err != nil {
		return err
	}
	isIdle := current.Cursor == c.lastIdle.GetCursor()
	if !isIdle {
		if isIdle, err = c.commitUnlessIdle(ctx, current); err != nil {
			return err
		}
	}
	c.lastIdle = nil
	if isIdle {
		c.lastIdle = current
	}
	return nil
}

func (c *Committer) takeCursor(ctx context.Context) (*wire.TimedCursor, error) {
	startedAt := time.Now()
	page, err := c.Feed.ReadPage(ctx, &wire.ReadFeedRequest{After: feedcursor.Latest})
	if err != nil {
		return nil, err
	}
	earliest, latest, err := boundInterval(startedAt, c.ReadClocks(ctx))
	return &wire.TimedCursor{Cursor: page.Cursor, StartedAtUs: earliest, FinishedAtUs: latest}, err
}

func (c *Committer) commitUnlessIdle(ctx context.Context, current *wire.TimedCursor) (isIdle bool, _ error) {
	err := c.Engine.Run(ctx, txn.Options{AllowSystemKeys: true}, func(tx *txn.Tx) error {
		objects, err := tx.GetMany(keyspace.TimeMarkerKey)
		if err != nil {
			return err
		}
		var stored wire.TimeMarker
		if wire.Decode(objects[0].Value, &stored) != nil { // an administrator has overwritten it
			stored.Current = nil
		}
		previous := stored.Current.GetCursor()
		isIdle, err = c.hasOnlyMarkerBetween(ctx, previous, current.Cursor, objects[0].Version())
		if err != nil || isIdle {
			return err
		}
		marker := &wire.TimeMarker{Current: current}
		if c.lastIdle.GetCursor() > previous { // otherwise another leader has passed it, perhaps with an earlier time
			marker.LastIdle = c.lastIdle
		}
		return tx.Put(keyspace.TimeMarkerKey, wire.Encode(marker))
	})
	return isIdle, err
}

// hasOnlyMarkerBetween reports whether the marker with the cursor previous and the given version is the only change up to current.
func (c *Committer) hasOnlyMarkerBetween(ctx context.Context, previous, current string, version uint64) (bool, error) {
	// A version is the microsecond of its commit (P4). This test spares a busy cluster the read below.
	if end, _, err := feedcursor.Parse(current); err != nil || previous == "" || committime.ToMicroseconds(end.Time) > version {
		return false, err
	}
	// Other commits may lie between a marker's cursor and its own commit.
	page, err := c.Feed.ReadPage(ctx, &wire.ReadFeedRequest{After: previous, IsComplete: true, Limit: 2})
	if errors.Is(err, txn.ErrCursorExpired) {
		return true, nil // the cluster has been idle for the whole retention
	} else if err != nil {
		return false, err
	}
	return !slices.ContainsFunc(page.Transactions, func(t *wire.FeedTransaction) bool {
		return t.Cursor <= current && t.Changes[0].Key != keyspace.TimeMarkerKey
	}), nil
}
