package wal

import (
	"errors"

	"github.com/cockroachdb/pebble/v2/vfs"
	"golang.org/x/sys/unix"
)

// bypassPageCache turns on O_DIRECT where the file system has it, which makes a sync cheaper
// (journal/write-ahead-log.md). Later writes must be whole pages from page-aligned memory.
func bypassPageCache(file vfs.File) (isDirect bool, err error) {
	descriptor := file.Fd()
	if descriptor == vfs.InvalidFd {
		return false, nil
	}
	if _, err := unix.FcntlInt(descriptor, unix.F_SETFL, unix.O_DIRECT); !errors.Is(err, unix.EINVAL) {
		return err == nil, err
	}
	return false, nil
}
