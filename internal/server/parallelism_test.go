package server

import (
	"testing"
	"time"
)

func TestParallelismNeedsSaturatedLoopAndIdleCores(t *testing.T) {
	const long, short = 2 * saturatedIterationTime, saturatedIterationTime / 2
	now, idleTime := time.Second, time.Second
	var times helperTimes
	monitor := parallelismMonitor{
		helperCount:  2,
		readIdleTime: func() time.Duration { return idleTime },
		takeHelperTimes: func() (taken helperTimes) {
			taken, times = times, helperTimes{}
			return taken
		},
	}
	for _, step := range []struct {
		name                                    string
		iterationTime, pause                    time.Duration
		idleCores, workingCores, preemptedCores float64
		windowCount                             time.Duration
		expected                                bool
	}{
		{"short iterations", short, 0, 8, 0, 0, 4, false},
		{"rare long iterations", long, 10 * long, 8, 0, 0, 4, false},
		{"too few idle cores", long, 0, 2.2, 0, 0, 4, false},
		{"saturation", long, 0, 3, 0, 0, 4, true},
		{"the effect of the helpers", short, 0, 0, 1, 0.1, 4, true},
		{"a brief shortage of cores", long, 0, 0, 1, 0.6, 1, true},
		{"its end", short, 0, 0, 1, 0, 4, true},
		{"a lasting shortage", long, 0, 0, 1, 0.6, 4, false},
		{"saturation during the backoff", long, 0, 3, 0, 0, 4, false},
		{"saturation after it", long, 0, 3, 0, 0, 15, true},
		{"a load that another server limits", short, 0, 8, 0.6, 0, 4, true},
		{"a load that one thread can serve", short, 0, 8, 0.6, 0, 15, false},
	} {
		period := step.iterationTime + step.pause
		scale := func(cores float64) time.Duration { return time.Duration(cores * float64(period)) }
		for end := now + step.windowCount*parallelismWindow; now < end; now += period {
			idleTime += scale(step.idleCores)
			times.working += scale(step.workingCores)
			times.preempted += scale(step.preemptedCores)
			times.spinning += scale(2 - step.workingCores - step.preemptedCores)
			monitor.recordIteration(now, now+step.iterationTime)
		}
		if monitor.isParallel != step.expected {
			t.Errorf("isParallel is %t with %s, expected %t", monitor.isParallel, step.name, step.expected)
		}
	}
}
