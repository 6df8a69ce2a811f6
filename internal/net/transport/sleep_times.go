package transport

import "time"

// SleepTimes divides the time for which Poller.Wait has slept.
type SleepTimes struct {
	Requested time.Duration // within the timeout of each sleep
	Overslept time.Duration // beyond that timeout, because the thread had no core
}

func (s *SleepTimes) recordSleep(duration, timeout time.Duration) {
	requested := min(duration, max(timeout, 0))
	s.Requested += requested
	s.Overslept += duration - requested
}

// TakeSleepTimes returns the sleeps since its last call.
func (p *Poller) TakeSleepTimes() (times SleepTimes) {
	times, p.sleepTimes = p.sleepTimes, SleepTimes{}
	return times
}
