package txn

import (
	"context"
	"fmt"
	"sync/atomic"
	"testing"
	"time"

	"github.com/dalmoor-freight/qgraph/internal/base/timeouts"
	"github.com/dalmoor-freight/qgraph/internal/base/workcost"
	"github.com/dalmoor-freight/qgraph/internal/testing/knownbug"
)

// No transaction ends, so each slot is taken again when it expires.
func TestSilenceStartsTheWholeBacklogOnlyWithoutARecentSaturation(t *testing.T) {
	const backlogCount, silence = 1000, 4 * time.Second
	for isSaturated, expectedRange := range map[bool][2]int64{
		false: {backlogCount, backlogCount},
		true:  {workcost.InitialLimit, workcost.InitialLimit * int64(silence/timeouts.Settling)},
	} {
		runModel(t, func(t *testing.T, c *modelCluster) {
			a := newAdmission(0)
			a.obeyLimit(0, workcost.MinLimit, isSaturated)
			ctx, cancel := context.WithCancel(t.Context())
			defer cancel()
			var startCount atomic.Int64
			for range backlogCount {
				c.transactions.Go(func() {
					if _, err := a.admit(ctx, c, 0); err == nil {
						startCount.Add(1)
					}
				})
			}
			time.Sleep(silence)
			if count := startCount.Load(); count < expectedRange[0] || count > expectedRange[1] {
				t.Errorf("with isSaturated %t, %d transactions started in %v, expected %d to %d", isSaturated, count, silence, expectedRange[0], expectedRange[1])
			}
		})
	}
}

// The server reports its saturation all the time, and its responses take longer than a slot lasts.
func TestClientKeepsTheLimitOfASaturatedServerWithSlowResponses(t *testing.T) {
	const limit, backlogCount = 8, 100
	checkRunningCount := func(latency time.Duration) (violation error) {
		runModel(t, func(t *testing.T, c *modelCluster) {
			a := newAdmission(0)
			a.obeyLimit(0, limit, true)
			var runningCount atomic.Int64
			for range backlogCount {
				c.transactions.Go(func() {
					slot, _ := a.admit(t.Context(), c, 0) // it has no deadline
					defer a.release(c, slot)
					runningCount.Add(1)
					time.Sleep(latency)
					runningCount.Add(-1)
				})
			}
			for range 4 * timeouts.Settling / timeouts.Poll {
				time.Sleep(timeouts.Poll)
				if a.obeyLimit(c.GetMonotonicTime(), limit, true); runningCount.Load() > 2*limit {
					violation = fmt.Errorf("%d transactions of %v run at once, expected about %d", runningCount.Load(), latency, limit)
				}
			}
		})
		return violation
	}
	if err := checkRunningCount(timeouts.Settling / 2); err != nil {
		t.Fatalf("the control failed: %v", err)
	}
	knownbug.ExpectFailure(t, checkRunningCount(5*timeouts.Settling))
}
