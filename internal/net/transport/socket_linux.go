package transport

import (
	"net"
	"syscall"
	"time"

	"golang.org/x/sys/unix"
)

// Socket options of Linux 6.15 (include/uapi/linux/tcp.h).
const (
	tcpRTOMaxMilliseconds    = 44
	tcpRTOMinMicroseconds    = 45
	tcpDelackMaxMicroseconds = 46
)

// configureSocket lowers the retransmission timeout from at least 200 ms to a few milliseconds, and
// caps its backoff at 1 s. An older kernel refuses the options, and keeps its defaults.
func configureSocket(_, _ string, raw syscall.RawConn) error {
	return raw.Control(func(descriptor uintptr) {
		// The kernel rounds up to jiffies and refuses fewer than 2: 5 ms suits HZ >= 250, 20 ms HZ = 100.
		for _, microseconds := range []int{5_000, 20_000} {
			if unix.SetsockoptInt(int(descriptor), unix.IPPROTO_TCP, tcpRTOMinMicroseconds, microseconds) == nil {
				// The kernel also keeps the acknowledgement delay one jiffy below the minimum timeout.
				_ = unix.SetsockoptInt(int(descriptor), unix.IPPROTO_TCP, tcpDelackMaxMicroseconds, microseconds)
				break
			}
		}
		_ = unix.SetsockoptInt(int(descriptor), unix.IPPROTO_TCP, tcpRTOMaxMilliseconds, 1000)
	})
}

// setUserTimeout makes the kernel close socket once sent data has not been acknowledged for timeout.
func setUserTimeout(socket net.Conn, timeout time.Duration) {
	controlSocket(socket, func(descriptor int) {
		_ = unix.SetsockoptInt(descriptor, unix.IPPROTO_TCP, unix.TCP_USER_TIMEOUT, int(timeout.Milliseconds()))
	})
}

// getMinRetransmissionTimeout returns the minimum that is in effect on socket.
func getMinRetransmissionTimeout(socket net.Conn) time.Duration {
	timeout := defaultMinRetransmissionTimeout
	controlSocket(socket, func(descriptor int) {
		if microseconds, err := unix.GetsockoptInt(descriptor, unix.IPPROTO_TCP, tcpRTOMinMicroseconds); err == nil {
			timeout = time.Duration(microseconds) * time.Microsecond
		}
	})
	return timeout
}

// controlSocket calls control unless socket is closed or is not a TCP socket.
func controlSocket(socket any, control func(descriptor int)) {
	if raw, ok := socket.(*rawSocket); ok && raw.polled.Load() != nil {
		raw.polled.Load().control(control)
	} else if tcp, ok := socket.(syscall.Conn); ok {
		if raw, err := tcp.SyscallConn(); err == nil {
			_ = raw.Control(func(descriptor uintptr) { control(int(descriptor)) })
		}
	}
}
