package wal

import (
	"fmt"

	"github.com/dalmoor-freight/qgraph/internal/base/wire"
)

// maxAsyncBytes bounds the time that StartSync spends on encoding.
const maxAsyncBytes = 1 << 20

// asyncWriter performs one write at a time in the background. Like a write with O_DSYNC, it makes its
// own bytes durable, but no others and not the file's size.
type asyncWriter interface {
	// startWrite reports whether the write has started. data must then stay unchanged until finishWrite.
	startWrite(descriptor uintptr, data []byte, offset int64) bool
	isFinished() bool
	// finishWrite waits for the write. Without an error, the rest of a short write may be repeated.
	finishWrite() (writtenBytes int, err error)
	close() error
}

// EnableAsyncSync lets StartSync start syncs, each of which increments the eventfd eventDescriptor
// when it ends. It fails where the system has no io_uring or forbids it, and the log is then unchanged.
func (l *Log) EnableAsyncSync(eventDescriptor int) (err error) {
	l.async, err = newAsyncWriter(eventDescriptor)
	return err
}

// StartSync is Append for each of batches and then Sync, but never waits for the disk. It stops at a
// step that would, and returns the batches that it has not appended. Unless IsSyncPending reports true
// afterwards, the caller has to Append those and Sync. No sync may be pending before the call.
func (l *Log) StartSync(batches []*wire.LogBatch) (remaining []*wire.LogBatch, err error) {
	// A write that precedes the buffer may not be durable yet.
	if l.async == nil || !l.isDirect || l.directState != directSupported || l.durableEnd < l.buffer.offset {
		return batches, nil
	}
	err = l.runOperation(func() error {
		for ; len(batches) > 0; batches = batches[1:] {
			size := batches[0].SizeVT()
			if l.isSegmentFull() || len(l.buffer.data)+size > maxAsyncBytes {
				return nil
			}
			if err := l.bufferBatch(batches[0], size); err != nil {
				return err
			}
		}
		// Before Linux 6.7, ext4 does not make a new file size durable for such a write.
		pages := l.sealBuffer()
		growsFile := l.buffer.getEndOffset() > l.durableFileBytes
		if len(pages) > 0 && !growsFile && l.async.startWrite(l.file.Fd(), pages, l.buffer.offset) {
			l.pendingPages = pages
		}
		return nil
	})
	return batches, err
}

// IsSyncPending reports whether StartSync has started a sync whose end the log has not seen yet.
func (l *Log) IsSyncPending() bool { return l.pendingPages != nil }

// PollSync ends a pending sync if its write has ended. It never waits. In rare cases the sync then
// has no effect on GetSyncedSequence, and has to be repeated.
func (l *Log) PollSync() error {
	if !l.IsSyncPending() || !l.async.isFinished() {
		return nil
	}
	return l.runOperation(func() error { return nil })
}

// finishPendingSync waits for a pending sync.
func (l *Log) finishPendingSync() error {
	pages := l.pendingPages
	if pages == nil {
		return nil
	}
	writtenBytes, err := l.async.finishWrite()
	if l.pendingPages = nil; err != nil {
		return fmt.Errorf("sync: %w", err)
	}
	if writtenBytes == len(pages) {
		l.recordWrite(pages)
		l.recordSync()
	}
	return nil
}
