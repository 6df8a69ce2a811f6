// Package wal is a server's write-ahead log: consecutive wire.LogBatch records in segment files.
//
// A sync costs one data write and no metadata write, because it overwrites blocks that the file
// already has: a segment starts in one of the Spares, or else its file is extended with zeros ahead of its
// records. A file keeps its name when it is reused, so the number in a segment's header orders it.
//
// Invariants:
//   - A segment's header is durable before its file has a segment name or any record.
//   - A segment holds every batch before the next segment's first sequence, durably. Only the last
//     segment can have a torn tail.
//   - A segment is never appended to after a restart, so a record behind a torn one never returns.
//   - No write touches a page that has a synced record, so a power cut may garble the pages being written.
//   - Each record names the last sequence that was synced when it was written. An invalid record at
//     or below such a sequence is corruption, unless its parity mark restores it or the checkpoint
//     covers it. Any other is a torn tail.
package wal

import (
	"errors"
	"fmt"
	"math"
	"slices"
	"syscall"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/dalmoor-freight/qgraph/internal/base/wire"
)

// DefaultSegmentBytes is the default of Options.SegmentBytes.
const DefaultSegmentBytes = 16 << 20

const (
	// A file grows by its own size, within these bounds, so an idle log stays small.
	minGrowthBytes = 16 << 10
	maxGrowthBytes = 1 << 20
	// A larger write is not worth writing its blocks twice, first as zeros.
	maxSmallWriteBytes = 256 << 10
	// maxBufferBytes is how much Append buffers before it writes.
	maxBufferBytes = 1 << 20
)

// Options configures a Log.
type Options struct {
	FS        vfs.FS
	Directory string // created if absent; its parent must be durable
	// SegmentBytes is the size at which a segment ends, apart from its header's page.
	// Zero means DefaultSegmentBytes.
	SegmentBytes int
	// HandleDurableReplay, unless it is nil, follows the replay of each batch that a power loss cannot remove.
	HandleDurableReplay func() error

	// setDirect replaces setDirectIO in tests.
	setDirect func(file vfs.File, isDirect bool) (bool, error)
}

func (o Options) getSegmentEnd() int64 { return int64(pageBytes + o.SegmentBytes) }

// directState is what the first direct write has shown. A device may need more alignment than pageBytes.
type directState uint8

const (
	directUntested directState = iota
	directSupported
	directRefused
)

// Log appends batches to the last segment. It starts no goroutine and is not safe for concurrent
// use. After a failed write or sync the file's content is unknown, so every later call fails (S14).
type Log struct {
	options  Options
	segments []segment // ascending by number; the last is open as file
	spares   *Spares
	retired  []string // the paths of truncated segments, whose files must be deleted
	// isSpareRequested is set once the last segment's successor has been requested.
	isSpareRequested bool
	// firstReusableNumber is that of the segment that RetireFiles has last started.
	firstReusableNumber uint64

	file             vfs.File
	durableFileBytes int64 // fileBytes at the last fdatasync
	fileBytes        int64
	isDirect         bool // file bypasses the page cache
	directState      directState
	durableEnd       int64 // the file is durable before this offset
	buffer           pageBuffer

	async        asyncWriter // nil without EnableAsyncSync
	pendingPages []byte      // what async is writing, or nil

	lastSequence        uint64
	syncedSequence      uint64
	markedSequence      uint64 // the highest syncedSequence in any record
	restoredSectorCount int
	err                 error
}

// GetLastSequence returns the sequence of the last batch that was appended, replayed or skipped.
func (l *Log) GetLastSequence() uint64 { return l.lastSequence }

// GetSyncedSequence returns the sequence up to which the batches are durable.
func (l *Log) GetSyncedSequence() uint64 { return l.syncedSequence }

// GetSpares returns the spare files. The caller has to call their Maintain when it is due.
func (l *Log) GetSpares() *Spares { return l.spares }

// CountRestoredSectors returns the number of damaged or torn sectors that Open has restored from parity.
func (l *Log) CountRestoredSectors() int { return l.restoredSectorCount }

// Append adds batch, whose sequence must follow GetLastSequence. It is durable after the next Sync.
func (l *Log) Append(batch *wire.LogBatch) error {
	return l.runOperation(func() error {
		if l.isSegmentFull() {
			if err := l.rotateSegment(nil); err != nil {
				return err
			}
		}
		if err := l.bufferBatch(batch, batch.SizeVT()); err != nil || len(l.buffer.data) < maxBufferBytes {
			return err
		}
		return l.writeBuffer()
	})
}

func (l *Log) isSegmentFull() bool { return l.buffer.getEndOffset() >= l.options.getSegmentEnd() }

// Sync makes every appended batch durable.
func (l *Log) Sync() error { return l.runOperation(l.syncFile) }

// MarkSynced records, without a sync, that the last Sync completed. The next Append does the same.
// Until then Open takes corruption of the batches of that Sync for a torn tail, so call it when idle.
func (l *Log) MarkSynced() error {
	return l.runOperation(func() error {
		if l.markedSequence == l.syncedSequence {
			return nil
		}
		// The next write replaces the mark's page, so that all pages before that write are durable.
		defer l.buffer.reset(l.buffer.offset)
		return l.writeMark(kindSyncMark)
	})
}

// Truncate releases the segments that hold only batches up to and including sequence. No later Open
// may ask for those batches. It waits for a pending sync, but not otherwise for the disk.
func (l *Log) Truncate(sequence uint64) error {
	return l.runOperation(func() error {
		count := countCoveredSegments(l.segments, sequence)
		l.releaseSegments(l.segments[:count])
		l.segments = slices.Delete(l.segments, 0, count)
		return nil
	})
}

// Close releases the open file. It starts no sync, but waits for a pending one.
func (l *Log) Close() error {
	err := l.finishPendingSync()
	if l.async != nil {
		err, l.async = errors.Join(err, l.async.close()), nil
	}
	l.err = errors.New("write-ahead log is closed")
	return errors.Join(err, l.closeFile())
}

// runOperation first waits for a pending sync, which uses the buffer.
func (l *Log) runOperation(operation func() error) error {
	if l.err != nil {
		return l.err
	}
	err := l.finishPendingSync()
	if err == nil {
		err = operation()
	}
	if err != nil {
		l.err = fmt.Errorf("write-ahead log in %s: %w", l.options.Directory, err)
	}
	return l.err
}

func (l *Log) bufferBatch(batch *wire.LogBatch, size int) error {
	if batch.Sequence != l.lastSequence+1 {
		return fmt.Errorf("batch has sequence %d, expected %d", batch.Sequence, l.lastSequence+1)
	}
	if size > math.MaxInt32 {
		return fmt.Errorf("batch %d has %d bytes, above the limit of %d", batch.Sequence, size, math.MaxInt32)
	}
	record := l.buffer.extend(recordHeaderBytes + size)
	if _, err := batch.MarshalToSizedBufferVT(record[recordHeaderBytes:]); err != nil {
		return err
	}
	l.fillRecordHeader(record, kindBatch)
	l.lastSequence = batch.Sequence
	return nil
}

func (l *Log) writeMark(kind recordKind) error {
	l.fillRecordHeader(l.buffer.extend(recordHeaderBytes), kind)
	return l.writeBuffer()
}

func (l *Log) fillRecordHeader(record []byte, kind recordKind) {
	header := recordHeader{kind: kind, sequence: l.lastSequence + 1, syncedSequence: l.syncedSequence}
	fillRecord(record, header, l.segments[len(l.segments)-1].salt)
	l.markedSequence = l.syncedSequence
}

// sealBuffer returns the pages of the buffered records and their parity mark. If the file has to grow for
// a small write, zeros follow them, so that the next writes find their blocks allocated.
func (l *Log) sealBuffer() []byte {
	if l.buffer.sealedBytes < len(l.buffer.data) {
		l.fillRecordHeader(l.buffer.appendParity(), kindParityMark)
	}
	end := l.buffer.getEndOffset()
	isSmall := len(l.buffer.data) < maxSmallWriteBytes
	if isSmall && !l.isSpareRequested && end > l.options.getSegmentEnd()/2 {
		l.isSpareRequested = true
		l.spares.request(l.isDirect && l.directState == directSupported)
	}
	if isSmall && end > l.fileBytes {
		growth := min(max(l.fileBytes, minGrowthBytes), maxGrowthBytes)
		end = min(end+growth, l.options.getSegmentEnd())
	}
	return l.buffer.padPages(end)
}

func (l *Log) writeBuffer() error {
	pages := l.sealBuffer()
	_, err := l.file.WriteAt(pages, l.buffer.offset)
	if l.isDirect && errors.Is(err, syscall.EINVAL) {
		l.directState = directRefused
		if l.isDirect, err = l.options.setDirect(l.file, false); err == nil {
			_, err = l.file.WriteAt(pages, l.buffer.offset)
		}
	}
	if err != nil {
		return err
	}
	if l.recordWrite(pages); l.isDirect {
		l.directState = directSupported
	}
	return nil
}

func (l *Log) recordWrite(pages []byte) {
	l.fileBytes = max(l.fileBytes, l.buffer.offset+int64(len(pages)))
	l.buffer.reset(l.buffer.getEndOffset())
}

func (l *Log) recordSync() { l.syncedSequence, l.durableEnd = l.lastSequence, l.buffer.getEndOffset() }

func (l *Log) syncFile() error {
	if l.syncedSequence == l.lastSequence {
		return nil
	}
	if len(l.buffer.data) > 0 {
		if err := l.writeBuffer(); err != nil {
			return err
		}
	}
	if err := l.file.SyncData(); err != nil {
		return fmt.Errorf("sync: %w", err)
	}
	l.durableFileBytes = l.fileBytes
	l.recordSync()
	return nil
}
