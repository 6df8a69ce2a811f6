package clustertest

import (
	"bytes"
	"log"
	"os/exec"
	"path/filepath"
	"runtime"

	"golang.org/x/sys/unix"
)

// minSharedCoreCount is the smallest machine on which several packages run clusters at the same time.
const minSharedCoreCount = 8

// LockMachine makes the test processes of one checkout run one at a time on a small machine, where
// `go test ./...` would otherwise starve their servers. The lock is released when the process exits.
func LockMachine() {
	if runtime.NumCPU() >= minSharedCoreCount {
		return
	}
	modulePath, err := exec.Command("go", "env", "GOMOD").Output()
	if err != nil {
		log.Fatalf("go env GOMOD: %v", err)
	}
	// The directory is locked, because the go command takes locks on go.mod itself.
	directory := filepath.Dir(string(bytes.TrimSpace(modulePath)))
	descriptor, err := unix.Open(directory, unix.O_RDONLY|unix.O_CLOEXEC, 0)
	if err == nil {
		err = unix.Flock(descriptor, unix.LOCK_EX)
	}
	if err != nil {
		log.Fatalf("lock %s: %v", directory, err)
	}
}
