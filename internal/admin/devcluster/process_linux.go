package devcluster

import (
	"syscall"
	"time"

	"golang.org/x/sys/unix"
)

// newProcessAttributes keeps a terminal's Ctrl-C away from a server, and kills the server if its
// parent dies without stopping it.
func newProcessAttributes() *syscall.SysProcAttr {
	return &syscall.SysProcAttr{Setpgid: true, Pdeathsig: syscall.SIGKILL}
}

// waitUntilStopped waits up to a second until every thread of the child process pid has stopped. The
// threads run on until the one that received SIGSTOP is scheduled, which is late on a busy machine.
func waitUntilStopped(pid int) {
	for deadline := time.Now().Add(time.Second); time.Now().Before(deadline); time.Sleep(100 * time.Microsecond) {
		var info unix.Siginfo
		err := unix.Waitid(unix.P_PID, pid, &info, unix.WSTOPPED|unix.WNOHANG|unix.WNOWAIT, nil)
		if err != nil || info.Signo != 0 { // an error means that the process has ended
			return
		}
	}
}
