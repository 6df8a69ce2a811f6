package corelease

import (
	"fmt"
	"os"
	"os/exec"
	"runtime"
	"strconv"
	"syscall"

	"golang.org/x/sys/unix"
)

func listAllowedCores() (cores []int, err error) {
	var allowed unix.CPUSet
	if err := unix.SchedGetaffinity(0, &allowed); err != nil {
		return nil, fmt.Errorf("sched_getaffinity: %w", err)
	}
	for core := 0; len(cores) < allowed.Count(); core++ {
		if allowed.IsSet(core) {
			cores = append(cores, core)
		}
	}
	// A container's CPU quota can be lower than its number of cores.
	return cores[:min(len(cores), runtime.GOMAXPROCS(0))], nil
}

// runOnCores starts command from a thread of its own, whose affinity the command inherits.
func runOnCores(command *exec.Cmd, cores []int) error {
	var set unix.CPUSet
	for _, core := range cores {
		set.Set(core)
	}
	command.SysProcAttr = &syscall.SysProcAttr{Pdeathsig: syscall.SIGKILL} // the command must not outlive its lease
	result := make(chan error)
	go func() {
		runtime.LockOSThread() // never unlocked, so the thread ends with this goroutine
		if err := unix.SchedSetaffinity(0, &set); err != nil {
			result <- fmt.Errorf("sched_setaffinity to cores %v: %w", cores, err)
			return
		}
		result <- command.Run()
	}()
	return <-result
}

// LowerPriority makes a process that only computes, such as the simulator, yield to tests that have timeouts.
func LowerPriority() {
	// On Linux each thread has a priority of its own, which its new threads inherit.
	threads, _ := os.ReadDir("/proc/self/task") // the priority is only a hint
	for _, thread := range threads {
		if id, err := strconv.Atoi(thread.Name()); err == nil {
			_ = unix.Setpriority(unix.PRIO_PROCESS, id, lowPriority)
		}
	}
}
