package transport

import (
	"time"
	"unsafe"

	"golang.org/x/sys/unix"
)

// A yield that takes longer than this has let another thread run for more than a wake-up's work.
const contendedYieldDuration = 200 * time.Microsecond

// Spin returns when Wait would not sleep, or after timeout, and keeps the thread awake meanwhile. It
// lets other threads use the core, and returns true as soon as one has done so at length.
func (p *Poller) Spin(timeout time.Duration) (isContended bool) {
	descriptor, noTime := unix.PollFd{Fd: int32(p.epoll), Events: unix.POLLIN}, unix.Timespec{}
	now := getMonotonicTime()
	for end := now + timeout; now < end && len(p.pending) == 0 && !p.isWoken.Load() && !p.hasRequests.Load(); {
		if count, _, _ := unix.RawSyscall6(unix.SYS_PPOLL, uintptr(unsafe.Pointer(&descriptor)), 1, uintptr(unsafe.Pointer(&noTime)), 0, 0, 0); count != 0 {
			break
		}
		_, _, _ = unix.RawSyscall(unix.SYS_SCHED_YIELD, 0, 0, 0) // cannot fail
		previous := now
		if now = getMonotonicTime(); now-previous > contendedYieldDuration {
			return true
		}
	}
	return false
}
