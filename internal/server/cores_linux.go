package server

import (
	"time"

	"github.com/prometheus/procfs"
	"golang.org/x/sys/unix"
)

// readCoreUsage returns the mean busy time of the cores that this thread may use, or 0 if it is unknown.
func readCoreUsage() time.Duration {
	var allowed unix.CPUSet
	files, err := procfs.NewDefaultFS()
	if err != nil || unix.SchedGetaffinity(0, &allowed) != nil {
		return 0
	}
	statistics, _ := files.Stat() // empty after an error
	seconds := 0.0
	for number, core := range statistics.CPU {
		if allowed.IsSet(int(number)) {
			seconds += core.User + core.Nice + core.System + core.IRQ + core.SoftIRQ + core.Steal
		}
	}
	return time.Duration(seconds / float64(allowed.Count()) * float64(time.Second))
}
