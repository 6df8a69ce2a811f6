//go:build !linux

package corelease

import (
	"os/exec"
	"runtime"
)

func listAllowedCores() (cores []int, err error) {
	for core := range runtime.GOMAXPROCS(0) {
		cores = append(cores, core)
	}
	return cores, nil
}

// runOnCores cannot confine command, so leases only limit how many commands run at once.
func runOnCores(command *exec.Cmd, _ []int) error { return command.Run() }
