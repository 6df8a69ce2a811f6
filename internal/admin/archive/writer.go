package archive

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"io"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/dalmoor-freight/qgraph/internal/admin/backup"
	"github.com/dalmoor-freight/qgraph/internal/base/feedcursor"
	"github.com/dalmoor-freight/qgraph/internal/base/wire"
	"github.com/dalmoor-freight/qgraph/internal/client/changefeed"
	"github.com/dalmoor-freight/qgraph/internal/client/session"
	"github.com/dalmoor-freight/qgraph/internal/client/txn"
)

// Defaults of Writer.
const (
	DefaultFullInterval = 24 * time.Hour
	DefaultRetention    = 7 * 24 * time.Hour
)

const (
	// functionsInterval is how soon a deployment is archived.
	functionsInterval = 5 * time.Second
	minRetryDelay     = 200 * time.Millisecond
	// A full backup that has failed is repeated after a delay that doubles up to maxFullRetryDelay.
	maxFullRetryDelay = time.Minute
	maxRetryDelay     = 2 * time.Second
	// stopTimeout bounds the last upload of a Writer that is told to stop.
	stopTimeout = 10 * time.Second
)

// Writer keeps an archive up to date. It is a client of the cluster, so an archive that is slow or unreachable delays
// nothing else. Its position is the cursor of a consumer, which shows its lag.
type Writer struct {
	Archive *Archive
	// Session needs the admin right.
	Session      *session.Session
	ConsumerName string
	// FullInterval is the time between two full backups.
	FullInterval time.Duration
	// Retention is how far back the archive can restore. Files that only earlier times need are deleted. Zero keeps all.
	Retention time.Duration
	// Report gets the events that an operator should know of. It is called concurrently.
	Report func(message string)

	feed      changefeed.Client
	clusterID uint64
	// fullRequests asks for a full backup at once.
	fullRequests chan struct{}
	// writtenFullCursor is that of the last full backup of this run. It is nil if there is none, or the archive has lost it.
	writtenFullCursor atomic.Pointer[string]
	// interruptionCount is the number of periods without cuts that have ended in this run.
	interruptionCount atomic.Uint64
}

// Run returns nil once ctx has ended and the commits until then are archived. After its start, it repeats what fails.
func (w *Writer) Run(ctx context.Context) error {
	w.feed, w.fullRequests = changefeed.Client{Runtime: w.Session}, make(chan struct{}, 1)
	tail, lastFull, err := w.findStart(ctx)
	if err != nil {
		return err
	}
	tailCtx, stopTail := context.WithCancel(context.WithoutCancel(ctx))
	defer stopTail()
	defer context.AfterFunc(ctx, func() { time.AfterFunc(stopTimeout, stopTail) })()
	var tasks sync.WaitGroup
	tasks.Go(func() { lastFull = w.writeFullBackups(ctx, lastFull) })
	functionsDone := make(chan struct{}) // the last cut must follow the last file of functions, or no restore would use that
	tasks.Go(func() {
		defer close(functionsDone)
		w.writeFunctions(tailCtx, ctx)
	})
	tasks.Go(func() { tail.takeCuts(tailCtx, functionsDone) })
	tail.writeChanges(tailCtx)
	if tasks.Wait(); tailCtx.Err() != nil {
		return fmt.Errorf("the last commits were not archived within %v; the next run continues with them", stopTimeout)
	}
	if lastFull.cursor == "" || lastFull.cursor < tail.gapEnd || !tail.canRestore(tailCtx) {
		return errors.New("interrupted before a full backup was complete, so the archive cannot restore the latest state; run the command again")
	}
	return nil
}

// findStart checks that the archive suits the cluster, starts the cluster's change feed if necessary, and finds where the
// archive ends. lastFull is zero unless it has a full backup from which the Writer's recipients can restore.
func (w *Writer) findStart(ctx context.Context) (_ *tail, lastFull file, _ error) {
	response, err := w.Session.CallAdmin(ctx, &wire.AdminRequest{GetLayout: true})
	if err != nil {
		return nil, lastFull, err
	}
	files, err := w.Archive.listFiles(ctx, fullDirectory, "")
	if err != nil {
		return nil, lastFull, err
	} else if len(files) > 0 {
		lastFull = files[len(files)-1]
	}
	position, changes, err := w.Archive.findEndOfChanges(ctx, files)
	if err != nil {
		return nil, lastFull, err
	}
	records, err := w.Archive.listFiles(ctx, recipientsDirectory, "")
	if err != nil {
		return nil, lastFull, err
	}
	w.clusterID = response.Layout.GetClusterId()
	for _, f := range slices.Concat(files, changes, records) {
		if err := checkSameCluster(getClusterID(f.cursor), w.clusterID); err != nil {
			return nil, lastFull, err
		} else if f.isEncrypted && len(w.Archive.Recipients) == 0 {
			return nil, lastFull, errors.New("the archive is encrypted; give its public key with --encrypt-to")
		}
	}
	if !response.Layout.RetainsChanges() {
		retention := &wire.ChangeRetention{MaxAgeMs: uint64(wire.DefaultRetentionAge.Milliseconds()), MaxBytes: wire.DefaultRetentionBytes}
		if err := w.Session.SetChangeRetention(ctx, retention); errors.Is(err, txn.ErrInvalid) && !response.Layout.HasVersion(wire.Version2) {
			return nil, lastFull, fmt.Errorf("a continuous backup needs cluster version 2, which starts once every server runs this release; "+
				"`qgraph status` shows the servers' versions: %w", err)
		} else if err != nil {
			return nil, lastFull, err
		}
		w.Report("enabled the change feed, which each server keeps on its disk; `qgraph changes enable` sets its limits")
	}
	t := &tail{Writer: w, cuts: make(chan queuedCut, maxQueuedCutCount), position: position, lastFullCursor: lastFull.cursor}
	if lastFull.cursor == "" {
		first, err := w.takeCut(ctx)
		if t.position = first.cursor; err != nil {
			return nil, lastFull, err
		}
	}
	t.readPosition = t.position
	if len(w.Archive.Recipients) > 0 {
		since, err := w.recordRecipients(ctx, records)
		if err != nil {
			return nil, lastFull, fmt.Errorf("record the keys of --encrypt-to: %w", err)
		} else if lastFull.cursor != "" && lastFull.compare(since) < 0 {
			w.Report("the keys of --encrypt-to have changed since the last full backup; starting another, before which a restore needs a former key too")
			lastFull = file{}
		}
	}
	return t, lastFull, nil
}

// checkSameCluster precedes every file, because a session follows its cluster to a restored copy.
func checkSameCluster(archived, connected uint64) error {
	if archived != connected {
		return fmt.Errorf("the archive belongs to cluster %016x, and this is cluster %016x; choose another directory or prefix", archived, connected)
	}
	return nil
}

// findEndOfChanges returns the files of changes after the last of fulls that any follow, and the cursor that they reach.
// That precedes later full backups if the last Writer stopped while it lagged.
func (a *Archive) findEndOfChanges(ctx context.Context, fulls []file) (position string, changes []file, err error) {
	if len(fulls) == 0 {
		fulls = []file{{}}
	}
	for index := len(fulls) - 1; index >= 0 && len(changes) == 0 && err == nil; index-- {
		changes, err = a.listFiles(ctx, changesDirectory, fulls[index].cursor)
		position = findEnd(fulls[index].cursor, changes)
	}
	return position, changes, err
}

// findEnd returns the cursor that files reach from position without a gap.
func findEnd(position string, files []file) string {
	for _, f := range files {
		if f.after <= position {
			position = f.cursor
		}
	}
	return position
}

// takeCut is a barrier without the pause of commits (H6).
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

// writeFullBackups returns the last complete one when ctx ends.
func (w *Writer) writeFullBackups(ctx context.Context, last file) file {
	dueAt := last.finishedAt.Add(w.FullInterval)
	if now := time.Now(); last.finishedAt.After(now) { // the clock has been set back, so the age of last is unknown
		dueAt = now
	}
	for {
		nextExpiry := w.enforceRetention(ctx)
		select {
		case <-ctx.Done():
			return last
		case <-nextExpiry:
			continue
		case <-w.fullRequests:
		case <-time.After(time.Until(dueAt)):
		}
		writeFull := func() error {
			written, err := w.writeFullBackup(ctx)
			if err == nil {
				last, dueAt = written, written.finishedAt.Add(w.FullInterval)
			} else {
				w.enforceRetention(ctx) // the archive's disk may be full
			}
			return err
		}
		w.repeatUntilSuccess(ctx, "write a full backup", maxFullRetryDelay, writeFull)
	}
}

func (w *Writer) writeFullBackup(ctx context.Context) (full file, err error) {
	err = backup.WithCapture(ctx, w.Session, func(captured *backup.Capture) error {
		if err := checkSameCluster(w.clusterID, captured.ClusterID); err != nil {
			return err
		}
		cursor := feedcursor.NewAfter(captured.GetCut()).Format(captured.ClusterID)
		full = file{directory: fullDirectory, cut: cut{cursor, captured.StartedAt, captured.FinishedAt.Add(time.Microsecond)}}
		var summary *wire.BackupSummary
		err := w.Archive.putStreamed(ctx, full, func(output io.Writer) (err error) {
			summary, err = captured.WriteBackup(ctx, output, backup.SilentProgress{})
			return err
		})
		if err == nil {
			w.writtenFullCursor.Store(&cursor)
			w.Report(fmt.Sprintf("wrote a full backup of %d objects as of %s in %v",
				summary.ObjectCount, changefeed.FormatTime(full.finishedAt), time.Since(full.startedAt).Round(time.Millisecond)))
		}
		return err
	})
	return full, err
}

// writeFunctions archives the deployed functions whenever they have changed. They are not in the change feed.
// It makes one last attempt after runCtx has ended.
func (w *Writer) writeFunctions(ctx, runCtx context.Context) {
	uploads := make(chan func() error, maxQueuedCutCount) // they keep their cuts while the archive is unreachable
	go w.pollFunctions(ctx, runCtx, uploads)
	var err error
	for upload := range uploads {
		if err == nil && !w.repeatUntilSuccess(runCtx, "archive the functions", functionsInterval, upload) {
			err = upload()
		}
	}
	if err != nil {
		w.Report(fmt.Sprintf("cannot archive the functions until the next run: %v", err))
	}
}

// pollFunctions queues an upload for each new state of the functions, also while an earlier upload blocks. It repeats
// an unchanged state after an interruption of the cuts, which shows checkFunctionsKnown that none changed then. It polls
// once more after runCtx has ended, and then closes uploads.
func (w *Writer) pollFunctions(ctx, runCtx context.Context, uploads chan<- func() error) {
	defer close(uploads)
	var lastQueued *wire.FunctionCatalog
	var lastDeployments []*wire.FunctionDeployment
	var lastInterruptionCount uint64
	queueIfChanged := func() error {
		interruptionCount := w.interruptionCount.Load()
		catalog, err := backup.FetchFunctionCatalog(ctx, w.Session)
		isUnchanged := lastQueued != nil && wire.Equal(catalog, lastQueued)
		if err != nil || isUnchanged && interruptionCount == lastInterruptionCount {
			return err
		}
		deployments := lastDeployments
		if !isUnchanged {
			if deployments, err = backup.FetchDeployments(ctx, w.Session); err != nil {
				return err
			}
		}
		// The times follow the fetch, so that the file has no change after them.
		latest, err := backup.FetchFunctionCatalog(ctx, w.Session)
		if err != nil {
			return err
		}
		current, err := w.takeCut(ctx)
		if err != nil {
			return err
		}
		if isUnchanged { // the repeated file must not hide a change while takeCut was blocked
			if latest, err = backup.FetchFunctionCatalog(ctx, w.Session); err != nil || !wire.Equal(latest, catalog) {
				return err
			}
		}
		lastQueued, lastDeployments, lastInterruptionCount = cmp.Or(catalog, &wire.FunctionCatalog{}), deployments, interruptionCount
		uploads <- func() error {
			return w.Archive.putFunctions(ctx, file{directory: functionsDirectory, cut: current, after: describeLastChange(latest)}, deployments)
		}
		return nil
	}
	for w.repeatUntilSuccess(runCtx, "read the functions", functionsInterval, queueIfChanged) && w.Session.Sleep(runCtx, functionsInterval, nil) == nil {
	}
	if err := queueIfChanged(); err != nil {
		w.Report(fmt.Sprintf("cannot read the functions until the next run: %v", err))
	}
}

func (a *Archive) putFunctions(ctx context.Context, f file, deployments []*wire.FunctionDeployment) error {
	ctx, cancel := context.WithTimeout(ctx, stallTimeout)
	defer cancel()
	return a.putBuffered(ctx, f, func(output io.Writer) error {
		functions := backup.NewFileWriter(output)
		if err := functions.WriteDeployments(deployments); err != nil {
			return err
		}
		return functions.WriteSummary(&wire.BackupSummary{StartedAt: f.startedAt.Unix()})
	})
}
