package transport

import (
	"slices"
	"sync"
	"time"
)

// timerSlack lets one timer expiry serve all frames of one flush. A frame may leave this much
// early, which about offsets the time that a wake-up takes.
const timerSlack = 50 * time.Microsecond

var processStart = time.Now()

func getMonotonicTime() time.Duration { return time.Since(processStart) }

type scheduledWakeup struct {
	due     time.Duration
	channel chan struct{}
}

// scheduler signals channels at given times, with one precise timer for all connections.
type scheduler struct {
	timer *preciseTimer

	mutex   sync.Mutex
	wakeups []scheduledWakeup // ascending by due; at most one per direction of a connection
	expiry  time.Duration     // of the timer, if wakeups is not empty
	closed  bool
}

func newScheduler() (*scheduler, error) {
	timer, err := newPreciseTimer()
	if err != nil {
		return nil, err
	}
	s := &scheduler{timer: timer}
	go func() {
		for timer.wait() {
			s.signalDue()
		}
	}()
	return s, nil
}

func (s *scheduler) schedule(due time.Duration, channel chan struct{}) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if s.closed {
		return
	}
	index := len(s.wakeups)
	for index > 0 && s.wakeups[index-1].due > due {
		index--
	}
	s.wakeups = slices.Insert(s.wakeups, index, scheduledWakeup{due, channel})
	if len(s.wakeups) == 1 || due+timerSlack < s.expiry {
		s.expiry = due
		s.timer.reset(due - getMonotonicTime())
	}
}

func (s *scheduler) signalDue() {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	now, count := getMonotonicTime(), 0
	for ; count < len(s.wakeups) && s.wakeups[count].due <= now+timerSlack; count++ {
		signal(s.wakeups[count].channel)
	}
	s.wakeups = slices.Delete(s.wakeups, 0, count)
	if len(s.wakeups) > 0 && !s.closed {
		s.expiry = s.wakeups[0].due
		s.timer.reset(s.expiry - now)
	}
}

func (s *scheduler) close() {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if !s.closed {
		s.closed = true
		s.timer.close()
	}
}
