package timemarker_test

import (
	"context"
	"slices"
	"testing"
	"time"

	"github.com/dalmoor-freight/qgraph/internal/admin/devcluster"
	"github.com/dalmoor-freight/qgraph/internal/base/feedcursor"
	"github.com/dalmoor-freight/qgraph/internal/base/keyspace"
	"github.com/dalmoor-freight/qgraph/internal/base/wire"
	"github.com/dalmoor-freight/qgraph/internal/client/changefeed"
	"github.com/dalmoor-freight/qgraph/internal/client/session"
	"github.com/dalmoor-freight/qgraph/internal/client/txn"
	"github.com/dalmoor-freight/qgraph/internal/server/timemarker"
	"github.com/dalmoor-freight/qgraph/internal/testing/clustertest"
	"github.com/dalmoor-freight/qgraph/internal/testing/knownbug"
)

func TestMain(m *testing.M) { clustertest.Main(m) }

func requireNoError(t *testing.T, err error) {
	t.Helper()
	if err != nil {
		t.Fatal(err)
	}
}

// readUntilIdle follows the complete feed from cursor until its last change is a marker, and three intervals pass without another.
func readUntilIdle(ctx context.Context, t *testing.T, feed changefeed.Client, cursor string) (markers []*wire.TimeMarker) {
	for isMarked := false; ; {
		page, err := feed.ReadPage(ctx, &wire.ReadFeedRequest{After: cursor, IsComplete: true, WaitMs: changefeed.ConvertDuration(3 * timemarker.Interval)})
		requireNoError(t, err)
		if cursor = page.Cursor; isMarked && len(page.Transactions) == 0 {
			return markers
		}
		for _, transaction := range page.Transactions {
			if isMarked = transaction.Changes[0].Key == keyspace.TimeMarkerKey; isMarked {
				content, marker := new(wire.Content), new(wire.TimeMarker)
				requireNoError(t, wire.Decode(transaction.Changes[0].Content, content))
				requireNoError(t, wire.Decode(content.Value, marker))
				markers = append(markers, marker)
			}
		}
	}
}

func startClusterWithFeed(t *testing.T) (context.Context, *session.Session) {
	local := clustertest.Start(t, devcluster.Config{ServerCount: 3, FaultTolerance: 1, ShardCount: 8})
	ctx, cancel := context.WithTimeout(t.Context(), time.Minute)
	t.Cleanup(cancel)
	connected, err := session.Connect(ctx, session.Config{Addresses: local.GetAddresses()})
	requireNoError(t, err)
	t.Cleanup(connected.Close)
	requireNoError(t, connected.SetChangeRetention(ctx, &wire.ChangeRetention{MaxAgeMs: 3_600_000, MaxBytes: wire.DefaultRetentionBytes}))
	return ctx, connected
}

func TestMarkersEncloseACommitAndStopWhileTheClusterIsIdle(t *testing.T) {
	ctx, connected := startClusterWithFeed(t)
	feed := changefeed.Client{Runtime: connected}
	readUntilIdle(ctx, t, feed, feedcursor.Earliest)
	idle, err := feed.ReadPage(ctx, &wire.ReadFeedRequest{After: feedcursor.Latest})
	requireNoError(t, err)

	startedAt := time.Now()
	requireNoError(t, connected.Engine.Run(ctx, txn.Options{}, func(tx *txn.Tx) error { return tx.Put("key", nil) }))
	acknowledgedAt := time.Now()
	markers := readUntilIdle(ctx, t, feed, idle.Cursor)
	page, err := feed.ReadPage(ctx, &wire.ReadFeedRequest{After: feedcursor.Earliest})
	if requireNoError(t, err); len(page.Transactions) != 1 {
		t.Fatalf("an application reads %v, expected only its own commit", page.Transactions)
	}
	commitCursor, before, after := page.Transactions[0].Cursor, markers[0].LastIdle, markers[len(markers)-1].Current
	if before == nil || before.Cursor >= commitCursor || before.StartedAtUs > acknowledgedAt.UnixMicro() {
		t.Errorf("the idle period ends with %v, expected a cursor before the commit %s of %v", before, commitCursor, acknowledgedAt)
	}
	if after.Cursor < commitCursor || after.FinishedAtUs < startedAt.UnixMicro() || after.StartedAtUs > time.Now().UnixMicro() {
		t.Errorf("the last marker is %v, expected a cursor after the commit %s of %v", after, commitCursor, startedAt)
	}
}

// The paused committer dates an old cursor with a late time, which an archive would take for a clock that was set back.
func TestFormerLeaderCommitsNoCursorThatAnotherMarkerHasPassed(t *testing.T) {
	ctx, connected := startClusterWithFeed(t)
	feed := changefeed.Client{Runtime: connected}
	readClocks := func(context.Context) []timemarker.ClockReading {
		return []timemarker.ClockReading{{WallTimeMs: time.Now().UnixMilli(), ReceivedAt: time.Now()}}
	}
	commitAndMark := func(committer *timemarker.Committer) {
		requireNoError(t, connected.Engine.Run(ctx, txn.Options{}, func(tx *txn.Tx) error { return tx.Put("key", nil) }))
		requireNoError(t, committer.Step(ctx))
	}
	paused := &timemarker.Committer{Engine: connected.Engine, Feed: feed, ReadClocks: func(ctx context.Context) []timemarker.ClockReading {
		commitAndMark(&timemarker.Committer{Engine: connected.Engine, Feed: feed, ReadClocks: readClocks})
		return readClocks(ctx)
	}}
	commitAndMark(paused)
	paused.ReadClocks = readClocks
	commitAndMark(paused)

	previous := ""
	for _, marker := range readUntilIdle(ctx, t, feed, feedcursor.Earliest) {
		for _, timed := range []*wire.TimedCursor{marker.LastIdle, marker.Current} {
			if timed != nil && timed.Cursor < previous {
				t.Errorf("the marker %v follows one with the cursor %s, expected ascending cursors", marker, previous)
			}
			previous = max(previous, timed.GetCursor())
		}
	}
}

// Without markers, restore --as-of refuses the times of an outage in which other shards have committed.
func TestMarkerIsCommittedWhileAnotherShardIsDown(t *testing.T) {
	const shardCount = 2
	local := clustertest.Start(t, devcluster.Config{ServerCount: 2, FaultTolerance: devcluster.NoFaultTolerance, ShardCount: shardCount})
	ctx, cancel := context.WithTimeout(t.Context(), 2*time.Minute)
	defer cancel()
	layout, err := local.GetCaller().FetchLayout(ctx, local.GetAddresses()...)
	requireNoError(t, err)
	markerShard := keyspace.FindShard(keyspace.TimeMarkerKey, shardCount)
	holder := slices.Index(local.GetAddresses(), layout.FindServer(layout.Shards[markerShard].Servers[0]).Address)
	connected, err := session.Connect(ctx, session.Config{Addresses: local.GetAddresses()[holder : holder+1]})
	requireNoError(t, err)
	defer connected.Close()
	requireNoError(t, connected.SetChangeRetention(ctx, &wire.ChangeRetention{MaxAgeMs: 3_600_000, MaxBytes: wire.DefaultRetentionBytes}))

	key := "key"
	for keyspace.FindShard(key, shardCount) != markerShard {
		key += "x"
	}
	committer := &timemarker.Committer{Engine: connected.Engine, Feed: changefeed.Client{Runtime: connected}, ReadClocks: func(context.Context) []timemarker.ClockReading {
		return []timemarker.ClockReading{{WallTimeMs: time.Now().UnixMilli(), ReceivedAt: time.Now()}}
	}}
	commitAndMark := func(markerTimeout time.Duration) error {
		requireNoError(t, connected.Engine.Run(ctx, txn.Options{}, func(tx *txn.Tx) error { return tx.Put(key, nil) }))
		markerCtx, cancelMarker := context.WithTimeout(ctx, markerTimeout)
		defer cancelMarker()
		return committer.Step(markerCtx)
	}
	requireNoError(t, commitAndMark(time.Minute))
	requireNoError(t, local.Kill(1-holder))
	knownbug.ExpectFailure(t, commitAndMark(5*time.Second))
}
