package pebblestore

import (
	"sync"
	"sync/atomic"
	"time"

	"github.com/cockroachdb/pebble/v2"
)

// compactionPollInterval is the interval at which compactionScheduler notices a higher concurrency limit.
const compactionPollInterval = 100 * time.Millisecond

// compactionScheduler limits the concurrency of compactions like Pebble's default, but permits none before
// startCompactions. A failing pebble.Open closes the file cache without waiting for compactions, which then panic.
type compactionScheduler struct {
	db           pebble.DBForCompaction
	isStarted    atomic.Bool
	runningCount atomic.Int64
	wake, stop   chan struct{}
	granter      sync.WaitGroup
}

func newCompactionScheduler() *compactionScheduler {
	return &compactionScheduler{wake: make(chan struct{}, 1), stop: make(chan struct{})}
}

// startCompactions follows a successful pebble.Open.
func (s *compactionScheduler) startCompactions() {
	s.isStarted.Store(true)
	s.granter.Go(func() {
		ticker := time.NewTicker(compactionPollInterval)
		defer ticker.Stop()
		for {
			s.grantWaitingCompactions()
			select {
			case <-s.stop:
				return
			case <-s.wake:
			case <-ticker.C:
			}
		}
	})
}

func (s *compactionScheduler) grantWaitingCompactions() {
	for s.reserveSlot() {
		if !s.db.Schedule(s) {
			s.runningCount.Add(-1)
			return
		}
	}
}

// reserveSlot increments runningCount, unless no further compaction may run.
func (s *compactionScheduler) reserveSlot() bool {
	for s.isStarted.Load() {
		count := s.runningCount.Load()
		if count >= int64(s.db.GetAllowedWithoutPermission()) {
			return false
		}
		if s.runningCount.CompareAndSwap(count, count+1) {
			return true
		}
	}
	return false
}

// isKeepingUp is false once Pebble permits a second compaction, because level 0 or the compaction debt is large.
func (s *compactionScheduler) isKeepingUp() bool { return s.db.GetAllowedWithoutPermission() == 1 }

// Register implements pebble.CompactionScheduler.
func (s *compactionScheduler) Register(_ int, db pebble.DBForCompaction) { s.db = db }

// Unregister implements pebble.CompactionScheduler.
func (s *compactionScheduler) Unregister() {
	if s.isStarted.Swap(false) {
		close(s.stop)
		s.granter.Wait()
	}
}

// TrySchedule implements pebble.CompactionScheduler.
func (s *compactionScheduler) TrySchedule() (bool, pebble.CompactionGrantHandle) {
	return s.reserveSlot(), s
}

// UpdateGetAllowedWithoutPermission implements pebble.CompactionScheduler.
func (s *compactionScheduler) UpdateGetAllowedWithoutPermission() {
	select {
	case s.wake <- struct{}{}:
	default:
	}
}

// Done implements pebble.CompactionGrantHandle.
func (s *compactionScheduler) Done() {
	s.runningCount.Add(-1)
	s.UpdateGetAllowedWithoutPermission()
}

// Started implements pebble.CompactionGrantHandle.
func (*compactionScheduler) Started() {}

// MeasureCPU implements pebble.CompactionGrantHandle.
func (*compactionScheduler) MeasureCPU(pebble.CompactionGoroutineKind) {}

// CumulativeStats implements pebble.CompactionGrantHandle.
func (*compactionScheduler) CumulativeStats(pebble.CompactionGrantHandleStats) {}
