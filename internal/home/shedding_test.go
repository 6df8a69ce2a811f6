package home

import (
	"testing"
	"time"

	"github.com/dalmoor-freight/qgraph/internal/wire"
)

// offerRequests runs windows in each of which up to offeredCount commits run at once. A fraction of
// their number in 2,000 conflicts. It returns how many the last window admitted.
func offerRequests(s *loadShedder, now *time.Duration, duration time.Duration, offeredCount int) (admittedCount int) {
	for end := *now + duration; *now < end; {
		var windows []int64
		for len(windows) < offeredCount && !s.shouldRefuse(*now, false) {
			windows = append(windows, s.startRequest())
		}
		admittedCount = len(windows)
		for index := range windows {
			var failure *wire.Failure
			if index < admittedCount*admittedCount/2000 {
				failure = &wire.Failure{Code: wire.Code_CODE_STALE}
			}
			s.recordCommit(sheddingWindow, failure)
		}
		*now += sheddingWindow
		s.advance(*now)
		for _, window := range windows {
			s.finishRequest(window)
		}
	}
	return admittedCount
}

func TestOnlyALastingOverloadIsShed(t *testing.T) {
	var shedder loadShedder
	var now time.Duration
	for range 5000 {
		shedder.startRequest() // waits for a hot object throughout
	}
	for _, step := range []struct {
		name                             string
		duration                         time.Duration
		offeredCount, minCount, maxCount int
	}{
		{"high load", 5 * time.Second, 800, 800, 800},
		{"burst", overloadOnset / 2, 1800, 1800, 1800},
		{"overload", 5 * time.Second, 1800, 350, 550},
		{"low load", 2 * sheddingLifetime, 100, 100, 100},
		{"next burst", sheddingWindow, 1800, 1800, 1800},
	} {
		if count := offerRequests(&shedder, &now, step.duration, step.offeredCount); count < step.minCount || count > step.maxCount {
			t.Errorf("%s: %d requests were admitted, expected %d to %d", step.name, count, step.minCount, step.maxCount)
		}
	}
}
