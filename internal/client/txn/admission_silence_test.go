package txn

import (
	"context"
	"sync/atomic"
	"testing"
	"time"

	"github.com/dalmoor-freight/qgraph/internal/base/timeouts"
	"github.com/dalmoor-freight/qgraph/internal/base/workcost"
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
