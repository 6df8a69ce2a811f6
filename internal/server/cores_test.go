package server

import (
	"testing"
	"time"
)

func TestCoreMonitorNeedsMoreIdleTimeToStartThanToGoOn(t *testing.T) {
	var monitor coreMonitor
	now, busyTime := time.Second, time.Hour
	for index, step := range []struct {
		elapsed      time.Duration
		busyFraction float64
		expected     bool
	}{
		{coreSampleInterval, 0, false}, // the first sample has nothing to compare with
		{coreSampleInterval, 0.8, false},
		{coreSampleInterval, 0.5, true},
		{coreSampleInterval, 0.8, true},
		{coreSampleInterval / 2, 1, true}, // too soon for a sample
		{coreSampleInterval / 2, 1, false},
		{coreSampleInterval, 0.8, false},
		{time.Minute, 0.1, false}, // an old sample says nothing about the present
		{coreSampleInterval, 0.1, true},
	} {
		now, busyTime = now+step.elapsed, busyTime+time.Duration(step.busyFraction*float64(step.elapsed))
		if actual := monitor.hasIdleCores(now, func() time.Duration { return busyTime }); actual != step.expected {
			t.Errorf("hasIdleCores is %t after step %d, expected %t", actual, index, step.expected)
		}
	}
}
