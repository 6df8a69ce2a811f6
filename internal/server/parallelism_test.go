package server

import (
	"testing"
	"time"
)

func TestParallelismNeedsSaturatedLoopAndIdleCores(t *testing.T) {
	const long, short = 2 * saturatedIterationTime, saturatedIterationTime / 2
	now, busyTime, offloadedTime := time.Second, time.Second, time.Duration(0)
	monitor := parallelismMonitor{
		readCoreUsage: func() time.Duration { return busyTime },
		takeOffloadedTime: func() (taken time.Duration) {
			taken, offloadedTime = offloadedTime, 0
			return taken
		},
	}
	for _, step := range []struct {
		name                         string
		iterationTime, pause         time.Duration
		busyFraction, offloadedCores float64
		expected                     bool
	}{
		{"short iterations", short, 0, 0.1, 0, false},
		{"rare long iterations", long, 10 * long, 0.1, 0, false},
		{"few idle cores", long, 0, 0.8, 0, false},
		{"saturation", long, 0, 0.5, 0, true},
		{"the effect of parallel work", short, 0, 0.8, 1, true},
		{"no idle core", long, 0, 0.95, 1, false},
		{"saturation again", long, 0, 0.5, 0, true},
		{"a load that one thread can serve", short, 0, 0.1, 0.4, false},
	} {
		period := step.iterationTime + step.pause
		for end := now + 4*parallelismWindow; now < end; now += period {
			busyTime += time.Duration(step.busyFraction * float64(period))
			offloadedTime += time.Duration(step.offloadedCores * float64(period))
			monitor.recordIteration(now, now+step.iterationTime)
		}
		if monitor.isParallel != step.expected {
			t.Errorf("isParallel is %t with %s, expected %t", monitor.isParallel, step.name, step.expected)
		}
	}
}
