// Package backup writes a snapshot of a cluster as a backup file or as JSON Lines, and restores backup files.
package backup

import (
	"context"
	"errors"
	"fmt"
	"io"
	"os"
	"sync"
	"sync/atomic"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/dalmoor-freight/qgraph/internal/atomicfile"
	"github.com/dalmoor-freight/qgraph/internal/session"
	"github.com/dalmoor-freight/qgraph/internal/snapshot"
	"github.com/dalmoor-freight/qgraph/internal/txn"
	"github.com/dalmoor-freight/qgraph/internal/wire"
)

const (
	// Commits are recorded from the first pin to the last marker, so capturing is made short. Reading
	// competes with the applications, so it is not.
	captureConcurrency = 128
	readConcurrency    = 16
	chunkBytes         = 256 << 10
	maxAttemptCount    = 5
	restartDelay       = time.Second
	releaseTimeout     = 2 * time.Second
)

// Progress receives the progress of a command. Its methods may be called concurrently.
type Progress interface {
	// Start begins a step of total units, or of an unknown number if total is -1.
	Start(step string, total int64)
	Advance(count int)
	// Report gets an event that the operator should know of.
	Report(message string)
}

// Destination is where a backup or export goes: the file at Path, which appears only once it is complete
// and synced, or Stream if Path is empty.
type Destination struct {
	Path   string
	Stream io.Writer
}

// streamWriter notes whether a stream has output, which cannot be taken back for a restart.
type streamWriter struct {
	io.Writer
	hasOutput atomic.Bool
}

func (w *streamWriter) Write(data []byte) (int, error) {
	w.hasOutput.Store(true)
	return w.Writer.Write(data)
}

// writeWithRestarts calls write, and again with empty output if its snapshot is interrupted.
func (d Destination) writeWithRestarts(ctx context.Context, progress Progress, write func(io.Writer) error) error {
	stream := &streamWriter{Writer: d.Stream}
	for attempt := 1; ; attempt++ {
		var err error
		if d.Path == "" {
			err = write(stream)
		} else {
			err = writeAtomically(d.Path, write)
		}
		switch {
		case !errors.Is(err, snapshot.ErrInterrupted) && !errors.Is(err, txn.ErrUnavailable):
			return err
		case stream.hasOutput.Load():
			return fmt.Errorf("%w; the output is incomplete. With a file as its output, the command restarts by itself", err)
		case attempt == maxAttemptCount:
			return fmt.Errorf("%w, in the last of %d attempts; see `qgraph status`", err, attempt)
		}
		progress.Report(fmt.Sprintf("%v; starting again", err))
		select {
		case <-ctx.Done():
			return ctx.Err()
		case <-time.After(time.Duration(attempt) * restartDelay):
		}
	}
}

func writeAtomically(path string, write func(io.Writer) error) error {
	if info, err := os.Stat(path); err == nil && !info.Mode().IsRegular() {
		return fmt.Errorf("%s is not a regular file; - means standard output", path)
	}
	return atomicfile.Write(path, 0o600, write)
}

func runConcurrently(ctx context.Context, limit, count int, visit func(context.Context, int) error) error {
	group, groupCtx := errgroup.WithContext(ctx)
	group.SetLimit(limit)
	for index := 0; index < count && groupCtx.Err() == nil; index++ {
		group.Go(func() error { return visit(groupCtx, index) })
	}
	if err := group.Wait(); err != nil {
		return err
	}
	return ctx.Err()
}

// readSnapshot passes the objects with keys in [start, end) to visit, concurrently, in chunks.
func readSnapshot(ctx context.Context, connected *session.Session, start, end string, progress Progress, visit func([]*wire.SnapshotObject) error) (*snapshot.Snapshot, error) {
	taken, err := snapshot.New(ctx, snapshot.Config{
		Runtime: connected, Start: start, End: end,
		ForEach: func(ctx context.Context, count int, visit func(context.Context, int) error) error {
			return runConcurrently(ctx, captureConcurrency, count, visit)
		},
	})
	if err != nil {
		return nil, err
	}
	defer func() {
		releaseCtx, cancel := context.WithTimeout(context.WithoutCancel(ctx), releaseTimeout)
		defer cancel()
		taken.Release(releaseCtx)
	}()
	if err := taken.Capture(ctx); err != nil {
		return nil, err
	}
	defer startRenewing(ctx, taken)()
	progress.Start("reading shards", int64(taken.CountShards()))
	return taken, runConcurrently(ctx, readConcurrency, taken.CountShards(), func(ctx context.Context, shard int) error {
		defer progress.Advance(1)
		return readChunks(ctx, taken, shard, visit)
	})
}

func startRenewing(ctx context.Context, taken *snapshot.Snapshot) (stop func()) {
	ctx, cancel := context.WithCancel(ctx)
	var renewer sync.WaitGroup
	renewer.Go(func() {
		for {
			select {
			case <-ctx.Done():
				return
			case <-time.After(snapshot.RenewalInterval):
				taken.Renew(ctx)
			}
		}
	})
	return func() {
		cancel()
		renewer.Wait()
	}
}

func readChunks(ctx context.Context, taken *snapshot.Snapshot, shard int, visit func([]*wire.SnapshotObject) error) error {
	var chunk []*wire.SnapshotObject
	size := 0
	err := taken.ReadShard(ctx, shard, func(object *wire.SnapshotObject) error {
		if chunk, size = append(chunk, object), size+object.SizeVT(); size < chunkBytes {
			return nil
		}
		full := chunk
		chunk, size = nil, 0
		return visit(full)
	})
	if err != nil || len(chunk) == 0 {
		return err
	}
	return visit(chunk)
}
