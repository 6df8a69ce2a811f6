package server

import (
	"fmt"
	"os"

	"golang.org/x/sys/unix"
)

// readThreadStatistics returns the scheduler's statistics of the calling thread. The counts are zero if the system
// does not report them.
func readThreadStatistics() threadStatistics {
	statistics := threadStatistics{thread: unix.Gettid()}
	text, _ := os.ReadFile(fmt.Sprintf("/proc/self/task/%d/schedstat", statistics.thread)) // empty after an error
	_, _ = fmt.Sscan(string(text), &statistics.runTime, &statistics.runQueueDelay, &statistics.wakeupCount)
	return statistics
}
