package server_test

import (
	"io"

	"github.com/cockroachdb/pebble/v2/vfs"
)

// bulkExtendingFS wraps a MemFS, whose WriteAt extends a file by one byte at a time. Under the race detector on
// a busy machine, that takes seconds for each MiB of the write-ahead log, so that large commits time out.
type bulkExtendingFS struct{ vfs.FS }

func (f bulkExtendingFS) Create(path string, category vfs.DiskWriteCategory) (vfs.File, error) {
	return wrapBulkExtending(f.FS.Create(path, category))
}

func (f bulkExtendingFS) OpenReadWrite(path string, category vfs.DiskWriteCategory, options ...vfs.OpenOption) (vfs.File, error) {
	return wrapBulkExtending(f.FS.OpenReadWrite(path, category, options...))
}

func wrapBulkExtending(file vfs.File, err error) (vfs.File, error) {
	if err != nil {
		return nil, err
	}
	return bulkExtendingFile{file}, nil
}

type bulkExtendingFile struct{ vfs.File }

// WriteAt moves the file's position, which the write-ahead log does not use.
func (f bulkExtendingFile) WriteAt(data []byte, offset int64) (int, error) {
	info, err := f.Stat()
	if err != nil {
		return 0, err
	}
	if missingBytes := offset + int64(len(data)) - info.Size(); missingBytes > 0 {
		if _, err := io.Copy(io.Discard, f.File); err != nil { // a vfs.File cannot seek
			return 0, err
		}
		if _, err := f.Write(make([]byte, missingBytes)); err != nil {
			return 0, err
		}
	}
	return f.File.WriteAt(data, offset)
}
