package server

import "time"

// journal/helper-threads.md and journal/call-time.md have the measurements behind these constants.
const (
	// Each helper takes a whole core. They start only when an input waits for saturatedIterationTime, and that many cores are idle.
	saturatedIterationTime = 250 * time.Microsecond
	spareCores             = 0.5 // beyond those
	// They shorten the iterations, and go on while they do more than the event loop could absorb, or are nearly half busy.
	minOffloadedCores, minHelperUtilization = 0.8, 0.45
	// They stop after holdTime without that. A server gets more work only once the others in its replica sets have started theirs.
	holdTime = 3 * time.Second
	// A helper without a core of its own delays the event loop. They stop for preemptionBackoff once they have been preempted
	// for over maxPreemptedFraction of their spinning in maxPreemptedWindowCount consecutive windows.
	maxPreemptedFraction    = 0.3
	maxPreemptedWindowCount = 2
	preemptionBackoff       = 3 * time.Second
	// parallelismWindow is the time over which all of these are measured.
	parallelismWindow = 200 * time.Millisecond
)

// parallelismMonitor decides whether the event loop passes work to the helpers. It measures time, not inputs,
// because their cost differs severalfold among workloads and machines.
type parallelismMonitor struct {
	helperCount int
	// readIdleTime returns the time for which the cores have been idle since boot, in total.
	readIdleTime func() time.Duration
	// takeHelperTimes returns the helpers' times since the last call.
	takeHelperTimes func() helperTimes
	isParallel      bool

	windowStart          time.Duration
	squaredIterationSum  float64
	idleTime             time.Duration // at windowStart; 0 if it was not read
	preemptedWindowCount int
	neededAt             time.Duration // the end of the last window in which the helpers were needed
	backoffEnd           time.Duration
}

// helperTimes divides the time for which helpers have been awake.
type helperTimes struct{ working, spinning, preempted time.Duration }

func (m *parallelismMonitor) shouldUseHelpers() bool { return m.isParallel }

func (m *parallelismMonitor) recordIteration(start, end time.Duration) {
	duration := end - start
	m.squaredIterationSum += float64(duration) * float64(min(duration, 4*saturatedIterationTime)) // one stall is no saturation
	elapsed := float64(end - m.windowStart)
	if elapsed < float64(parallelismWindow) {
		return
	}
	// The quotient is the duration of the iteration that is in progress at a random time.
	isSaturated := m.squaredIterationSum/elapsed >= float64(saturatedIterationTime)
	times, previousIdleTime := m.takeHelperTimes(), m.idleTime
	m.windowStart, m.squaredIterationSum, m.idleTime = end, 0, 0
	switch {
	case m.isParallel:
		m.recordPreemption(times, end)
		if isSaturated || float64(times.working)/elapsed >= min(minOffloadedCores, minHelperUtilization*float64(m.helperCount)) {
			m.neededAt = end
		}
		m.isParallel = end >= m.backoffEnd && end-m.neededAt < holdTime
	case isSaturated && end >= m.backoffEnd:
		m.idleTime, m.neededAt = m.readIdleTime(), end
		m.isParallel = previousIdleTime != 0 && float64(m.idleTime-previousIdleTime)/elapsed >= float64(m.helperCount)+spareCores
	}
}

func (m *parallelismMonitor) recordPreemption(times helperTimes, now time.Duration) {
	m.preemptedWindowCount++
	if float64(times.preempted) <= maxPreemptedFraction*float64(times.preempted+times.spinning) {
		m.preemptedWindowCount = 0
	} else if m.preemptedWindowCount == maxPreemptedWindowCount {
		m.preemptedWindowCount, m.backoffEnd = 0, now+preemptionBackoff
	}
}
