package sim

import (
	"bytes"
	"io"
	"io/fs"
	"maps"
	"path"
	"slices"

	"github.com/cockroachdb/pebble/v2/vfs"
)

const sectorBytes = 512

// fileSystem is one directory with a page cache. It has the methods of vfs.FS that package wal
// calls. Pebble's crashable vfs.MemFS does not replay from a seed, because it iterates over maps.
type fileSystem struct {
	vfs.FS
	entries        map[string]*inode
	durableEntries map[string]*inode
	failures       *failureInjector
}

type inode struct {
	cached, durable []byte
	dirtySectors    []int
}

func newFileSystem(failures *failureInjector) *fileSystem {
	return &fileSystem{entries: map[string]*inode{}, durableEntries: map[string]*inode{}, failures: failures}
}

func extendTo(data []byte, length int) []byte {
	return append(data, make([]byte, max(length-len(data), 0))...)
}

func (n *inode) persistSector(sector int) {
	start, end := sector*sectorBytes, min((sector+1)*sectorBytes, len(n.cached))
	n.durable = extendTo(n.durable, end)
	copy(n.durable[start:], n.cached[start:end])
}

func (f *fileSystem) listPaths() []string { return slices.Sorted(maps.Keys(f.entries)) }

// cutPower keeps a random subset of the unsynced sectors, and all or none of the unsynced entries.
func (f *fileSystem) cutPower(r random) {
	if r.drawBool(0.5) {
		f.entries = f.durableEntries
	}
	f.durableEntries = maps.Clone(f.entries)
	keptFraction := drawElement(r, 0, 0.5, 1)
	for _, name := range f.listPaths() {
		n := f.entries[name]
		for _, sector := range n.dirtySectors {
			if r.drawBool(keptFraction) {
				n.persistSector(sector)
			}
		}
		n.cached, n.dirtySectors = bytes.Clone(n.durable), nil
	}
}

// flipBit damages one file: one bit or, beyond what the log's parity restores, a bit in each of many bytes.
func (f *fileSystem) flipBit(r random) {
	if len(f.entries) == 0 {
		return
	}
	if n := f.entries[drawElement(r, f.listPaths()...)]; len(n.durable) > 0 {
		offset := r.IntN(1 + r.IntN(len(n.durable)))
		for end := min(offset+drawElement(r, 1, 8*sectorBytes, 64*sectorBytes), len(n.durable)); offset < end; offset++ {
			n.durable[offset] ^= 1 << r.IntN(8)
			n.cached[offset] = n.durable[offset]
		}
	}
}

// clone copies what a reader sees now.
func (f *fileSystem) clone(failures *failureInjector) *fileSystem {
	cloned := newFileSystem(failures)
	for name, n := range f.entries {
		cloned.entries[name] = &inode{cached: bytes.Clone(n.cached), durable: bytes.Clone(n.cached)}
	}
	cloned.durableEntries = maps.Clone(cloned.entries)
	return cloned
}

func (f *fileSystem) Create(name string, _ vfs.DiskWriteCategory) (vfs.File, error) {
	f.entries[name] = &inode{}
	return f.Open(name)
}

func (f *fileSystem) Open(name string, _ ...vfs.OpenOption) (vfs.File, error) {
	if f.entries[name] == nil {
		return nil, &fs.PathError{Op: "open", Path: name, Err: fs.ErrNotExist}
	}
	return &file{system: f, inode: f.entries[name]}, nil
}

func (f *fileSystem) OpenReadWrite(name string, category vfs.DiskWriteCategory, _ ...vfs.OpenOption) (vfs.File, error) {
	if f.entries[name] == nil {
		return f.Create(name, category)
	}
	return f.Open(name)
}

func (f *fileSystem) OpenDir(string) (vfs.File, error) { return &file{system: f}, nil }

func (f *fileSystem) Remove(name string) error {
	delete(f.entries, name)
	return f.failures.countOperation()
}

func (f *fileSystem) Rename(oldName, newName string) error {
	f.entries[newName] = f.entries[oldName]
	return f.Remove(oldName)
}

func (f *fileSystem) List(string) ([]string, error) {
	names := f.listPaths()
	for i := range names {
		names[i] = path.Base(names[i])
	}
	return names, nil
}

func (*fileSystem) MkdirAll(string, fs.FileMode) error { return nil }
func (*fileSystem) PathJoin(elements ...string) string { return path.Join(elements...) }
func (*fileSystem) PathDir(name string) string         { return path.Dir(name) }

// file is an open file or, with a nil inode, the directory.
type file struct {
	vfs.File
	system     *fileSystem
	inode      *inode
	readOffset int64
}

func (f *file) Read(buffer []byte) (int, error) {
	count, err := f.ReadAt(buffer, f.readOffset)
	f.readOffset += int64(count)
	return count, err
}

func (f *file) ReadAt(buffer []byte, offset int64) (int, error) {
	count := copy(buffer, f.inode.cached[min(int(offset), len(f.inode.cached)):])
	if count < len(buffer) {
		return count, io.EOF
	}
	return count, nil
}

func (f *file) WriteAt(data []byte, offset int64) (int, error) {
	if err := f.system.failures.countOperation(); err != nil {
		return 0, err
	}
	n, end := f.inode, int(offset)+len(data)
	n.cached = extendTo(n.cached, end)
	for sector := int(offset) / sectorBytes; sector*sectorBytes < end; sector++ {
		n.dirtySectors = append(n.dirtySectors, sector)
	}
	return copy(n.cached[offset:], data), nil
}

func (f *file) SyncData() error { return f.Sync() }

func (f *file) Sync() error {
	err := f.system.failures.countOperation()
	switch {
	case f.inode == nil && err == nil:
		f.system.durableEntries = maps.Clone(f.system.entries)
	case f.inode == nil:
	case err == nil:
		for _, sector := range f.inode.dirtySectors {
			f.inode.persistSector(sector)
		}
		fallthrough
	case f.system.failures.cleansPages:
		f.inode.dirtySectors = f.inode.dirtySectors[:0]
	}
	return err
}

func (f *file) Stat() (vfs.FileInfo, error) { return fileInfo{size: int64(len(f.inode.cached))}, nil }
func (*file) Close() error                  { return nil }
func (*file) Fd() uintptr                   { return vfs.InvalidFd }

type fileInfo struct {
	vfs.FileInfo
	size int64
}

func (i fileInfo) Size() int64 { return i.size }
