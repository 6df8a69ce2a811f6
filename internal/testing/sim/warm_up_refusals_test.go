package sim

import (
	"testing"
	"time"
)

func TestOverloadOfANewHotObjectIsRefusedEarly(t *testing.T) {
	t.Parallel()
	const timeout, duration, maxLateCount = 5 * time.Second, time.Second, 100
	c := startDepotClusterWith(t, hotRoundTrip, 5, 1)
	c.streamTimeout = timeout
	c.startOnce("creation", rewriteObjects([]string{"busy"}))
	c.advance(100 * time.Millisecond)
	updates := c.startSlowRewrites("busy", 5000, duration, 15*time.Millisecond)
	c.advance(duration + timeout + time.Second)
	if len(updates.latencies) == 0 || len(updates.errorLatencies) == 0 {
		t.Fatalf("%d commits and %d errors, expected both", len(updates.latencies), len(updates.errorLatencies))
	}
	lateCount := 0
	for _, latency := range updates.errorLatencies {
		if latency > timeout/2 {
			lateCount++
		}
	}
	t.Logf("%d commits, %d late errors", len(updates.latencies), lateCount)
	if lateCount > maxLateCount {
		t.Errorf("%d updates failed after over %v, expected at most %d", lateCount, timeout/2, maxLateCount)
	}
}
