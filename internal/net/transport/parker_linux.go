package transport

import (
	"errors"
	"os"
	"syscall"
	"time"
	"unsafe"

	"golang.org/x/sys/unix"
)

// parker lets a goroutine wait for a descriptor in the runtime's poller instead of in a system call. After a
// system call of over 10 ms, the runtime's monitor thread wakes about 60 times, which would be most of an idle
// server's CPU time. Between waits, the descriptor's events do not reach the runtime.
type parker struct {
	epoll, target, timer int      // epoll watches the other two
	file                 *os.File // owns epoll
	raw                  syscall.RawConn
}

func newParker(target int) (*parker, error) {
	epoll, err := unix.EpollCreate1(unix.EPOLL_CLOEXEC)
	if err != nil {
		return nil, os.NewSyscallError("epoll_create1", err)
	}
	p := &parker{epoll: epoll, target: target, timer: -1}
	if err := p.configure(); err != nil {
		return nil, errors.Join(err, p.close())
	}
	return p, nil
}

func (p *parker) configure() (err error) {
	err = unix.SetNonblock(p.epoll, true) // makes os.NewFile add it to the runtime's poller
	p.file = os.NewFile(uintptr(p.epoll), "epoll")
	if err != nil {
		return os.NewSyscallError("fcntl", err)
	}
	if p.raw, err = p.file.SyscallConn(); err != nil {
		return err
	}
	if p.timer, err = createTimer(); err != nil {
		return err
	}
	return errors.Join(p.watch(unix.EPOLL_CTL_ADD, p.timer, 0), p.watch(unix.EPOLL_CTL_ADD, p.target, 0))
}

// watch asks for at most one report of events on descriptor.
func (p *parker) watch(operation, descriptor int, events uint32) error {
	event := unix.EpollEvent{Events: events | unix.EPOLLONESHOT, Fd: int32(descriptor)}
	_, _, errno := unix.RawSyscall6(unix.SYS_EPOLL_CTL,
		uintptr(p.epoll), uintptr(operation), uintptr(descriptor), uintptr(unsafe.Pointer(&event)), 0, 0)
	if errno != 0 {
		return os.NewSyscallError("epoll_ctl", errno)
	}
	return nil
}

// wait reports whether the target may have become readable within timeout.
func (p *parker) wait(timeout time.Duration) (isReadable bool) {
	setTimer(p.timer, timeout)
	// These calls fail only for a closed descriptor.
	_ = p.watch(unix.EPOLL_CTL_MOD, p.timer, unix.EPOLLIN)
	_ = p.watch(unix.EPOLL_CTL_MOD, p.target, unix.EPOLLIN)
	_ = p.raw.Read(func(uintptr) (isDone bool) {
		var buffer [2]unix.EpollEvent
		for _, event := range takeEvents(p.epoll, buffer[:]) {
			isDone, isReadable = true, isReadable || int(event.Fd) == p.target
		}
		return isDone
	})
	return isReadable
}

func (p *parker) close() error {
	_ = unix.Close(p.timer) // fails only if it was never created
	return p.file.Close()
}
