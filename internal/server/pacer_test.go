package server

import (
	"testing"
	"time"
)

func TestPacerNeedsBothContentionAndTraffic(t *testing.T) {
	var pacer pacer // each step starts from the state of the one before
	for _, step := range []struct {
		name                     string
		runQueueDelay, runTime   time.Duration
		framesPerTick            uint64
		minInterval, maxInterval time.Duration
	}{
		{"busy server, idle machine", 20 * time.Microsecond, 0, 1000, 0, 0},
		{"long iterations", time.Millisecond, 2 * time.Millisecond, 1000, 0, 0},
		{"busy machine", 500 * time.Microsecond, 200 * time.Microsecond, 100, time.Millisecond, maxPaceInterval - 1},
		{"overloaded machine", time.Second, 0, 100, maxPaceInterval, maxPaceInterval},
		{"overloaded machine, one client", time.Second, 0, 3, 0, 0},
		{"idle machine again", 20 * time.Microsecond, 0, 1000, 0, 0},
	} {
		for range 100 {
			pacer.recordSample(loopStatistics{}, loopStatistics{
				time: 10 * time.Millisecond, frameCount: step.framesPerTick,
				threadStatistics: threadStatistics{runQueueDelay: 2 * step.runQueueDelay, runTime: 2 * step.runTime, wakeupCount: 2},
			})
		}
		if pacer.interval < step.minInterval || pacer.interval > step.maxInterval {
			t.Errorf("%s: the interval is %v, expected %v to %v", step.name, pacer.interval, step.minInterval, step.maxInterval)
		}
	}
}

func TestPacerShortensOnlyTheLoopIntervalForAHotObject(t *testing.T) {
	const turnDuration = 5 * time.Millisecond
	var pacer pacer
	for range 100 {
		pacer.recordSample(loopStatistics{}, loopStatistics{
			time: turnDuration, frameCount: 100, hotTurnCount: 1, threadStatistics: threadStatistics{runQueueDelay: time.Second, wakeupCount: 1},
		})
	}
	if pacer.interval <= 0 || pacer.interval > turnDuration/4 || pacer.syncInterval < maxPaceInterval {
		t.Errorf("the intervals are %v and %v between syncs, expected at most %v and at least %v", pacer.interval, pacer.syncInterval, turnDuration/4, maxPaceInterval)
	}
}
