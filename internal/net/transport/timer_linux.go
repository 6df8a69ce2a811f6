package transport

import (
	"os"
	"syscall"
	"time"
	"unsafe"

	"golang.org/x/sys/unix"
)

// preciseTimer is a timerfd in the runtime's network poller. The runtime's own timers round an idle
// process's sleep up to a millisecond, which would double a delay of 0.5 ms. Its system calls
// are raw for the reason given at rawSocket.
type preciseTimer struct {
	descriptor  int
	file        *os.File
	raw         syscall.RawConn
	read        rawTransfer
	expirations [8]byte
}

func newPreciseTimer() (*preciseTimer, error) {
	descriptor, err := createTimer()
	if err != nil {
		return nil, err
	}
	t := &preciseTimer{descriptor: descriptor, file: os.NewFile(uintptr(descriptor), "timerfd"), read: rawTransfer{trap: unix.SYS_READ}}
	t.read.attempt = t.read.tryTransfer
	t.raw, err = t.file.SyscallConn()
	return t, err
}

// reset replaces the expiry time. It must not be called after close.
func (t *preciseTimer) reset(delay time.Duration) { setTimer(t.descriptor, delay) }

func createTimer() (descriptor int, err error) {
	descriptor, err = unix.TimerfdCreate(unix.CLOCK_MONOTONIC, unix.TFD_NONBLOCK|unix.TFD_CLOEXEC)
	return descriptor, os.NewSyscallError("timerfd_create", err)
}

func setTimer(descriptor int, delay time.Duration) {
	specification := unix.ItimerSpec{Value: unix.NsecToTimespec(max(1, delay.Nanoseconds()))} // zero would disarm
	_, _, errno := unix.RawSyscall6(unix.SYS_TIMERFD_SETTIME, uintptr(descriptor), 0, uintptr(unsafe.Pointer(&specification)), 0, 0, 0)
	if errno != 0 {
		panic(os.NewSyscallError("timerfd_settime", errno)) // only for a bad descriptor or argument
	}
}

// wait blocks until the timer expires. It returns false after close.
func (t *preciseTimer) wait() bool {
	_, err := t.read.run(t.raw.Read, "read", t.expirations[:])
	return err == nil
}

func (t *preciseTimer) close() { _ = t.file.Close() }
