package wal

import (
	"errors"
	"os"
	"sync/atomic"
	"unsafe"

	"golang.org/x/sys/unix"
)

// The declarations of <linux/io_uring.h> that a ring uses.
const (
	ringOperationWrite    = 23
	ringEnterGetEvents    = 1
	ringRegisterEventFd   = 4
	ringFeatureRWCurPos   = 1 << 3 // of Linux 5.6, like ringOperationWrite; it implies one mapping for both queues
	ringSubmissionsOffset = 0x10000000
)

type ringParameters struct {
	submissionCount, completionCount uint32
	_                                [3]uint32
	features                         uint32
	_                                [4]uint32
	submissionHead, submissionTail   uint32 // these and the following are offsets in the mapping
	_                                [8]uint32
	completionHead, completionTail   uint32
	_                                [3]uint32
	completions                      uint32
	_                                [4]uint32
}

type ringSubmission struct {
	operation       uint8
	_               [3]uint8
	descriptor      int32
	offset, address uint64
	length, flags   uint32
	_               [4]uint64
}

type ringCompletion struct {
	_      uint64
	result int32
	_      uint32
}

// ring is an asyncWriter over io_uring, with one write in progress at a time.
type ring struct {
	descriptor          uintptr
	parameters          ringParameters
	queues, submissions []byte // shared with the kernel
}

// newAsyncWriter returns a ring that increments the eventfd eventDescriptor after each write.
func newAsyncWriter(eventDescriptor int) (asyncWriter, error) {
	r := &ring{}
	var errno unix.Errno
	if r.descriptor, _, errno = unix.Syscall(unix.SYS_IO_URING_SETUP, 1, uintptr(unsafe.Pointer(&r.parameters)), 0); errno != 0 {
		return nil, os.NewSyscallError("io_uring_setup", errno)
	}
	if err := r.configure(int32(eventDescriptor)); err != nil {
		return nil, errors.Join(err, r.close())
	}
	return r, nil
}

func (r *ring) configure(eventDescriptor int32) (err error) {
	if r.parameters.features&ringFeatureRWCurPos == 0 {
		return errors.New("io_uring has no write operation before Linux 5.6")
	}
	// Both queues fit in one page. The submission queue's only index stays 0.
	if r.queues, err = unix.Mmap(int(r.descriptor), 0, pageBytes, unix.PROT_READ|unix.PROT_WRITE, unix.MAP_SHARED); err != nil {
		return os.NewSyscallError("mmap", err)
	}
	if r.submissions, err = unix.Mmap(int(r.descriptor), ringSubmissionsOffset, int(unsafe.Sizeof(ringSubmission{})), unix.PROT_READ|unix.PROT_WRITE, unix.MAP_SHARED); err != nil {
		return os.NewSyscallError("mmap", err)
	}
	if _, _, errno := unix.Syscall6(unix.SYS_IO_URING_REGISTER, r.descriptor, ringRegisterEventFd, uintptr(unsafe.Pointer(&eventDescriptor)), 1, 0, 0); errno != 0 {
		return os.NewSyscallError("io_uring_register", errno)
	}
	return nil
}

func (r *ring) getCounter(offset uint32) *atomic.Uint32 {
	return (*atomic.Uint32)(unsafe.Pointer(&r.queues[offset]))
}

func (r *ring) startWrite(descriptor uintptr, data []byte, offset int64) bool {
	*(*ringSubmission)(unsafe.Pointer(&r.submissions[0])) = ringSubmission{
		operation: ringOperationWrite, descriptor: int32(descriptor), flags: unix.RWF_DSYNC,
		offset: uint64(offset), address: uint64(uintptr(unsafe.Pointer(&data[0]))), length: uint32(len(data)),
	}
	tail := r.getCounter(r.parameters.submissionTail)
	tail.Add(1)
	_, _, _ = unix.Syscall6(unix.SYS_IO_URING_ENTER, r.descriptor, 1, 0, 0, 0, 0) // the head tells whether it took the entry
	head := r.getCounter(r.parameters.submissionHead).Load()
	return tail.Swap(head) == head
}

func (r *ring) isFinished() bool {
	return r.getCounter(r.parameters.completionTail).Load() != r.getCounter(r.parameters.completionHead).Load()
}

func (r *ring) finishWrite() (writtenBytes int, err error) {
	for !r.isFinished() {
		if _, _, errno := unix.Syscall6(unix.SYS_IO_URING_ENTER, r.descriptor, 0, 1, ringEnterGetEvents, 0, 0); errno != 0 && errno != unix.EINTR {
			return 0, os.NewSyscallError("io_uring_enter", errno)
		}
	}
	head := r.getCounter(r.parameters.completionHead)
	offset := r.parameters.completions + head.Load()%r.parameters.completionCount*uint32(unsafe.Sizeof(ringCompletion{}))
	result := (*ringCompletion)(unsafe.Pointer(&r.queues[offset])).result
	head.Add(1)
	switch errno := unix.Errno(-result); {
	case result >= 0:
		return int(result), nil
	case errno == unix.ECANCELED, errno == unix.EAGAIN, errno == unix.EINTR: // not failures of the disk
		return 0, nil
	default:
		return 0, os.NewSyscallError("write", errno)
	}
}

func (r *ring) close() error {
	for _, mapping := range [][]byte{r.queues, r.submissions} {
		_ = unix.Munmap(mapping) // fails only if it was never mapped
	}
	return unix.Close(int(r.descriptor))
}
