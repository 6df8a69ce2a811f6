package wal

import (
	"bytes"
	"errors"
	"fmt"
	"io"

	"github.com/dalmoor-freight/qgraph/internal/wire"
)

// Open opens or creates a log, and calls replay in order for each batch after afterSequence. Every
// batch is durable before replay sees it. A torn tail is dropped. Damage to synced batches, or
// their absence, is an error that wraps storage.ErrCorrupt (S14).
//
// A checkpoint may be ahead of the log: the next batch then has sequence afterSequence+1.
func Open(options Options, afterSequence uint64, replay func(*wire.LogBatch) error) (*Log, error) {
	if options.SegmentBytes == 0 {
		options.SegmentBytes = DefaultSegmentBytes
	}
	log := &Log{options: options, lastSequence: afterSequence}
	if err := log.recoverSegments(replay); err != nil {
		return nil, errors.Join(fmt.Errorf("open %s: %w", options.Directory, err), log.Close())
	}
	return log, nil
}

func (l *Log) recoverSegments(replay func(*wire.LogBatch) error) error {
	fs, directory := l.options.FS, l.options.Directory
	if err := fs.MkdirAll(directory, 0o700); err != nil {
		return err
	}
	if err := errors.Join(SyncDirectory(fs, fs.PathDir(directory)), SyncDirectory(fs, directory)); err != nil {
		return err
	}
	segments, err := listSegments(l.options)
	if err != nil {
		return err
	}
	if len(segments) == 0 && l.lastSequence > 0 {
		return newCorruptionError("no segment exists, but the checkpoint covers batch %d", l.lastSequence)
	}
	coveredCount := countCoveredSegments(segments, l.lastSequence)
	l.spares = append(l.spares, segments[:coveredCount]...)
	for index := coveredCount; index < len(segments); index++ {
		next := segments[index]
		if next.firstSequence > l.lastSequence+1 {
			return newCorruptionError("batches %d to %d, before %s, are missing or invalid", l.lastSequence+1, next.firstSequence-1, next.path)
		}
		l.segments = append(l.segments, next)
		if err := l.replaySegment(next, segments[index+1:], replay); err != nil {
			return err
		}
	}
	l.syncedSequence = l.lastSequence
	return l.rotateSegment()
}

// replaySegment replays the valid batches of a segment. The last segment stays open as l.file.
func (l *Log) replaySegment(current segment, successors []segment, replay func(*wire.LogBatch) error) error {
	if err := l.closeFile(); err != nil {
		return err
	}
	if err := l.openFile(current.path); err != nil {
		return err
	}
	data := make([]byte, l.fileBytes)
	if _, err := io.ReadFull(io.NewSectionReader(l.file, 0, l.fileBytes), data); err != nil {
		return err
	}
	prefix := scanSegment(data, current.segmentHeader)
	if len(successors) == 0 {
		if err := checkTail(current, data[prefix.end:], prefix); err != nil {
			return err
		}
		// After a failed sync Linux keeps the pages but marks them clean, so a sync alone is not enough.
		if err := writeDurably(l.file, data[prefix.syncedEnd:prefix.end], int64(prefix.syncedEnd)); err != nil {
			return err
		}
		l.buffer.reset(data[:prefix.end])
	}
	for index, payload := range prefix.payloads {
		sequence := current.firstSequence + uint64(index)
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
			return newCorruptionError("batch %d in %s cannot be decoded", sequence, current.path)
		}
		if err := replay(batch); err != nil {
			return fmt.Errorf("replay batch %d: %w", sequence, err)
		}
		l.lastSequence = sequence
	}
	return nil
}

// validPrefix is the records of a segment up to the first invalid one or the successor mark.
type validPrefix struct {
	payloads  [][]byte
	batchEnd  int // the offset after the last batch
	syncedEnd int // the bytes before this offset are known to be durable
	end       int
}

func scanSegment(data []byte, header segmentHeader) validPrefix {
	prefix := validPrefix{end: segmentHeaderBytes}
	for {
		record, payload, valid := decodeRecord(data[prefix.end:], header.salt)
		expectedSequence := header.firstSequence + uint64(len(prefix.payloads))
		if !valid || record.sequence != expectedSequence || record.kind == kindSuccessorMark {
			return prefix
		}
		if record.kind == kindBatch {
			// A sync mark is itself unsynced until the batch after it is, so only batches count here.
			if len(prefix.payloads) > 0 && record.syncedSequence+1 == record.sequence {
				prefix.syncedEnd = prefix.batchEnd
			}
			prefix.payloads = append(prefix.payloads, payload)
			prefix.batchEnd = prefix.end + recordHeaderBytes + len(payload)
		}
		prefix.end += recordHeaderBytes + len(payload)
	}
}

// checkTail verifies that the bytes after the last segment's valid prefix are a torn tail. A power
// cut persists unsynced blocks in any order, so a valid record there proves nothing by itself.
func checkTail(last segment, tail []byte, prefix validPrefix) error {
	nextSequence := last.firstSequence + uint64(len(prefix.payloads))
	for _, record := range findRecordHeaders(tail, last.salt) {
		if record.kind == kindSuccessorMark {
			return newCorruptionError("the segment after %s is missing", last.path)
		}
		if record.syncedSequence >= nextSequence {
			return newCorruptionError("batch %d at offset %d of %s was synced and is invalid", nextSequence, prefix.end, last.path)
		}
	}
	return nil
}
