package server

import "time"

const (
	coreSampleInterval = 200 * time.Millisecond
	// Lanes start to run in parallel above one fraction of idle cores, and stop below the other (journal/lanes.md).
	idleFractionToStart, idleFractionToStop = 0.35, 0.1
)

// coreMonitor tells whether the cores that this process may use have time to spare.
type coreMonitor struct {
	sampledAt time.Duration
	busyTime  time.Duration
	isIdle    bool
}

// hasIdleCores calls readUsage at most once per coreSampleInterval. That returns the time for which a
// core has been busy since boot, on average.
func (m *coreMonitor) hasIdleCores(now time.Duration, readUsage func() time.Duration) bool {
	elapsed := now - m.sampledAt
	if elapsed < coreSampleInterval {
		return m.isIdle
	}
	busyTime := readUsage()
	idleFraction, isRecent := 1-float64(busyTime-m.busyTime)/float64(elapsed), m.sampledAt != 0 && elapsed < 5*coreSampleInterval
	m.isIdle = isRecent && (idleFraction > idleFractionToStart || m.isIdle && idleFraction > idleFractionToStop)
	m.sampledAt, m.busyTime = now, busyTime
	return m.isIdle
}
