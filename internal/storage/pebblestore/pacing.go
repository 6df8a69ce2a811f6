package pebblestore

import (
	"bufio"
	"cmp"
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

	writeBufferBytes = 128 << 10

	compactionCategory vfs.DiskWriteCategory = "pebble-compaction"
)

// pacedFile is a table that is being written. It pauses its writer while mayPause returns true.
type pacedFile struct {
	vfs.File
	buffer    *bufio.Writer // Pebble would make a system call for each block
	mayPause  func() bool
	pause     time.Duration
	resumedAt time.Time
}

// paceFile never pauses if mayPause is nil.
func (s *Store) paceFile(file vfs.File, pause time.Duration, mayPause func() bool) vfs.File {
	return &pacedFile{
		File: file, buffer: bufio.NewWriterSize(file, writeBufferBytes), pause: pause, resumedAt: time.Now(),
		mayPause: func() bool { return mayPause != nil && !s.isPacingStopped.Load() && mayPause() },
	}
}

func (f *pacedFile) Write(data []byte) (int, error) {
	if time.Since(f.resumedAt) >= workInterval {
		if f.mayPause() {
			time.Sleep(f.pause)
		}
		f.resumedAt = time.Now()
	}
	return f.buffer.Write(data)
}

func (f *pacedFile) Sync() error     { return cmp.Or(f.buffer.Flush(), f.File.Sync()) }
func (f *pacedFile) SyncData() error { return cmp.Or(f.buffer.Flush(), f.File.SyncData()) }
func (f *pacedFile) Close() error    { return cmp.Or(f.buffer.Flush(), f.File.Close()) }

func (f *pacedFile) SyncTo(length int64) (isFullSync bool, err error) {
	if err := f.buffer.Flush(); err != nil {
		return false, err
	}
	return f.File.SyncTo(length)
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
