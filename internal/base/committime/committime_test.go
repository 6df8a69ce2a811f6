package committime

import "testing"

func TestAdvanceExceedsEveryKnownMicrosecond(t *testing.T) {
	var clock Clock
	for _, step := range []struct {
		observed              Time
		clusterTime, expected uint64
	}{
		{0, 100, 100},
		{0, 100, 101},
		{IncrementDepth(FromMicroseconds(500)), 100, 501},
		{RoundUp(FromMicroseconds(600)), 100, 601},
		{0, 700, 700},
	} {
		clock.Observe(step.observed)
		if got := clock.Advance(step.clusterTime); got != FromMicroseconds(step.expected) {
			t.Errorf("%+v: got the time %d, in microsecond %d", step, got, ToMicroseconds(got))
		}
	}
}

func TestDepthStaysInItsMicrosecond(t *testing.T) {
	first := FromMicroseconds(7)
	last := first
	for range 2 * maxDepth {
		last = IncrementDepth(last)
	}
	if IncrementDepth(first) <= first || ToMicroseconds(last) != 7 {
		t.Errorf("the depths after %d range from %d to %d", first, IncrementDepth(first), last)
	}
}
