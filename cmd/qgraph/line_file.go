package main

import (
	"errors"
	"fmt"
	"io"
	"os"
	"sync"
	"syscall"
)

// lineFile appends whole lines to a regular file, which other workers may append to as well.
type lineFile struct {
	file *os.File
	// reader is nil if this process may not read the file. It stays open, because closing it would release the file's lock.
	reader *os.File

	mutex sync.Mutex
	// lineEnd is an offset at which a line is known to end.
	lineEnd int64
}

func newLineFile(file *os.File) *lineFile {
	reader, _ := os.Open(fmt.Sprint("/dev/fd/", file.Fd())) // a shell opens file only for writing
	return &lineFile{file: file, reader: reader}
}

func (f *lineFile) closeReader() { _ = f.reader.Close() } // it has written nothing

// saveLines returns nil once lines are durable.
func (f *lineFile) saveLines(lines []byte) error {
	f.mutex.Lock()
	err := f.setLock(syscall.F_WRLCK)
	if err == nil {
		err = errors.Join(f.appendLinesLocked(lines), f.setLock(syscall.F_UNLCK))
	}
	if f.mutex.Unlock(); err != nil {
		return err
	}
	return f.file.Sync()
}

func (f *lineFile) setLock(kind int16) error {
	return os.NewSyscallError("lock the output file", syscall.FcntlFlock(f.file.Fd(), syscall.F_SETLKW, &syscall.Flock_t{Type: kind}))
}

// appendLinesLocked first ends a line that a crash has left incomplete. If the write fails, it removes what it has written.
func (f *lineFile) appendLinesLocked(lines []byte) error {
	size, err := f.file.Seek(0, io.SeekEnd)
	if err != nil {
		return err
	}
	if size > 0 && size != f.lineEnd && !f.hasLineBreakAt(size-1) {
		lines = append([]byte{'\n'}, lines...)
	}
	if writtenCount, err := f.file.Write(lines); err != nil {
		if end, seekErr := f.file.Seek(0, io.SeekEnd); seekErr != nil || end != size+int64(writtenCount) {
			return errors.Join(err, seekErr) // a program that takes no lock has appended too
		}
		return errors.Join(err, f.file.Truncate(size))
	}
	f.lineEnd = size + int64(len(lines))
	return nil
}

// hasLineBreakAt reports false if it cannot read the file.
func (f *lineFile) hasLineBreakAt(offset int64) bool {
	var last [1]byte
	_, err := f.reader.ReadAt(last[:], offset)
	return err == nil && last[0] == '\n'
}
