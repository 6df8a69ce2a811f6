// Package accrual is an accrual failure detector. It is a pure state machine: every
// method takes the caller's monotonic time, and none is safe for concurrent use.
//
// A process has one Monitor, and one Detector for each remote process. Suspicion accrues while a probe is
// unanswered, but only while the local process runs. It is measured against a timeout that follows the
// delays that have recently ended by themselves, so a prompt cluster fails over early and a contended one
// does not flap.
package accrual

import (
	"math"
	"time"
)

const (
	// DelayMemory is the time in which a recorded delay decays by a factor of e.
	DelayMemory = 5 * time.Second
	// StallThreshold is the longest delay that affects no timeout.
	StallThreshold = 20 * time.Millisecond
	// Machines that share a host stall every few minutes, and each stall says little about the length of the next. So
	// after a common delay of over StallThreshold, no timeout is below contendedTimeout for
	// contentionMemory. That still allows a failover within 200 ms.
	contendedTimeout = 120 * time.Millisecond
	contentionMemory = 10 * time.Minute
)

// decayingPeak is the highest recent value of a delay.
type decayingPeak struct{ delay, recordedAt time.Duration }

func (p decayingPeak) getDelay(now time.Duration) time.Duration {
	if p.delay == 0 {
		return 0
	}
	return time.Duration(float64(p.delay) * math.Exp(-float64(now-p.recordedAt)/float64(DelayMemory)))
}

// recordDelay reports whether delay is the new peak.
func (p *decayingPeak) recordDelay(now, delay time.Duration) bool {
	if delay <= p.getDelay(now) {
		return false
	}
	*p = decayingPeak{delay, now}
	return true
}

// Monitor is the state that the detectors of one process share. The zero value is ready for use.
type Monitor struct {
	tickDueAt    time.Duration // 0 if no tick is planned
	stalledTime  time.Duration // the sum of the ticks' lateness
	stallEndedAt time.Duration // the last tick that was late by MinTimeout, or 0

	// commonDelay is the longest of the local process, or of two remote ones. So one slow remote process delays no
	// other's detection.
	longestDelay, commonDelay decayingPeak
	longestDelaySource        *Detector
	contendedUntil            time.Duration
}

// Tick records that the local process runs at now, and plans to call Tick again after interval, or at no
// particular time if interval is 0. It returns how late this call is. That time counts against no remote process.
func (m *Monitor) Tick(now, interval time.Duration) (lateness time.Duration) {
	lateness = m.getLateness(now)
	if m.stalledTime += lateness; lateness >= MinTimeout {
		m.stallEndedAt = now
	}
	m.recordDelay(now, lateness, nil)
	m.tickDueAt = 0
	if interval > 0 {
		m.tickDueAt = now + interval
	}
	return lateness
}

// RescheduleTick moves the planned tick to dueAt, or to now if that is later. A tick that is overdue stays so.
func (m *Monitor) RescheduleTick(now, dueAt time.Duration) {
	if now < m.tickDueAt {
		m.tickDueAt = max(dueAt, now)
	}
}

func (m *Monitor) getLateness(now time.Duration) time.Duration {
	if m.tickDueAt == 0 {
		return 0
	}
	return max(now-m.tickDueAt, 0)
}

// HasStalledWithin reports whether, in the last duration, the local process was stalled for so long that others may suspect it.
func (m *Monitor) HasStalledWithin(now, duration time.Duration) bool {
	return m.getLateness(now) >= MinTimeout || m.stallEndedAt != 0 && now-m.stallEndedAt < duration
}

// GetRunningTime reads a clock that stops while a tick is overdue.
func (m *Monitor) GetRunningTime(now time.Duration) time.Duration {
	return now - m.stalledTime - m.getLateness(now)
}

// recordDelay takes a delay of the remote process of source, or of the local process if source is nil. It ignores
// one far above MaxTimeout: that was a failure, which no timeout should have outlasted.
func (m *Monitor) recordDelay(now, delay time.Duration, source *Detector) {
	if delay <= StallThreshold || delay > delayFactor*MaxTimeout {
		return
	}
	if source == nil {
		m.recordCommonDelay(now, delay)
		return
	}
	source.peakDelay.recordDelay(now, delay)
	if source != m.longestDelaySource {
		m.recordCommonDelay(now, min(delay, m.longestDelay.getDelay(now)))
	}
	if m.longestDelay.recordDelay(now, delay) {
		m.longestDelaySource = source
	}
}

func (m *Monitor) recordCommonDelay(now, delay time.Duration) {
	m.commonDelay.recordDelay(now, delay)
	if delay > StallThreshold {
		m.contendedUntil = now + contentionMemory
	}
}
