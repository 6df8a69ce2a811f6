package health

import (
	"testing"
	"time"
)

func TestProbationGrowsWithSeparateFailures(t *testing.T) {
	var probation Probation
	for i, failure := range []struct{ healthyDuration, expected time.Duration }{
		{time.Minute, time.Second}, {100 * time.Millisecond, time.Second}, {5 * time.Second, 30 * time.Second}, {time.Second, time.Minute},
		{time.Second, 2 * time.Minute}, {5 * time.Minute, 4 * time.Minute}, {time.Second, 4 * time.Minute}, {time.Hour, time.Second},
	} {
		if probation.RecordFailure(failure.healthyDuration); probation.GetDuration() != failure.expected {
			t.Errorf("the probation after failure %d is %v, expected %v", i, probation.GetDuration(), failure.expected)
		}
	}
}
