package backup

import (
	"context"
	"errors"
	"fmt"
	"io"
	"os"
	"sync/atomic"
	"time"

	"github.com/dalmoor-freight/qgraph/internal/base/atomicfile"
	"github.com/dalmoor-freight/qgraph/internal/base/cmdline"
	"github.com/dalmoor-freight/qgraph/internal/client/snapshot"
	"github.com/dalmoor-freight/qgraph/internal/client/txn"
)

const (
	maxAttemptCount = 5
	restartDelay    = time.Second
)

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
			return fmt.Errorf("%w, in the last of %d attempts; see %s", err, attempt, cmdline.FormatInline("status"))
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
