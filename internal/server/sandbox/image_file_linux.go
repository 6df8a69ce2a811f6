package sandbox

import (
	"fmt"
	"os"
	"unsafe"

	"golang.org/x/sys/unix"
)

// imageFile holds the memory of an image. The instances map it copy-on-write, so that a new one copies nothing, and all
// share the pages that no run writes.
type imageFile struct {
	memory []byte
	file   *os.File
}

func newImageFile(memory []byte) (_ imageFile, err error) {
	descriptor, err := unix.MemfdCreate("qgraph-image", unix.MFD_CLOEXEC)
	if err != nil {
		return imageFile{}, fmt.Errorf("memfd_create: %w", err)
	}
	f := imageFile{file: os.NewFile(uintptr(descriptor), "qgraph-image")}
	if _, err = f.file.Write(memory); err == nil {
		f.memory, err = unix.Mmap(descriptor, 0, len(memory), unix.PROT_READ, unix.MAP_SHARED)
	}
	return f, err
}

// copyTo replaces the contents of target, which is an unused mapping of the same length.
func (f *imageFile) copyTo(target []byte) error {
	_, err := unix.MmapPtr(int(f.file.Fd()), 0, unsafe.Pointer(&target[0]), uintptr(len(target)),
		unix.PROT_READ|unix.PROT_WRITE, unix.MAP_PRIVATE|unix.MAP_FIXED|unix.MAP_NORESERVE)
	return err
}

// close accepts the result of a failed newImageFile.
func (f *imageFile) close() {
	_ = unix.Munmap(f.memory) // both fail only for what was not created
	_ = f.file.Close()
}
