package server

import (
	"time"

	"github.com/prometheus/procfs"
	"golang.org/x/sys/unix"
)

// readIdleTime returns the total idle time of the cores that this thread may use, or 0 if it is unknown.
func readIdleTime() time.Duration {
	var allowed unix.CPUSet
	files, err := procfs.NewDefaultFS()
	if err != nil || unix.SchedGetaffinity(0, &allowed) != nil {
		return 0
	}
	statistics, _ := files.Stat() // empty after an error
	seconds := 0.0
	for number, core := range statistics.CPU {
		if allowed.IsSet(int(number)) {
			seconds += core.Idle + core.Iowait
		}
	}
	return time.Duration(seconds * float64(time.Second))
}
