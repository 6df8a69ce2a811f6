package chaos

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"path/filepath"
	"slices"
	"strconv"
	"sync"
	"time"

	"github.com/dalmoor-freight/qgraph"
	"github.com/dalmoor-freight/qgraph/internal/admin/archive"
	"github.com/dalmoor-freight/qgraph/internal/admin/backup"
	"github.com/dalmoor-freight/qgraph/internal/admin/objectstore"
	"github.com/dalmoor-freight/qgraph/internal/testing/replay"
)

const (
	backupPointCount = 20
	markerInterval   = 20 * time.Millisecond
)

// BackupResult describes the checked states of a continuous backup.
type BackupResult struct {
	PointCount int `json:"point_count"`
	// UnmarkedCount is the number of times that the archive refused for a lack of time markers. The check used the marker that it named.
	UnmarkedCount int `json:"unmarked_count"`
	// MaxAge is the longest time from a commit that a state lacks to the time that was asked for.
	MaxAge time.Duration `json:"max_age_ns"`
}

// backupAudit runs a continuous backup. It compares states of the archive with prefixes of the change feed, and their
// ends with the times of markers, which are commits of its own.
type backupAudit struct {
	feed       *feedAudit
	writer     archive.Writer
	stopWrites context.CancelFunc
	tasks      sync.WaitGroup
	markers    []marker // by number
}

// marker has the times around a commit. acknowledgedAt is zero if it failed.
type marker struct{ startedAt, acknowledgedAt time.Time }

// startBackupAudit returns nil without Config.BacksUp, and otherwise once the archive has a full backup.
func (r *run) startBackupAudit(ctx context.Context, feed *feedAudit) (*backupAudit, error) {
	if !r.config.BacksUp {
		return nil, nil //nolint:nilnil // finish accepts nil
	} else if feed == nil {
		return nil, errors.New("checking a continuous backup needs the change feed, and no shared prefix")
	}
	store, err := objectstore.Open(filepath.Join(r.config.OutputDirectory, "archive-"+feed.consumerName))
	if err != nil {
		return nil, err
	}
	a := &backupAudit{feed: feed, writer: archive.Writer{
		Archive: &archive.Archive{Store: store}, FullInterval: r.config.Duration / 3,
		RangeBytes: 64 << 10, // so that this load needs several ranges at once
		Report:     func(message string) { r.logger.Print("backup: ", message) },
	}}
	if a.writer.Session, err = r.connectSession(ctx); err != nil {
		return nil, err
	}
	ctx, a.stopWrites = context.WithCancel(ctx)
	a.tasks.Go(func() {
		defer a.writer.Session.Close()
		if err := a.writer.Run(ctx); err != nil {
			r.addFailure(promiseBackup, err)
		}
	})
	waitCtx, cancel := context.WithTimeout(ctx, recoveryTimeout)
	defer cancel()
	if err := retryUntilSuccess(waitCtx, func() error {
		point, err := a.writer.Archive.FindPoint(waitCtx, archive.Selector{})
		if err == nil && point.GetCompleteTime().IsZero() {
			return errors.New("the archive has no time marker after its full backup")
		}
		return err
	}); err != nil {
		a.stopWrites()
		return nil, err
	}
	a.tasks.Go(func() { a.writeMarkers(ctx) })
	return a, nil
}

func (a *backupAudit) getMarkerKey() string { return a.feed.run.load.prefix + "backup-marker" }

func (a *backupAudit) writeMarkers(ctx context.Context) {
	for ; ctx.Err() == nil; sleep(ctx, markerInterval) {
		next := marker{startedAt: time.Now()}
		// No timeout leaves an attempt pending, which could commit after the final export.
		err := a.feed.client.Update(context.WithoutCancel(ctx), func(tx *qgraph.Tx) error {
			return tx.Put(a.getMarkerKey(), []byte(strconv.Itoa(len(a.markers))))
		})
		if err == nil {
			next.acknowledgedAt = time.Now()
		}
		a.markers = append(a.markers, next)
	}
}

// finish follows the last fault. It accepts a nil a.
func (a *backupAudit) finish(ctx context.Context) {
	if a == nil {
		return
	}
	r, endedAt := a.feed.run, time.Now()
	a.stopWrites()
	a.tasks.Wait()
	random, startedAt := rand.New(rand.NewPCG(r.config.Seed, 0)), a.markers[0].startedAt
	times := make([]time.Time, backupPointCount)
	for i := range times {
		times[i] = startedAt.Add(time.Duration(random.Int64N(int64(endedAt.Sub(startedAt)))))
	}
	slices.SortFunc(times, time.Time.Compare)
	r.report.Backup = &BackupResult{}
	if err := errors.Join(a.checkPoints(ctx, times, r.report.Backup), a.feed.client.DeleteConsumer(ctx, a.writer.GetConsumerName())); err != nil {
		r.addFailure(promiseBackup, err)
	}
}

func (a *backupAudit) checkPoints(ctx context.Context, times []time.Time, result *BackupResult) error {
	var expected replay.Store
	prefix, after, lastMarker := a.feed.run.load.prefix, a.feed.firstCursor, -1
	for _, asOf := range times {
		point, err := a.writer.Archive.FindPoint(ctx, archive.Selector{Time: asOf})
		if unmarked, found := errors.AsType[*archive.UnmarkedTimeError](err); found && unmarked.EarlierCursor != "" { // a shard was down
			result.UnmarkedCount++
			point, err = a.writer.Archive.FindPoint(ctx, archive.Selector{Cursor: unmarked.EarlierCursor})
		}
		if err != nil {
			return err
		}
		for hasMore := true; hasMore; {
			page, err := a.feed.client.ReadChanges(ctx, qgraph.ChangesOptions{After: after, Prefixes: []string{prefix}})
			hasMore = page.HasMore
			for _, transaction := range page.Transactions {
				if !point.ContainsTransaction(transaction.Cursor) {
					hasMore = false
					break
				}
				if change := transaction.Changes[0]; change.Key == a.getMarkerKey() {
					lastMarker, _ = strconv.Atoi(string(change.Object.Value))
				}
				err, after = errors.Join(err, expected.ApplyTransaction(transaction)), transaction.Cursor
			}
			if err != nil {
				return err
			}
		}
		var exported bytes.Buffer
		archived := &archive.Replay{Point: point, MemoryBytes: archive.DefaultMemoryBytes, Progress: backup.SilentProgress{}}
		if _, err = archived.Export(ctx, backup.ExportOptions{Prefix: prefix, Format: backup.JSONLines}, backup.Destination{Stream: &exported}); err == nil {
			err = errors.Join(expected.CompareExport(exported.Bytes()), a.checkMarkers(point, asOf, lastMarker, result))
		}
		if err != nil {
			return fmt.Errorf("as of %v, where %s: %w", asOf, point.Describe(), err)
		}
		result.PointCount++
	}
	return nil
}

// checkMarkers takes the number of the last marker that point has, or -1.
func (a *backupAudit) checkMarkers(point *archive.Point, asOf time.Time, lastMarker int, result *BackupResult) error {
	if lastMarker >= 0 && a.markers[lastMarker].startedAt.After(asOf) {
		return fmt.Errorf("it has a commit that began at %v", a.markers[lastMarker].startedAt)
	}
	for _, missing := range a.markers[lastMarker+1:] {
		if missing.acknowledgedAt.IsZero() {
			continue
		}
		if result.MaxAge = max(result.MaxAge, asOf.Sub(missing.acknowledgedAt)); missing.acknowledgedAt.Before(point.GetCompleteTime()) {
			return fmt.Errorf("it lacks a commit that was acknowledged at %v", missing.acknowledgedAt)
		}
	}
	return nil
}
