// Package corelease runs commands on cores that no other lease on this machine has.
//
// A server suspects a peer after 40 ms of silence, so a test cluster fails over if other work delays it.
// A lease is a file lock per core. The kernel releases it when its process ends.
package corelease

import (
	"errors"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"strconv"
	"strings"
	"time"

	"golang.org/x/sys/unix"
)

const (
	// poolVariable lists the cores that can be leased, such as "8,9,10,11". The default is all that this process may use.
	poolVariable = "CORELEASE_POOL"
	// leasedVariable is set for a command that runs under a lease, and so for its descendants.
	leasedVariable = "CORELEASE_HELD"

	pollInterval = 20 * time.Millisecond
	lowPriority  = 10 // a nice value
)

// Lease is the exclusive use of some cores.
type Lease struct {
	cores []int
	locks []*os.File // parallel to cores
}

// IsHeld reports whether this process runs under a lease. It must not acquire another, which could wait for the first.
func IsHeld() bool { return os.Getenv(leasedVariable) != "" }

// Acquire waits for coreCount free cores. It takes the whole pool if that has no room for two such leases.
func Acquire(coreCount int) (*Lease, error) {
	pool, err := listPool()
	if err != nil {
		return nil, err
	}
	if coreCount > len(pool)/2 {
		coreCount = len(pool)
	}
	// Only the holder of this lock collects cores, so two waiters cannot deadlock, and small leases cannot starve a large one.
	queue, err := lockFile(fmt.Sprint("queue-", pool[0]), unix.LOCK_EX)
	if err != nil {
		return nil, err
	}
	defer unlockFile(queue)
	lease := &Lease{}
	for ; ; time.Sleep(pollInterval) {
		for _, core := range pool {
			lock, err := lockFile(strconv.Itoa(core), unix.LOCK_EX|unix.LOCK_NB)
			if errors.Is(err, unix.EWOULDBLOCK) {
				continue
			} else if err != nil {
				lease.Release()
				return nil, err
			}
			lease.cores, lease.locks = append(lease.cores, core), append(lease.locks, lock)
			if len(lease.cores) == coreCount {
				return lease, nil
			}
		}
	}
}

// Release frees the cores.
func (l *Lease) Release() {
	for _, lock := range l.locks {
		unlockFile(lock)
	}
}

// Run runs command, and on Linux confines it and its descendants to the leased cores.
func (l *Lease) Run(command *exec.Cmd) error {
	command.Env = append(command.Environ(), leasedVariable+"=1")
	return runOnCores(command, l.cores)
}

func listPool() (cores []int, err error) {
	list := os.Getenv(poolVariable)
	if list == "" {
		return listAllowedCores()
	}
	for number := range strings.SplitSeq(list, ",") {
		core, err := strconv.Atoi(number)
		if err != nil {
			return nil, fmt.Errorf("%s is %q, expected core numbers with commas between them", poolVariable, list)
		}
		cores = append(cores, core)
	}
	return cores, nil
}

func lockFile(name string, operation int) (*os.File, error) {
	directory := filepath.Join(os.TempDir(), fmt.Sprint("qgraph-core-leases-", os.Getuid()))
	if err := os.MkdirAll(directory, 0o700); err != nil {
		return nil, err
	}
	file, err := os.OpenFile(filepath.Join(directory, name), os.O_CREATE|os.O_RDONLY, 0o600)
	if err != nil {
		return nil, err
	}
	if err := unix.Flock(int(file.Fd()), operation); err != nil {
		_ = file.Close()
		return nil, fmt.Errorf("lock %s: %w", file.Name(), err)
	}
	return file, nil
}

// unlockFile unlocks explicitly, because a process that is being forked has a copy of the descriptor.
func unlockFile(file *os.File) {
	_ = unix.Flock(int(file.Fd()), unix.LOCK_UN) // closing also unlocks
	_ = file.Close()
}
