package transport

import (
	"io"
	"net"
	"os"
	"sync"
	"unsafe"

	"golang.org/x/sys/unix"
)

// wouldBlockError is temporary, so a tls.Conn keeps its partial record and can be read again.
type wouldBlockError struct{}

func (wouldBlockError) Error() string   { return "the socket has no data" }
func (wouldBlockError) Timeout() bool   { return true }
func (wouldBlockError) Temporary() bool { return true }

var errWouldBlock net.Error = wouldBlockError{}

// polledSocket is a socket that a Poller watches instead of the runtime. No method blocks.
type polledSocket struct {
	readBudget int  // the bytes that Read may return until the next event; only the poller uses it
	isEmpty    bool // false if the last Read has used up readBudget; likewise

	// readMutex lets a read overlap a write on another thread. Changing descriptor takes both mutexes.
	readMutex sync.Mutex

	mutex      sync.Mutex
	descriptor int // -1 once closed
	epoll      int
	key        int32  // identifies the socket in events
	events     uint32 // what epoll watches
	unsent     []byte // accepted by Write, and not yet by the kernel
}

// detach moves the descriptor out of the runtime's poller, which would wake a thread for each packet.
func (s *rawSocket) detach(epoll int, key int32) (*polledSocket, error) {
	polled := &polledSocket{epoll: epoll, key: key}
	var duplicationErr error
	err := s.raw.Control(func(descriptor uintptr) {
		polled.descriptor, duplicationErr = unix.FcntlInt(descriptor, unix.F_DUPFD_CLOEXEC, 0)
	})
	if err != nil {
		return nil, err
	} else if duplicationErr != nil {
		return nil, os.NewSyscallError("fcntl", duplicationErr)
	}
	s.polled.Store(polled)
	return polled, s.TCPConn.Close()
}

// transferLocked reads or writes once. It returns errWouldBlock instead of waiting.
func (s *polledSocket) transferLocked(trap uintptr, name string, buffer []byte) (int, error) {
	if s.descriptor < 0 {
		return 0, net.ErrClosed
	}
	// A non-blocking call is never interrupted.
	count, _, errno := unix.RawSyscall6(trap, uintptr(s.descriptor), uintptr(unsafe.Pointer(&buffer[0])), uintptr(len(buffer)), unix.MSG_NOSIGNAL, 0, 0)
	switch errno {
	case 0:
		return int(count), nil
	case unix.EAGAIN:
		return 0, errWouldBlock
	}
	return 0, os.NewSyscallError(name, errno)
}

func (s *polledSocket) Read(buffer []byte) (int, error) {
	if s.readBudget <= 0 {
		return 0, errWouldBlock
	}
	s.readMutex.Lock()
	count, err := s.transferLocked(unix.SYS_RECVFROM, "read", buffer)
	s.readMutex.Unlock()
	if s.readBudget -= count; count < len(buffer) {
		s.readBudget = 0 // the socket is empty, which saves the call that would say so
	} else if s.readBudget <= 0 {
		s.isEmpty = false
	}
	if count == 0 && err == nil {
		return 0, io.EOF
	}
	return count, err
}

// Write accepts all of buffer, and keeps what the kernel does not take. Frames are written one chunk at
// a time, but a tls.Conn also writes from Read, to answer each KeyUpdate.
func (s *polledSocket) Write(buffer []byte) (int, error) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if len(s.unsent) > 2*writeChunkBytes {
		return 0, ErrQueueFull
	}
	count := 0
	if len(s.unsent) == 0 && len(buffer) > 0 {
		var err error
		if count, err = s.transferLocked(unix.SYS_SENDTO, "write", buffer); err != nil && err != errWouldBlock { //nolint:errorlint // never wrapped
			return 0, err
		}
	}
	s.unsent = append(s.unsent, buffer[count:]...)
	return len(buffer), nil
}

// writeUnsent retries the rest of earlier writes, and reports whether none remains.
func (s *polledSocket) writeUnsent() (bool, error) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if len(s.unsent) == 0 {
		return true, nil
	}
	count, err := s.transferLocked(unix.SYS_SENDTO, "write", s.unsent)
	if err != nil && err != errWouldBlock { //nolint:errorlint // never wrapped
		return false, err
	}
	if s.unsent = s.unsent[count:]; len(s.unsent) == 0 {
		s.unsent = nil
	}
	return s.unsent == nil, nil
}

// watch asks epoll for input if isReading, and for buffer space if a write is incomplete.
func (s *polledSocket) watch(isReading bool) error {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	var events uint32
	if isReading {
		events |= unix.EPOLLIN
	}
	if len(s.unsent) > 0 {
		events |= unix.EPOLLOUT
	}
	return s.setEventsLocked(events)
}

func (s *polledSocket) setEventsLocked(events uint32) error {
	if events == s.events || s.descriptor < 0 {
		return nil
	}
	operation := unix.EPOLL_CTL_MOD
	if s.events == 0 {
		operation = unix.EPOLL_CTL_ADD
	} else if events == 0 {
		operation = unix.EPOLL_CTL_DEL // epoll reports a hang-up whatever the mask is
	}
	s.events = events
	return os.NewSyscallError("epoll_ctl", unix.EpollCtl(s.epoll, operation, s.descriptor, &unix.EpollEvent{Events: events, Fd: s.key}))
}

// control calls function unless the socket is closed.
func (s *polledSocket) control(function func(descriptor int)) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if s.descriptor >= 0 {
		function(s.descriptor)
	}
}

func (s *polledSocket) Close() error {
	s.readMutex.Lock()
	defer s.readMutex.Unlock()
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if s.descriptor < 0 {
		return nil
	}
	_ = s.setEventsLocked(0) // closing does the same, unless a child process shares the descriptor
	descriptor := s.descriptor
	s.descriptor, s.unsent = -1, nil
	return unix.Close(descriptor)
}
