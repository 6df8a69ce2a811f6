package wal

import (
	"errors"

	"github.com/cockroachdb/pebble/v2/vfs"
	"golang.org/x/sys/unix"
)

// setDirectIO turns O_DIRECT off, or on where the file system has it, which makes a sync cheaper
// (journal/write-ahead-log.md). Direct writes must be whole pages from page-aligned memory.
func setDirectIO(file vfs.File, isRequested bool) (isDirect bool, err error) {
	descriptor := file.Fd()
	if descriptor == vfs.InvalidFd {
		return false, nil
	}
	flags := 0
	if isRequested {
		flags = unix.O_DIRECT
	}
	if _, err := unix.FcntlInt(descriptor, unix.F_SETFL, flags); !errors.Is(err, unix.EINVAL) {
		return isRequested && err == nil, err
	}
	return false, nil
}
