package server

import "time"

// journal/lanes.md has the measurements behind these constants.
const (
	// Other threads cost half as much CPU again, so they start only when an input waits for saturatedIterationTime.
	saturatedIterationTime = 800 * time.Microsecond
	// They shorten the iterations, and go on while they do more than the event loop could absorb.
	minOffloadedCores = 0.6
	// They start if minIdleFraction of the machine's cores are idle, and go on down to a quarter of that.
	minIdleFraction = 0.35
	// parallelismWindow is the time over which all three are measured.
	parallelismWindow = 200 * time.Millisecond
)

// parallelismMonitor decides whether the event loop passes work to other threads. It measures time, not inputs,
// because their cost differs severalfold among workloads and machines.
type parallelismMonitor struct {
	// readCoreUsage returns the time for which a core has been busy since boot, on average.
	readCoreUsage func() time.Duration
	// takeOffloadedTime returns the time for which the other threads have worked since the last call.
	takeOffloadedTime func() time.Duration
	isParallel        bool

	windowStart         time.Duration
	squaredIterationSum float64
	coreBusyTime        time.Duration // at windowStart; 0 if it was not read
}

func (m *parallelismMonitor) recordIteration(start, end time.Duration) {
	duration := end - start
	m.squaredIterationSum += float64(duration) * float64(min(duration, 4*saturatedIterationTime)) // one stall is no saturation
	elapsed := float64(end - m.windowStart)
	if elapsed < float64(parallelismWindow) {
		return
	}
	// The first quotient is the duration of the iteration that is in progress at a random time.
	isSaturated := m.squaredIterationSum/elapsed >= float64(saturatedIterationTime)
	isSaturated = float64(m.takeOffloadedTime())/elapsed >= minOffloadedCores || isSaturated
	previousBusyTime, requiredIdleFraction := m.coreBusyTime, minIdleFraction
	if m.isParallel {
		requiredIdleFraction /= 4
	}
	m.windowStart, m.squaredIterationSum, m.coreBusyTime, m.isParallel = end, 0, 0, false
	if isSaturated {
		m.coreBusyTime = m.readCoreUsage()
		m.isParallel = previousBusyTime != 0 && 1-float64(m.coreBusyTime-previousBusyTime)/elapsed > requiredIdleFraction
	}
}
