package pebblestore

import (
	"encoding/binary"
	"errors"
	"fmt"
	"io"
	"strings"
	"syscall"

	"github.com/cockroachdb/pebble/v2"
	"github.com/cockroachdb/pebble/v2/sstable/block"
	"github.com/cockroachdb/pebble/v2/vfs"
)

// largeBlockBytes is the size from which checksumFS verifies a block. Pebble reads a local table one
// block at a time, apart from the footer, which is far smaller.
const largeBlockBytes = 4 << 10

const tableSuffix = ".sst"

// checksumFS verifies the large blocks of tables before Pebble does. On a mismatch, Pebble searches for
// a flipped bit by checksumming the block up to 327,680 times, which takes minutes for a large value.
// It also reports an unreadable sector or a missing end of a table as corruption.
type checksumFS struct {
	vfs.FS
	reads *readMonitor
}

func (fs checksumFS) Open(name string, options ...vfs.OpenOption) (vfs.File, error) {
	file, err := fs.FS.Open(name, options...)
	if err == nil && strings.HasPrefix(fs.PathBase(name), "OPTIONS-") {
		return emptyFile{file}, nil
	}
	if err != nil || !strings.HasSuffix(name, tableSuffix) {
		return file, err
	}
	return &tableFile{File: file, path: name, reads: fs.reads}, nil
}

func (fs checksumFS) Unwrap() vfs.FS { return fs.FS }

// emptyFile hides the content of Pebble's OPTIONS file. That has no checksum and no state, and a damaged
// line would only keep the store from opening.
type emptyFile struct{ vfs.File }

func (emptyFile) Read([]byte) (int, error) { return 0, io.EOF }

type tableFile struct {
	vfs.File
	path  string
	reads *readMonitor
}

func (f *tableFile) ReadAt(data []byte, offset int64) (int, error) {
	runningCount := f.reads.startRead()
	count, err := f.File.ReadAt(data, offset)
	runningCount.Add(-1)
	if errors.Is(err, syscall.EIO) {
		return 0, &tableDamageError{f.path, fmt.Sprintf("input/output error in the %d bytes at offset %d", len(data), offset)}
	}
	if errors.Is(err, io.EOF) && count < len(data) {
		return 0, &tableDamageError{f.path, fmt.Sprintf("the file ends within the %d bytes at offset %d", len(data), offset)}
	}
	if err != nil || count < largeBlockBytes {
		return count, err
	}
	content, trailer := data[:count-block.TrailerLen], data[count-block.TrailerLen:]
	checksummer := block.Checksummer{Type: block.ChecksumTypeCRC32c}
	if checksummer.Checksum(content, trailer[0]) != binary.LittleEndian.Uint32(trailer[1:]) {
		return 0, &tableDamageError{f.path, fmt.Sprintf("checksum mismatch in the block of %d bytes at offset %d", count, offset)}
	}
	return count, nil
}

// tableDamageError is damage in the table at path. Pebble does not add the path to the errors of all its reads.
type tableDamageError struct{ path, details string }

func (e *tableDamageError) Error() string { return e.path + ": " + e.details }

func (e *tableDamageError) Unwrap() error { return pebble.ErrCorruption }
