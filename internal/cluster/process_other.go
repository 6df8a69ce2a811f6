//go:build !linux

package cluster

import "syscall"

// newProcessAttributes keeps a terminal's Ctrl-C away from a server.
func newProcessAttributes() *syscall.SysProcAttr { return &syscall.SysProcAttr{Setpgid: true} }
