package pebblestore

import (
	"bytes"
	"errors"
	"io"
	"strings"

	"github.com/cockroachdb/pebble/v2/record"
	"github.com/cockroachdb/pebble/v2/vfs"
)

// manifestCopyFS writes each of Pebble's manifests twice, and reads the file with more valid records. Pebble
// starts a new manifest when it opens a store, which replaces a damaged one.
type manifestCopyFS struct{ vfs.FS }

func (fs manifestCopyFS) Unwrap() vfs.FS { return fs.FS }

// getCopyPath returns "" unless path is that of a manifest.
func (fs manifestCopyFS) getCopyPath(path string) string {
	if !strings.HasPrefix(fs.PathBase(path), "MANIFEST-") {
		return ""
	}
	return fs.PathJoin(fs.PathDir(path), "copy-of-"+fs.PathBase(path))
}

func (fs manifestCopyFS) Create(path string, category vfs.DiskWriteCategory) (vfs.File, error) {
	file, err := fs.FS.Create(path, category)
	if err != nil || fs.getCopyPath(path) == "" {
		return file, err
	}
	copyFile, err := fs.FS.Create(fs.getCopyPath(path), category)
	if err != nil {
		return nil, errors.Join(err, file.Close())
	}
	return &copiedFile{file, copyFile}, nil
}

func (fs manifestCopyFS) Remove(path string) error {
	if copyPath := fs.getCopyPath(path); copyPath != "" {
		_ = fs.FS.Remove(copyPath) // a manifest of an older release has no copy
	}
	return fs.FS.Remove(path)
}

func (fs manifestCopyFS) Open(path string, options ...vfs.OpenOption) (vfs.File, error) {
	if copyPath := fs.getCopyPath(path); copyPath != "" && fs.countValidRecords(copyPath) > fs.countValidRecords(path) {
		path = copyPath
	}
	return fs.FS.Open(path, options...)
}

func (fs manifestCopyFS) countValidRecords(path string) (count int) {
	file, err := fs.FS.Open(path)
	if err != nil {
		return 0
	}
	defer func() { _ = file.Close() }() // the file is only read
	for reader := record.NewReader(file, 0); ; count++ {
		content, err := reader.Next()
		if err == nil {
			_, err = io.Copy(io.Discard, content)
		}
		if err != nil {
			return count
		}
	}
}

type copiedFile struct {
	vfs.File
	copyFile vfs.File
}

// Write passes a clone to the first file, because a vfs.File may change its argument.
func (f *copiedFile) Write(data []byte) (int, error) {
	if count, err := f.File.Write(bytes.Clone(data)); err != nil {
		return count, err
	}
	return f.copyFile.Write(data)
}

func (f *copiedFile) Sync() error { return errors.Join(f.File.Sync(), f.copyFile.Sync()) }

func (f *copiedFile) Close() error { return errors.Join(f.File.Close(), f.copyFile.Close()) }
