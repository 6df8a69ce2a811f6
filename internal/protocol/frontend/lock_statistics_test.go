package frontend

import (
	"testing"
	"time"

	"github.com/dalmoor-freight/qgraph/internal/base/wire"
)

func TestBacklogOutlastsQueueByBacklogWindow(t *testing.T) {
	const start = time.Hour
	var statistics keyStatistics
	requireBacklog := func(now time.Duration, expected bool) {
		t.Helper()
		if actual := statistics.hasBacklog(now); actual != expected {
			t.Fatalf("hasBacklog is %v with %d requests after %v, expected %v",
				actual, len(statistics.waiters), now-start, expected)
		}
	}
	for range minBacklogRequests {
		requireBacklog(start, false)
		statistics.addWaitingRequest(&lockRequest{LockRequest: &wire.LockRequest{}}, start)
	}
	requireBacklog(start+2*backlogWindow, true)
	statistics.waiters = nil
	requireBacklog(start+backlogWindow-1, true)
	requireBacklog(start+backlogWindow, false)
}
