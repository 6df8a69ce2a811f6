package archive

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"sync"
	"time"

	"github.com/dalmoor-freight/qgraph/internal/admin/backup"
	"github.com/dalmoor-freight/qgraph/internal/base/cmdline"
	"github.com/dalmoor-freight/qgraph/internal/base/feedcursor"
	"github.com/dalmoor-freight/qgraph/internal/base/wire"
	"github.com/dalmoor-freight/qgraph/internal/client/changefeed"
	"github.com/dalmoor-freight/qgraph/internal/client/session"
)

// Defaults of Writer.
const (
	DefaultFullInterval = 24 * time.Hour
	DefaultRetention    = 7 * 24 * time.Hour
)

const (
	minRetryDelay = 200 * time.Millisecond
	maxRetryDelay = 2 * time.Second
	// stopTimeout bounds the last uploads of a Writer that is told to stop.
	stopTimeout = 10 * time.Second
)

// Writer keeps an archive up to date. It is a client of the cluster, so an archive that is slow or unreachable delays
// nothing else. Its tasks follow the feed (tail.go), write full backups (full.go), delete expired files (retention.go),
// replace lost ones (repair.go) and damaged ones (scrub.go), and publish its position (consumer.go).
type Writer struct {
	Archive *Archive
	// Session needs the admin right.
	Session *session.Session
	// FullInterval is the time between two full backups.
	FullInterval time.Duration
	// Retention is how far back the archive can restore. Files that only earlier times need are deleted. Zero keeps all.
	Retention time.Duration
	// RangeBytes is the size of the ranges of the feed that are read in parallel, and scales that of files. Zero is the default.
	RangeBytes int
	// Report gets the events that an operator should know of. It is called concurrently.
	Report func(message string)

	feed         changefeed.Client
	serverCount  int // at the start
	clusterID    uint64
	consumerFile file
	coverage     sharedCoverage
	scrub        scrubState
	// lostGapStarts has the gap.after of each gap that has been reported, and cannot be repaired.
	lostGapStarts sync.Map
	// markerFiles has, by formatMarker, each file with only a time marker that has been written or listed.
	markerFiles sync.Map
	// firstFull is the cursor that checkEarlierStates has last found.
	firstFull string
	// damagedFulls has the errors of verifyFull that are errDamagedFull, by name. Only writeFullBackups uses it.
	damagedFulls map[string]error
	// fullRequests asks for a full backup, unless the archive can restore. publishRequests asks for publishPosition.
	fullRequests, publishRequests chan struct{}
}

// Run returns nil once ctx has ended and the commits until then are archived. After its start, it repeats what fails,
// unless its session has moved to another cluster.
func (w *Writer) Run(ctx context.Context) error {
	lastFull, err := w.start(ctx)
	if err != nil {
		return err
	}
	stopCtx, cancelStop := context.WithCancel(context.WithoutCancel(ctx))
	defer cancelStop()
	defer context.AfterFunc(ctx, func() { time.AfterFunc(stopTimeout, cancelStop) })()
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	var tasks, publisher sync.WaitGroup
	tasks.Go(func() { lastFull = w.writeFullBackups(ctx, lastFull) })
	tasks.Go(func() { w.repeatCheck(ctx, w.checkEarlierStates) })
	tasks.Go(func() { w.repeatCheck(ctx, w.scrubChanges) })
	tasks.Go(func() {
		w.repeatCheck(ctx, w.checkLatestState)
		_, _ = w.checkLatestState(stopCtx) // after a failure, the coverage has the result of the previous check
	})
	tasksDone := make(chan struct{})
	publisher.Go(func() { w.runPublisher(stopCtx, tasksDone) })
	clusterErr := w.runTail(stopCtx, ctx.Done())
	if clusterErr != nil {
		cancel()
		cancelStop()
	}
	isArchived := stopCtx.Err() == nil
	tasks.Wait()
	close(tasksDone)
	publisher.Wait()
	if clusterErr != nil {
		return clusterErr
	}
	w.deleteSupersededConsumer(stopCtx)
	if !isArchived {
		return fmt.Errorf("the last commits were not archived within %v; the next run continues with them", stopTimeout)
	}
	if lastFull.cursor == "" || !w.coverage.get().canRestore() {
		return errors.New("interrupted before a full backup was complete, so the archive cannot restore the latest state; run the command again")
	}
	return nil
}

// start checks that the archive suits the cluster, starts the cluster's change feed if necessary, and finds where the
// archive ends. lastFull is zero unless it has a full backup from which the Writer's recipients can restore.
func (w *Writer) start(ctx context.Context) (lastFull file, _ error) {
	w.feed, w.fullRequests, w.publishRequests = changefeed.Client{Runtime: w.Session}, make(chan struct{}, 1), make(chan struct{}, 1)
	layout, err := backup.FetchSupportedLayout(ctx, w.Session)
	w.serverCount = len(layout.GetServers())
	if err != nil {
		return lastFull, err
	}
	w.clusterID = layout.GetClusterId()
	fulls, err := w.Archive.listFiles(ctx, fullDirectory, "")
	if err != nil {
		return lastFull, err
	}
	position, changes, err := w.Archive.findEndOfChanges(ctx, fulls)
	if err != nil {
		return lastFull, err
	}
	records, err := w.Archive.listFiles(ctx, recipientsDirectory, "")
	if err != nil {
		return lastFull, err
	}
	files := slices.Concat(fulls, changes, records)
	if err := w.checkOwnFiles(files); err != nil {
		return lastFull, err
	}
	if err := w.enableFeed(ctx, layout); err != nil {
		return lastFull, err
	}
	present, err := w.takeCut(ctx)
	if err != nil {
		return lastFull, err
	}
	initial := coverage{position: present.cursor}
	if len(fulls) > 0 {
		lastFull = fulls[len(fulls)-1]
		initial = coverage{position: position, lastFull: lastFull.cursor}
		if len(findGaps(lastFull, changes, position)) > 0 {
			initial.missingThrough = position
		}
	}
	w.coverage.update(func(c *coverage) { *c = initial })
	if len(w.Archive.Recipients) > 0 {
		since, err := w.recordRecipients(ctx, records)
		if err != nil {
			return lastFull, fmt.Errorf("record the keys of --encrypt-to: %w", err)
		} else if lastFull.cursor != "" && lastFull.compare(since) < 0 {
			w.Report("the keys of --encrypt-to have changed since the last full backup; starting another, before which a restore needs a former key too")
			lastFull = file{}
		}
	}
	if err := w.recordLocation(ctx, present); err != nil {
		return lastFull, fmt.Errorf("record the location of the archive: %w", err)
	}
	if err := w.loadConsumerFile(ctx, present); err != nil {
		return lastFull, fmt.Errorf("store the name of the consumer in the archive: %w", err)
	}
	w.publishPosition(ctx)
	w.Report(cmdline.FormatInline("status") + " shows the lag as that of consumer " + w.GetConsumerName())
	if slices.ContainsFunc(files, func(f file) bool { return f.isVersion1 }) {
		return lastFull, w.deleteVersion1Consumer(ctx, files)
	}
	return lastFull, nil
}

// checkOwnFiles fails unless the Writer may add to files.
func (w *Writer) checkOwnFiles(files []file) error {
	for _, f := range files {
		if err := checkSameCluster(getClusterID(f.cursor), w.clusterID); err != nil {
			return err
		} else if f.isEncrypted && len(w.Archive.Recipients) == 0 {
			return errors.New("the archive is encrypted; give its public key with --encrypt-to")
		}
	}
	return nil
}

func (w *Writer) enableFeed(ctx context.Context, layout *wire.Layout) error {
	if layout.RetainsChanges() {
		return nil
	}
	retention := &wire.ChangeRetention{MaxAgeMs: uint64(wire.DefaultRetentionAge.Milliseconds()), MaxBytes: wire.DefaultRetentionBytes, KeepsExisting: true}
	if err := w.Session.SetChangeRetention(ctx, retention); err != nil {
		return err
	}
	w.Report("enabled the change feed, which each server keeps on its disk; " + cmdline.FormatInline("changes enable") + " sets its limits")
	return nil
}

var errOtherCluster = errors.New("choose another directory or prefix")

// checkSameCluster precedes every file, because a session follows its cluster to a promoted copy.
func checkSameCluster(archived, connected uint64) error {
	if archived != connected {
		return fmt.Errorf("the archive belongs to cluster %016x, and this is cluster %016x; %w", archived, connected, errOtherCluster)
	}
	return nil
}

// findEndOfChanges returns the files of changes after the last of fulls that any follow, and the cursor of the last one.
// That precedes later full backups if the last Writer stopped while it lagged.
func (a *Archive) findEndOfChanges(ctx context.Context, fulls []file) (position string, changes []file, err error) {
	if len(fulls) == 0 {
		fulls = []file{{}}
	}
	for index := len(fulls) - 1; index >= 0 && len(changes) == 0 && err == nil; index-- {
		position = fulls[index].cursor
		changes, err = a.listFiles(ctx, changesDirectory, position)
	}
	if len(changes) > 0 {
		position = changes[len(changes)-1].cursor
	}
	return position, changes, err
}

// takeCut returns the latest cursor, with times on the Writer's clock.
func (w *Writer) takeCut(ctx context.Context) (cut, error) {
	startedAt := time.Now()
	page, err := w.feed.ReadPage(ctx, &wire.ReadFeedRequest{After: feedcursor.Latest})
	if err == nil {
		err = checkSameCluster(w.clusterID, getClusterID(page.Cursor))
	}
	return cut{page.GetCursor(), startedAt, time.Now().Add(time.Microsecond)}, err // a name's times are rounded down
}

// repeatUntilSuccess reports the failures of step once a minute, and their end. It returns false if ctx has ended.
func (w *Writer) repeatUntilSuccess(ctx context.Context, action string, maxDelay time.Duration, step func() error) bool {
	const reportInterval = time.Minute
	var reportedAt time.Time
	for delay := minRetryDelay; ; delay = min(2*delay, maxDelay) {
		err := step()
		switch {
		case err == nil && !reportedAt.IsZero():
			w.Report("can " + action + " again")
			return true
		case err == nil:
			return true
		case ctx.Err() == nil && time.Since(reportedAt) > reportInterval:
			reportedAt = time.Now()
			w.Report(fmt.Sprintf("cannot %s; retrying: %v", action, err))
		}
		if w.Session.Sleep(ctx, delay, nil) != nil {
			return false
		}
	}
}
