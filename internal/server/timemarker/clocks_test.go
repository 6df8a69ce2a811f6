package timemarker

import (
	"testing"
	"time"
)

func TestMinorityOfWallClocksCannotNarrowAnInterval(t *testing.T) {
	startedAt := time.Now()
	for _, test := range []struct {
		wallTimesMs          []int64
		earliestMs, latestMs int64 // 0: an error
	}{
		{[]int64{100}, 90, 101},
		{[]int64{9000, 100, 20, 102, 101}, 91, 102},
		{[]int64{100, 0, 20}, 10, 101},
		{[]int64{9000, 0, 100, 0, 101}, 90, 9001},
		{[]int64{100, 0, 100, 0, 0}, 0, 0},
		{[]int64{90_000, 90_000, 100, 101, 102}, 92, 103},
		{[]int64{90_000, 0, 100, 101, 102}, 91, 103},
		{[]int64{90_000, 90_000, 100, 101, 0}, 0, 0},
		{[]int64{90_000, 0, 100, 101, 0}, 0, 0},
	} {
		var readings []ClockReading
		for _, wallTimeMs := range test.wallTimesMs {
			readings = append(readings, ClockReading{wallTimeMs, startedAt.Add(10*time.Millisecond - time.Microsecond)})
		}
		earliestUs, latestUs, err := boundInterval(startedAt, readings)
		if (err != nil) != (test.latestMs == 0) || earliestUs != 1000*test.earliestMs || latestUs != 1000*test.latestMs {
			t.Errorf("the readings %v give [%d, %d] µs and %v, expected [%d, %d] ms", test.wallTimesMs, earliestUs, latestUs, err, test.earliestMs, test.latestMs)
		}
	}
}
