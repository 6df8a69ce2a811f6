//go:build !linux

package transport

import (
	"net"
	"syscall"
	"time"
)

func configureSocket(_, _ string, _ syscall.RawConn) error { return nil }

func wrapSocket(socket net.Conn) net.Conn { return socket }

func setUserTimeout(net.Conn, time.Duration) {}

func getMinRetransmissionTimeout(net.Conn) time.Duration { return defaultMinRetransmissionTimeout }

func writeWithoutBlocking(net.Conn, []byte) int { return 0 }
