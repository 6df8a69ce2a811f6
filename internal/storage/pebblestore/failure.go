package pebblestore

import (
	"errors"
	"fmt"
	"io/fs"
	"strconv"
	"sync"
	"syscall"
	"time"

	"github.com/cockroachdb/pebble/v2"
	"github.com/cockroachdb/pebble/v2/vfs/atomicfs"

	"github.com/dalmoor-freight/qgraph/internal/storage"
)

const shutdownTimeout = time.Second

// ErrCloseTimeout reports that a failed store may still use its directory.
var ErrCloseTimeout = errors.New("the failed store did not close")

// ErrAbsent reports that a directory that was opened with Options.IsReadOnly has no store.
var ErrAbsent = pebble.ErrDBDoesNotExist

// failure holds a store's first error (S14). By default, Pebble retries a failed flush forever while
// writers wait, and exits the process on corruption or a failed manifest write.
type failure struct {
	options Options
	failed  chan struct{} // closed after err is set

	failedOnce sync.Once
	err        error
	operations sync.WaitGroup
}

var _ pebble.Logger = (*failure)(nil)

func newFailure(options Options) *failure {
	return &failure{options: options, failed: make(chan struct{})}
}

// record returns nil if err is nil, and otherwise the first error that was recorded.
func (f *failure) record(err error) error {
	if err == nil {
		return nil
	}
	f.failedOnce.Do(func() {
		if pebble.IsCorruptionError(err) && !errors.Is(err, storage.ErrCorrupt) {
			err = fmt.Errorf("%w: %w", storage.ErrCorrupt, err)
		}
		f.err = fmt.Errorf("store in %s: %w", f.options.Directory, err)
		close(f.failed)
	})
	return f.err
}

func (f *failure) getError() error {
	select {
	case <-f.failed:
		return f.err
	default:
		return nil
	}
}

// runOperation returns when operation does or the store fails, since operation may then never return.
func (f *failure) runOperation(operation func() error) error {
	if err := f.getError(); err != nil {
		return err
	}
	result := make(chan error, 1)
	f.operations.Go(func() { result <- operation() })
	select {
	case err := <-result:
		return f.record(err)
	case <-f.failed:
		return f.err
	}
}

// runShutdown runs shutdown after all operations have returned, unless the store has failed and
// that takes longer than shutdownTimeout.
func (f *failure) runShutdown(shutdown func() error) error {
	result := make(chan error, 1)
	go func() {
		f.operations.Wait()
		result <- shutdown()
	}()
	select {
	case err := <-result:
		return err
	case <-f.failed:
	}
	select {
	case <-result: //nolint:errcheck // the failure has been reported already
		return nil
	case <-time.After(shutdownTimeout):
		return ErrCloseTimeout
	}
}

// checkFormat refuses files of a newer Pebble, which classifyOpenError would take for corruption.
func checkFormat(options Options) error {
	// pebble.Open reports a marker that is unreadable or malformed.
	marker, _ := atomicfs.ReadMarker(options.FS, options.Directory, "format-version")
	if version, err := strconv.ParseUint(marker, 10, 64); err == nil && version > uint64(pebble.FormatNewest) {
		return fmt.Errorf("its files have Pebble format %d, and this binary reads up to format %d", version, uint64(pebble.FormatNewest))
	}
	return nil
}

// classifyOpenError marks as corruption whatever the operating system did not cause. Pebble leaves
// some damage unmarked, such as a missing manifest or table.
func classifyOpenError(err error) error {
	if errors.As(err, new(syscall.Errno)) && !errors.Is(err, fs.ErrNotExist) {
		return err
	}
	return fmt.Errorf("%w: %w", storage.ErrCorrupt, err)
}

// Infof implements pebble.Logger.
func (f *failure) Infof(format string, arguments ...any) {
	f.options.Logger.Debug("pebble", "detail", fmt.Sprintf(format, arguments...))
}

// Errorf implements pebble.Logger.
func (f *failure) Errorf(format string, arguments ...any) {
	f.options.Logger.Error("pebble", "detail", fmt.Sprintf(format, arguments...))
}

// Fatalf implements pebble.Logger. Pebble requires that it does not return.
func (f *failure) Fatalf(format string, arguments ...any) {
	err := fmt.Errorf(format, arguments...)
	for _, argument := range arguments {
		if cause, ok := argument.(error); ok {
			err = fmt.Errorf("fatal error in Pebble: %w", cause)
		}
	}
	_ = f.record(err)
	select {}
}
