package cluster

import "syscall"

// newProcessAttributes keeps a terminal's Ctrl-C away from a server, and kills the server if its
// parent dies without stopping it.
func newProcessAttributes() *syscall.SysProcAttr {
	return &syscall.SysProcAttr{Setpgid: true, Pdeathsig: syscall.SIGKILL}
}
