package transport

import (
	"os"
	"time"

	"golang.org/x/sys/unix"
)

// preciseTimer is a timerfd in the runtime's network poller. The runtime's own timers round an idle
// process's sleep up to a millisecond, which would double a delay of 0.5 ms.
type preciseTimer struct {
	descriptor  int
	file        *os.File
	expirations [8]byte
}

func newPreciseTimer() (*preciseTimer, error) {
	descriptor, err := unix.TimerfdCreate(unix.CLOCK_MONOTONIC, unix.TFD_NONBLOCK|unix.TFD_CLOEXEC)
	if err != nil {
		return nil, os.NewSyscallError("timerfd_create", err)
	}
	return &preciseTimer{descriptor: descriptor, file: os.NewFile(uintptr(descriptor), "timerfd")}, nil
}

// reset replaces the expiry time. It must not be called after close.
func (t *preciseTimer) reset(delay time.Duration) {
	specification := unix.ItimerSpec{Value: unix.NsecToTimespec(max(1, delay.Nanoseconds()))} // zero would disarm
	if err := unix.TimerfdSettime(t.descriptor, 0, &specification, nil); err != nil {
		panic(os.NewSyscallError("timerfd_settime", err)) // only for a bad descriptor or argument
	}
}

// wait blocks until the timer expires. It returns false after close.
func (t *preciseTimer) wait() bool {
	_, err := t.file.Read(t.expirations[:])
	return err == nil
}

func (t *preciseTimer) close() { _ = t.file.Close() }
