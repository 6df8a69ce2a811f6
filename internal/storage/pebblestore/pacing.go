package pebblestore

import (
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
)

const (
	// A writer of tables that is ahead of its schedule works for workInterval, then pauses. That bounds how long it
	// delays a thread of the event loop, and spreads its disk writes. A lower thread priority would not do: a
	// goroutine that waits for a core delays the garbage collector's pauses, and everyone who needs its locks.
	workInterval    = 500 * time.Microsecond
	checkpointPause = 4 * time.Millisecond
	compactionPause = 2 * time.Millisecond

	compactionCategory vfs.DiskWriteCategory = "pebble-compaction"
)

// pacedFile pauses its writer while mayPause returns true.
type pacedFile struct {
	vfs.File
	mayPause  func() bool
	pause     time.Duration
	resumedAt time.Time
}

func (s *Store) paceFile(file vfs.File, pause time.Duration, mayPause func() bool) vfs.File {
	return &pacedFile{file, func() bool { return !s.isPacingStopped.Load() && mayPause() }, pause, time.Now()}
}

func (f *pacedFile) Write(data []byte) (int, error) {
	if time.Since(f.resumedAt) >= workInterval {
		if f.mayPause() {
			time.Sleep(f.pause)
		}
		f.resumedAt = time.Now()
	}
	return f.File.Write(data)
}

// StopPacing lets all writes and compactions finish at full speed. It precedes a shutdown.
func (s *Store) StopPacing() { s.isPacingStopped.Store(true) }

// compactionPacingFS paces the tables that compactions write.
type compactionPacingFS struct {
	vfs.FS
	store *Store
}

func (fs compactionPacingFS) Create(name string, category vfs.DiskWriteCategory) (vfs.File, error) {
	file, err := fs.FS.Create(name, category)
	if err != nil || category != compactionCategory {
		return file, err
	}
	return fs.store.paceFile(file, compactionPause, fs.store.scheduler.isKeepingUp), nil
}

func (fs compactionPacingFS) Unwrap() vfs.FS { return fs.FS }
