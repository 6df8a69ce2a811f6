package callworker

import (
	"time"

	"github.com/dalmoor-freight/qgraph/internal/base/timeouts"
)

// A slot expires after up to leasePeriodCount periods, because its call then waits for something other than capacity.
const (
	leasePeriodCount = 4
	leasePeriod      = timeouts.Settling / leasePeriodCount
)

// slotCounts counts the held slots by the leasePeriod in which they were acquired. The first period is 1.
type slotCounts struct {
	lastPeriod int64
	byPeriod   [leasePeriodCount]int
	heldCount  int
}

func (s *slotCounts) countHeld(now time.Duration) int {
	period := 1 + int64(now/leasePeriod)
	for s.lastPeriod = max(s.lastPeriod, period-leasePeriodCount); s.lastPeriod < period; {
		s.lastPeriod++
		s.heldCount -= s.byPeriod[s.lastPeriod%leasePeriodCount]
		s.byPeriod[s.lastPeriod%leasePeriodCount] = 0
	}
	return s.heldCount
}

func (s *slotCounts) acquire(now time.Duration) (period int64) {
	s.heldCount = s.countHeld(now) + 1
	s.byPeriod[s.lastPeriod%leasePeriodCount]++
	return s.lastPeriod
}

// release does nothing if period is 0 or has expired.
func (s *slotCounts) release(period int64) {
	if period != 0 && period > s.lastPeriod-leasePeriodCount {
		s.heldCount--
		s.byPeriod[period%leasePeriodCount]--
	}
}

// slot is the right of one call to run, and its txn.Slot. The mutex of admission guards the later fields.
type slot struct {
	admission              *admission
	function               *functionQueue
	period, functionPeriod int64 // 0 unless it is held
	// startedAt is 0 unless the slot has been held ever since, so that the call's latency measures the capacity.
	startedAt time.Duration
}

func (s *slot) startLocked(now time.Duration) {
	s.startedAt = now
	s.acquireLocked(now)
}

func (s *slot) acquireLocked(now time.Duration) {
	s.period, s.functionPeriod = s.admission.slots.acquire(now), s.function.slots.acquire(now)
}

func (s *slot) releaseLocked() {
	s.function.slots.release(s.functionPeriod)
	s.admission.slots.release(s.period)
}

// Release implements txn.Slot.
func (s *slot) Release() { s.finish(false) }

// Resume implements txn.Slot.
func (s *slot) Resume() {
	a := s.admission
	a.mutex.Lock()
	defer a.mutex.Unlock()
	s.releaseLocked()
	s.acquireLocked(a.worker.runtime.GetMonotonicTime())
}

// finish releases s. isComplete is false if the call has failed or goes on.
func (s *slot) finish(isComplete bool) {
	a := s.admission
	a.mutex.Lock()
	defer a.mutex.Unlock()
	now := a.worker.runtime.GetMonotonicTime()
	if s.releaseLocked(); isComplete && s.startedAt != 0 {
		a.limit.recordCall(s.startedAt, now, a.slots.countHeld(now), a.worker.replicas.GetCallLoad())
	}
	s.period, s.functionPeriod, s.startedAt = 0, 0, 0
	a.startWaitersLocked(now)
}
