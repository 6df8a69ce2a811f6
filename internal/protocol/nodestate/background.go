package nodestate

import "time"

// BackgroundPeriod is the unit of time by which work that no client waits for is deferred.
const BackgroundPeriod = 50 * time.Millisecond

// GetPeriodNumber counts the background periods. It follows cluster time, so the deferred work of all shards and
// servers coincides, and shares frames, syncs and wake-ups.
func (s *State) GetPeriodNumber() uint64 {
	return s.GetClusterTime() / uint64(BackgroundPeriod.Microseconds())
}
