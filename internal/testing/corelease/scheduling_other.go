//go:build !linux

package corelease

import (
	"os/exec"
	"runtime"

	"golang.org/x/sys/unix"
)

func listAllowedCores() (cores []int, err error) {
	for core := range runtime.GOMAXPROCS(0) {
		cores = append(cores, core)
	}
	return cores, nil
}

// runOnCores cannot confine command, so leases only limit how many commands run at once.
func runOnCores(command *exec.Cmd, _ []int) error { return command.Run() }

// LowerPriority makes a process that only computes, such as the simulator, yield to tests that have timeouts.
func LowerPriority() { _ = unix.Setpriority(unix.PRIO_PROCESS, 0, lowPriority) } // the priority is only a hint
