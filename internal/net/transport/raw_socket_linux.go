package transport

import (
	"io"
	"net"
	"os"
	"sync/atomic"
	"syscall"
	"unsafe"

	"golang.org/x/sys/unix"
)

// maxRawTransferBytes bounds the time for which one raw system call cannot be preempted.
const maxRawTransferBytes = 256 << 10

// rawSocket reads and writes a non-blocking socket without telling the Go scheduler about the system
// calls. An ordinary call wakes the runtime's monitor thread, which then polls every 20 us and hands
// the caller's processor to another thread; that costs more than the call (journal/transport.md).
// One goroutine at a time may read, and one may write.
type rawSocket struct {
	*net.TCPConn
	raw         syscall.RawConn
	read, write rawTransfer
	polled      atomic.Pointer[polledSocket] // takes over after detach
}

// rawTransfer holds the arguments and results of one direction, so that a call allocates nothing.
type rawTransfer struct {
	trap    uintptr
	attempt func(descriptor uintptr) (isDone bool) // tryTransfer, bound once
	buffer  []byte
	count   int
	errno   syscall.Errno
	// isNonBlocking makes EAGAIN an error.
	isNonBlocking bool
}

func (t *rawTransfer) tryTransfer(descriptor uintptr) bool {
	for {
		count, _, errno := unix.RawSyscall(t.trap, descriptor, uintptr(unsafe.Pointer(&t.buffer[0])), uintptr(min(len(t.buffer), maxRawTransferBytes)))
		if errno != unix.EINTR {
			t.count, t.errno = int(count), errno
			return errno != unix.EAGAIN || t.isNonBlocking
		}
	}
}

// run transfers some of buffer, which is not empty. poll is RawConn.Read or RawConn.Write.
func (t *rawTransfer) run(poll func(func(uintptr) bool) error, name string, buffer []byte) (int, error) {
	t.buffer = buffer
	err := poll(t.attempt)
	t.buffer = nil
	if err != nil {
		return 0, err
	}
	if t.errno != 0 {
		return 0, os.NewSyscallError(name, t.errno)
	}
	return t.count, nil
}

// wrapSocket returns a rawSocket for a TCP connection, and any other connection unchanged.
func wrapSocket(socket net.Conn) net.Conn {
	tcp, ok := socket.(*net.TCPConn)
	if !ok {
		return socket
	}
	raw, err := tcp.SyscallConn()
	if err != nil {
		return socket // the first read or write reports the error
	}
	s := &rawSocket{TCPConn: tcp, raw: raw, read: rawTransfer{trap: unix.SYS_READ}, write: rawTransfer{trap: unix.SYS_WRITE}}
	s.read.attempt, s.write.attempt = s.read.tryTransfer, s.write.tryTransfer
	return s
}

func (s *rawSocket) Close() error {
	err := s.TCPConn.Close() // first, so that a concurrent detach either fails or is seen below
	if polled := s.polled.Load(); polled != nil {
		return polled.Close()
	}
	return err
}

func (s *rawSocket) Read(buffer []byte) (int, error) {
	if len(buffer) == 0 {
		return 0, nil
	}
	if polled := s.polled.Load(); polled != nil {
		return polled.Read(buffer)
	}
	count, err := s.read.run(s.raw.Read, "read", buffer)
	if count == 0 && err == nil {
		return 0, io.EOF
	}
	return count, err
}

func (s *rawSocket) Write(buffer []byte) (written int, err error) {
	if polled := s.polled.Load(); polled != nil {
		return polled.Write(buffer)
	}
	for count := 0; written < len(buffer) && err == nil; written += count {
		count, err = s.write.run(s.raw.Write, "write", buffer[written:])
	}
	return written, err
}
