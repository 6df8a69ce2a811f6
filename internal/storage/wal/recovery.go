package wal

import (
	"bytes"
	"errors"
	"fmt"
	"io"
	"os"
	"slices"

	"github.com/dalmoor-freight/qgraph/internal/base/wire"
)

// Open opens or creates a log, and calls replay in order for each batch after afterSequence. Those
// batches are durable when it returns. A torn tail is dropped. Damage to synced batches that parity
// cannot restore, or their absence, is an error that wraps storage.ErrCorrupt (S14).
//
// A checkpoint may be ahead of the log: the next batch then has sequence afterSequence+1.
func Open(options Options, afterSequence uint64, replay func(*wire.LogBatch) error) (*Log, error) {
	if options.SegmentBytes == 0 {
		options.SegmentBytes = DefaultSegmentBytes
	}
	if options.setDirect == nil {
		options.setDirect = setDirectIO
	}
	log := &Log{options: options, spares: newSpares(options), lastSequence: afterSequence}
	if err := log.recoverSegments(replay); err != nil {
		return nil, errors.Join(fmt.Errorf("open %s: %w", options.Directory, err), log.Close())
	}
	return log, nil
}

// CheckStart returns an error that wraps storage.ErrCorrupt if the log no longer has the batch after
// afterSequence. It changes no file.
func CheckStart(options Options, afterSequence uint64) error {
	segments, _, err := listSegments(options)
	if errors.Is(err, os.ErrNotExist) {
		return nil
	}
	if len(segments) == 0 {
		return err
	}
	return segments[0].checkContinuity(afterSequence)
}

func (s segment) checkContinuity(lastSequence uint64) error {
	if s.firstSequence <= lastSequence+1 {
		return nil
	}
	return newCorruptionError("batches %d to %d, before %s, are missing or invalid", lastSequence+1, s.firstSequence-1, s.path)
}

func (l *Log) recoverSegments(replay func(*wire.LogBatch) error) error {
	fs, directory := l.options.FS, l.options.Directory
	if err := fs.MkdirAll(directory, 0o700); err != nil {
		return err
	}
	if err := errors.Join(SyncDirectory(fs, fs.PathDir(directory)), SyncDirectory(fs, directory)); err != nil {
		return err
	}
	segments, invalid, err := listSegments(l.options)
	if err != nil {
		return err
	}
	if len(segments) == 0 && l.lastSequence > 0 {
		return newCorruptionError("no segment exists, but the checkpoint covers batch %d", l.lastSequence)
	}
	coveredCount := countCoveredSegments(segments, l.lastSequence)
	l.spares.add(slices.Concat(invalid, segments[:coveredCount]), len(invalid)+coveredCount)
	var unsyncedPayloads [][]byte
	for index := coveredCount; index < len(segments); index++ {
		next := segments[index]
		if err := next.checkContinuity(l.lastSequence); err != nil {
			return err
		}
		l.segments = append(l.segments, next)
		if unsyncedPayloads, err = l.replaySegment(next, segments[index+1:], replay); err != nil {
			return err
		}
	}
	// After a failed sync Linux keeps the pages but marks them clean, so a sync would not make the last batches
	// durable. Rewriting their pages would endanger them if they are. So the new segment repeats them.
	l.syncedSequence = l.lastSequence
	return l.rotateSegment(unsyncedPayloads)
}

// replaySegment replays the valid batches of a segment, and returns the payloads of those that it does
// not know to be durable. The segment stays open as l.file.
func (l *Log) replaySegment(current segment, successors []segment, replay func(*wire.LogBatch) error) (unsynced [][]byte, err error) {
	if err := errors.Join(l.closeFile(), l.openFile(current.path)); err != nil {
		return nil, err
	}
	data := make([]byte, l.fileBytes)
	if _, err := io.ReadFull(io.NewSectionReader(l.file, 0, l.fileBytes), data); err != nil {
		return nil, err
	}
	content := scanSegment(data, current.segmentHeader, l.lastSequence)
	if err := content.checkTail(current.path, l.lastSequence); err != nil && len(successors) == 0 {
		return nil, err
	}
	l.restoredSectorCount += content.restoredCount
	l.buffer.reset(int64(roundUpToPage(content.end)))
	for index, payload := range content.payloads {
		sequence := content.nextSequence - uint64(len(content.payloads)-index)
		// The kernel can finish a killed process's asynchronous write after the next process has
		// opened the log, and reused the sequence in a new segment.
		if len(successors) > 0 && sequence >= successors[0].firstSequence {
			break
		}
		if sequence <= l.lastSequence {
			continue
		}
		batch := new(wire.LogBatch)
		if err := batch.UnmarshalVTUnsafe(bytes.Clone(payload)); err != nil || batch.Sequence != sequence {
			return nil, newCorruptionError("batch %d in %s cannot be decoded", sequence, current.path)
		}
		if err := replay(batch); err != nil {
			return nil, fmt.Errorf("replay batch %d: %w", sequence, err)
		}
		if l.lastSequence = sequence; sequence > content.syncedSequence {
			unsynced = append(unsynced, payload)
		} else if handle := l.options.HandleDurableReplay; handle != nil {
			if err := handle(); err != nil {
				return nil, fmt.Errorf("replay batch %d: %w", sequence, err)
			}
		}
	}
	return unsynced, nil
}
