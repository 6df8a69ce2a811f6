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
)

const (
	segmentSuffix = ".wal"
	temporaryName = "segment.tmp"
	// maxRemovalsPerTruncation bounds how long Truncate delays the next sync.
	maxRemovalsPerTruncation = 4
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

// listSegments returns the segments of the directory in ascending order.
func listSegments(options Options) ([]segment, error) {
	names, err := options.FS.List(options.Directory)
	if err != nil {
		return nil, err
	}
	slices.Sort(names)
	var segments []segment
	for _, name := range names {
		if !strings.HasSuffix(name, segmentSuffix) {
			continue
		}
		path := options.FS.PathJoin(options.Directory, name)
		header, err := readSegmentHeader(options.FS, path)
		if err != nil {
			return nil, err
		}
		segments = append(segments, segment{header, path})
	}
	slices.SortStableFunc(segments, func(a, b segment) int { return cmp.Compare(a.number, b.number) })
	return segments, nil
}

func readSegmentHeader(fs vfs.FS, path string) (segmentHeader, error) {
	file, err := fs.Open(path)
	if err != nil {
		return segmentHeader{}, err
	}
	data, err := io.ReadAll(io.LimitReader(file, segmentHeaderBytes))
	if err := errors.Join(err, file.Close()); err != nil {
		return segmentHeader{}, err
	}
	return decodeSegmentHeader(path, data)
}

// rotateSegment continues the log in a new segment.
func (l *Log) rotateSegment() error {
	if err := l.syncFile(); err != nil {
		return err
	}
	header := segmentHeader{number: 1, firstSequence: l.lastSequence + 1, salt: drawSalt()}
	if len(l.segments) > 0 {
		header.number = l.segments[len(l.segments)-1].number + 1
	}
	path, err := l.writeSegmentHeader(header)
	if err != nil {
		return err
	}
	if l.file != nil {
		// The mark needs no sync: without it, Open only fails to notice a deleted last segment.
		if err := errors.Join(l.writeMark(kindSuccessorMark), l.closeFile()); err != nil {
			return err
		}
	}
	l.segments = append(l.segments, segment{header, path})
	l.markedSequence = l.lastSequence
	l.buffer.reset(header.encode())
	if err := l.openFile(path); err != nil {
		return err
	}
	l.durableEnd = segmentHeaderBytes
	l.isDirect, err = bypassPageCache(l.file)
	return err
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

// writeSegmentHeader durably turns a spare file, or else a new one, into an empty segment.
func (l *Log) writeSegmentHeader(header segmentHeader) (path string, err error) {
	fs := l.options.FS
	if len(l.spares) > 0 {
		path, l.spares = l.spares[0].path, l.spares[1:]
		file, err := fs.OpenReadWrite(path, vfs.WriteCategoryUnspecified)
		if err != nil {
			return "", err
		}
		return path, errors.Join(writeDurably(file, header.encode(), 0), file.Close())
	}
	temporaryPath := fs.PathJoin(l.options.Directory, temporaryName)
	file, err := fs.Create(temporaryPath, vfs.WriteCategoryUnspecified)
	if err != nil {
		return "", err
	}
	if err := errors.Join(writeDurably(file, header.encode(), 0), file.Close()); err != nil {
		return "", err
	}
	path = fs.PathJoin(l.options.Directory, fmt.Sprintf("%012d%s", header.number, segmentSuffix))
	if err := fs.Rename(temporaryPath, path); err != nil {
		return "", err
	}
	return path, SyncDirectory(fs, l.options.Directory)
}

// removeSpares deletes some of the spare files beyond retainedCount. A deletion that a crash undoes
// is harmless.
func (l *Log) removeSpares(retainedCount int) error {
	for range min(len(l.spares)-retainedCount, maxRemovalsPerTruncation) {
		if err := l.options.FS.Remove(l.spares[0].path); err != nil {
			return err
		}
		l.spares = l.spares[1:]
	}
	return nil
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
