package wire

import (
	"testing"
	"time"

	"github.com/dalmoor-freight/qgraph/internal/base/committime"
)

func TestJumpsOfTheCommitClockTakeNoClusterTime(t *testing.T) {
	layout := new(Layout)
	layout.RaiseCommitClock(100, 5000)
	layout.RaiseCommitClock(200, 5100) // the base has reached it
	layout.RaiseCommitClock(50, 5000)  // likewise, on a server whose cluster time lags
	layout.RaiseCommitClock(300, 9000)
	if len(layout.CommitClockJumps) != 2 {
		t.Fatalf("got the jumps %v, expected 2", layout.CommitClockJumps)
	}
	for clusterTime, base := range map[uint64]uint64{99: 99, 100: 5000, 299: 5199, 300: 9000, 400: 9100} {
		actualBase, actualTime := layout.ToCommitClockBase(clusterTime), layout.ToClusterTime(committime.FromMicroseconds(base))
		if actualBase != base || actualTime != clusterTime {
			t.Errorf("got the base %d and the cluster time %d, expected %d and %d", actualBase, actualTime, base, clusterTime)
		}
	}
	for start, expected := range map[uint64]time.Duration{40: 360 * time.Microsecond, 4000: 300 * time.Microsecond, 8000: 100 * time.Microsecond} {
		if actual := layout.MeasureCommitInterval(committime.FromMicroseconds(start), committime.FromMicroseconds(9100)); actual != expected {
			t.Errorf("the interval from %d is %v, expected %v", start, actual, expected)
		}
	}
}
