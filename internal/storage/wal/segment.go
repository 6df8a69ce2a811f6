package wal

import (
	"cmp"
	"crypto/rand"
	"errors"
	"fmt"
	"io"
	"slices"
	"strings"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/dalmoor-freight/qgraph/internal/storage"
)

const (
	segmentSuffix = ".wal"
	temporaryName = "segment.tmp"
)

type segment struct {
	segmentHeader
	path string
}

// countCoveredSegments returns how many leading segments hold no batch after sequence. The last
// segment is never one of them.
func countCoveredSegments(segments []segment, sequence uint64) int {
	count := 0
	for count+1 < len(segments) && segments[count+1].firstSequence <= sequence+1 {
		count++
	}
	return count
}

// listSegments returns the segments of the directory in ascending order, and the files with an invalid
// header. A power cut can garble the header of a spare file that is being reused. If such a file had
// batches, its predecessor's successor mark or its successor's first sequence shows that.
func listSegments(options Options) (segments, invalid []segment, err error) {
	names, err := options.FS.List(options.Directory)
	if err != nil {
		return nil, nil, err
	}
	slices.Sort(names)
	var headerErr error
	for _, name := range names {
		if !strings.HasSuffix(name, segmentSuffix) {
			continue
		}
		path := options.FS.PathJoin(options.Directory, name)
		switch header, err := readSegmentHeader(options.FS, path); {
		case errors.Is(err, storage.ErrCorrupt):
			invalid, headerErr = append(invalid, segment{path: path}), err
		case err != nil:
			return nil, nil, err
		default:
			segments = append(segments, segment{header, path})
		}
	}
	if len(segments) == 0 {
		return nil, nil, headerErr
	}
	slices.SortStableFunc(segments, func(a, b segment) int { return cmp.Compare(a.number, b.number) })
	return segments, invalid, nil
}

func readSegmentHeader(fs vfs.FS, path string) (segmentHeader, error) {
	file, err := fs.Open(path)
	if err != nil {
		return segmentHeader{}, err
	}
	data, err := io.ReadAll(io.LimitReader(file, pageBytes))
	if err := errors.Join(err, file.Close()); err != nil {
		return segmentHeader{}, err
	}
	if len(data) == pageBytes && !hasValidChecksum(data, segmentHeaderBytes) {
		restoreSector(data, segmentHeaderBytes, littleEndian.Uint64(data[segmentHeaderBytes:]))
	}
	return decodeSegmentHeader(path, data)
}

// rotateSegment continues the log in a new segment, which starts by repeating lastPayloads, the payloads
// of the last batches.
func (l *Log) rotateSegment(lastPayloads [][]byte) error {
	if err := l.syncFile(); err != nil {
		return err
	}
	header := segmentHeader{number: 1, firstSequence: l.lastSequence + 1 - uint64(len(lastPayloads)), salt: drawSalt()}
	if len(l.segments) > 0 {
		header.number = l.segments[len(l.segments)-1].number + 1
	}
	content := encodeSegment(header, lastPayloads)
	// The header makes the predecessor's copies of the batches obsolete, so only a rename may add both.
	path, err := l.writeSegment(header, content, len(lastPayloads) == 0)
	if err != nil {
		return err
	}
	if l.file != nil {
		if err := errors.Join(l.writeMark(kindSuccessorMark), l.file.SyncData(), l.closeFile()); err != nil {
			return err
		}
	}
	l.segments = append(l.segments, segment{header, path})
	l.markedSequence, l.durableEnd, l.isSpareRequested = l.lastSequence, int64(len(content)), false
	l.buffer.reset(l.durableEnd)
	if err := l.openFile(path); err != nil {
		return err
	}
	l.durableFileBytes = l.fileBytes
	l.isDirect, err = l.options.setDirect(l.file, l.directState != directRefused)
	return err
}

// encodeSegment returns the first pages of a segment. They are durable before any reader sees them.
func encodeSegment(header segmentHeader, payloads [][]byte) []byte {
	var buffer pageBuffer
	sequence, syncedSequence := header.firstSequence, header.firstSequence+uint64(len(payloads))-1
	fill := func(record []byte, kind recordKind) {
		fillRecord(record, recordHeader{kind: kind, sequence: sequence, syncedSequence: syncedSequence}, header.salt)
	}
	copy(buffer.extend(segmentHeaderBytes), header.encode())
	fill(buffer.appendParity(), kindParityMark)
	for _, payload := range payloads {
		record := buffer.extend(recordHeaderBytes + len(payload))
		copy(record[recordHeaderBytes:], payload)
		fill(record, kindBatch)
		sequence++
	}
	if len(payloads) > 0 {
		fill(buffer.appendParity(), kindParityMark)
	}
	return buffer.data
}

func drawSalt() uint64 {
	var salt [8]byte
	_, _ = rand.Read(salt[:]) // documented never to fail
	return littleEndian.Uint64(salt[:])
}

func (l *Log) openFile(path string) error {
	file, err := l.options.FS.OpenReadWrite(path, vfs.WriteCategoryUnspecified)
	if err != nil {
		return err
	}
	l.file = file
	info, err := file.Stat()
	if err != nil {
		return err
	}
	l.fileBytes = info.Size()
	return nil
}

func (l *Log) closeFile() error {
	file := l.file
	if l.file = nil; file == nil {
		return nil
	}
	return file.Close()
}

// writeSegment durably makes content the start of a spare file, if mayUseSpare, or else of a new one.
func (l *Log) writeSegment(header segmentHeader, content []byte, mayUseSpare bool) (path string, err error) {
	fs := l.options.FS
	hasSpare := false
	if mayUseSpare {
		path, hasSpare = l.spares.take()
	}
	if hasSpare {
		file, err := fs.OpenReadWrite(path, vfs.WriteCategoryUnspecified)
		if err != nil {
			return "", err
		}
		return path, errors.Join(writeDurably(file, content, 0), file.Close())
	}
	temporaryPath := fs.PathJoin(l.options.Directory, temporaryName)
	file, err := fs.Create(temporaryPath, vfs.WriteCategoryUnspecified)
	if err != nil {
		return "", err
	}
	if err := errors.Join(writeDurably(file, content, 0), file.Close()); err != nil {
		return "", err
	}
	path = fs.PathJoin(l.options.Directory, fmt.Sprintf("%012d%s", header.number, segmentSuffix))
	l.spares.forget(path)
	if err := fs.Rename(temporaryPath, path); err != nil {
		return "", err
	}
	return path, SyncDirectory(fs, l.options.Directory)
}

func writeDurably(file vfs.File, data []byte, offset int64) error {
	if _, err := file.WriteAt(data, offset); err != nil {
		return err
	}
	return file.SyncData()
}

// SyncDirectory makes the creations, renames and removals in directory durable.
func SyncDirectory(fs vfs.FS, directory string) error {
	file, err := fs.OpenDir(directory)
	if err != nil {
		return err
	}
	return errors.Join(file.Sync(), file.Close())
}
