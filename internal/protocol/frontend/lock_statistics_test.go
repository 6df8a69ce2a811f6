package frontend

import (
	"testing"
	"time"
)

func TestBacklogOutlastsQueueByBacklogWindow(t *testing.T) {
	const start = time.Hour
	var statistics keyStatistics
	requireBacklog := func(now time.Duration, expected bool) {
		t.Helper()
		if actual := statistics.hasBacklog(now); actual != expected {
			t.Fatalf("hasBacklog is %v with %d requests after %v, expected %v",
				actual, statistics.waitingCount, now-start, expected)
		}
	}
	for range minBacklogRequests {
		requireBacklog(start, false)
		statistics.addWaitingRequest(start)
	}
	requireBacklog(start+2*backlogWindow, true)
	statistics.waitingCount = 0
	requireBacklog(start+backlogWindow-1, true)
	requireBacklog(start+backlogWindow, false)
}

func TestSmallBatchesLowerMemberTimeAfterAnOutlier(t *testing.T) {
	const roundTrip, holdTime = time.Millisecond, 2 * time.Millisecond
	var statistics keyStatistics
	statistics.recordRunTime(3*time.Second, roundTrip, minMeasuredMembers, false)
	for range 100 {
		statistics.recordRunTime(holdTime, roundTrip, 2, false)
	}
	memberTime := statistics.memberTime
	if memberTime < holdTime/2 || memberTime > holdTime {
		t.Fatalf("memberTime is %v, expected %v to %v", memberTime, holdTime/2, holdTime)
	}
	if statistics.recordRunTime(time.Second, roundTrip, 1, false); statistics.memberTime != memberTime {
		t.Fatalf("a small batch that is not full has raised memberTime from %v to %v", memberTime, statistics.memberTime)
	}
}
