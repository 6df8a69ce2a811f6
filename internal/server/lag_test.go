package server

import (
	"testing"
	"time"
)

func TestLagDetectorIgnoresOnePauseAndRecoversSlowly(t *testing.T) {
	var detector lagDetector
	now := time.Second
	for _, phase := range []struct {
		tickGap, duration time.Duration
		isSlow            bool
	}{
		{30 * time.Millisecond, 5 * time.Second, false},
		{20 * time.Second, 20 * time.Second, false},
		{10 * time.Millisecond, 2 * time.Second, false},
		{100 * time.Millisecond, 3 * time.Second, true},
		{10 * time.Millisecond, 5 * time.Second, true},
		{10 * time.Millisecond, 7 * time.Second, false},
	} {
		for end := now + phase.duration; now < end; {
			now += phase.tickGap
			detector.recordTick(now)
		}
		if detector.isSlow != phase.isSlow {
			t.Fatalf("after %v of ticks %v apart, isSlow is %v", phase.duration, phase.tickGap, detector.isSlow)
		}
	}
}
