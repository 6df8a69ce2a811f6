package server

import (
	"testing"
	"time"
)

func TestPacerFollowsTheRunQueueDelay(t *testing.T) {
	var pacer pacer // each step starts from the state of the one before
	var hotTurnCount uint64
	for _, step := range []struct {
		name                   string
		runQueueDelay, runTime time.Duration
		hotTurnsPerSample      uint64
		expectedInterval       time.Duration
	}{
		{"idle machine", 20 * time.Microsecond, 50 * time.Microsecond, 0, 0},
		{"long iterations", time.Millisecond, 2 * time.Millisecond, 0, 0},
		{"busy machine", 500 * time.Microsecond, 200 * time.Microsecond, 0, paceInterval},
		{"overloaded machine", time.Second, 0, 0, paceInterval},
		{"overloaded machine, hot object", time.Second, 0, 1, 0},
		{"idle machine again", 20 * time.Microsecond, 50 * time.Microsecond, 0, 0},
	} {
		end := threadStatistics{runQueueDelay: 2 * step.runQueueDelay, runTime: 2 * step.runTime, wakeupCount: 2}
		for range 100 {
			hotTurnCount += step.hotTurnsPerSample
			pacer.recordSample(threadStatistics{}, end, hotTurnCount)
		}
		if pacer.interval != step.expectedInterval {
			t.Errorf("%s: the interval is %v, expected %v", step.name, pacer.interval, step.expectedInterval)
		}
	}
}
