//go:build !linux

package devcluster

import "syscall"

// newProcessAttributes keeps a terminal's Ctrl-C away from a server.
func newProcessAttributes() *syscall.SysProcAttr { return &syscall.SysProcAttr{Setpgid: true} }

// waitUntilStopped is implemented only for Linux.
func waitUntilStopped(int) {}
