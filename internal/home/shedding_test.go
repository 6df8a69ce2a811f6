package home

import (
	"testing"
	"time"
)

func TestOnlyALastingBacklogOfASaturatedServerIsShed(t *testing.T) {
	for _, test := range []struct {
		name                  string
		duration, voteLatency time.Duration
		activeCount           int
		isShed                bool
	}{
		{"lasting overload", time.Second, 100 * time.Millisecond, 8000, true},
		{"short burst", 200 * time.Millisecond, 100 * time.Millisecond, 8000, false},
		{"queue at a hot object", time.Second, time.Millisecond, 8000, false},
		{"high but normal load", time.Second, 100 * time.Millisecond, 2000, false},
	} {
		var s loadShedder
		var now time.Duration
		runFor := func(duration time.Duration, activeCount int) {
			for end := now + duration; now < end; now += 10 * time.Millisecond {
				s.completedCount += 100 // 10,000 per second
				s.update(now, activeCount, test.voteLatency)
			}
		}
		runFor(2*time.Second, 10)
		runFor(test.duration, test.activeCount)
		if s.shouldRefuse(now, 1500, false) != test.isShed || s.shouldRefuse(now, 1500, true) || s.shouldRefuse(now, 500, false) {
			t.Errorf("%s: expected shedding = %t, and then only of reads beyond 100 ms of work", test.name, test.isShed)
		}
		if runFor(sheddingHold+time.Second, 10); s.shouldRefuse(now, 8000, false) {
			t.Errorf("%s: the server still sheds load after the overload", test.name)
		}
	}
}
