//go:build unix

package session

import "syscall"

// getDirectConnectionLimit leaves half of the process's file descriptors to the application.
func getDirectConnectionLimit() int64 {
	var limits syscall.Rlimit
	if err := syscall.Getrlimit(syscall.RLIMIT_NOFILE, &limits); err != nil {
		return maxDirectConnections
	}
	return int64(min(limits.Cur/2, maxDirectConnections))
}
