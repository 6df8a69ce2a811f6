package controller

import (
	"testing"
	"testing/synctest"
	"time"

	"github.com/dalmoor-freight/qgraph/internal/wire"
)

func TestThrottleFindsTheLimitThatCommitsTolerate(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const minimum = 4
		var limiter throttle
		counters := map[string]uint64{}
		reports := map[uint32]*wire.AdminResponse{1: {Status: &wire.NodeStatus{Incarnation: 1, Counters: counters}}}
		movingCount := 0
		// runMinute returns the range of the limit in the second half. Each move adds 10 us to a commit.
		runMinute := func(loadMicroseconds int) (lowest, highest int) {
			lowest = 1 << 30
			for second := range 60 {
				time.Sleep(throttleInterval)
				counters["commits_coordinated"] += 1000
				counters["commit_microseconds"] += 1000 * uint64(loadMicroseconds+10*movingCount)
				if movingCount = limiter.update(reports, movingCount, minimum); second >= 30 {
					lowest, highest = min(lowest, movingCount), max(highest, movingCount)
				}
			}
			return lowest, highest
		}
		limiter.update(reports, 0, minimum)
		if lowest, highest := runMinute(2000); lowest < 40 || highest > 140 {
			t.Errorf("the limit was %d to %d, expected about 85", lowest, highest)
		}
		if lowest, _ := runMinute(8000); lowest <= minimum {
			t.Errorf("after the load's own latency rose, the limit stayed at %d", lowest)
		}
	})
}
