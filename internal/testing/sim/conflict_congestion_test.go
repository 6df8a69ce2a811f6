package sim

import (
	"fmt"
	"testing"
	"time"

	"github.com/dalmoor-freight/qgraph/internal/client/txn"
	"github.com/dalmoor-freight/qgraph/internal/testing/knownbug"
)

// measureRateOfIdleServers returns the commits a second of 512 workers that each rewrite one of objectCount objects.
// Servers need no CPU time. With hasStalls, their hosts delay an iteration by 3 ms, about every 6 ms.
func measureRateOfIdleServers(t *testing.T, objectCount int, hasStalls bool) float64 {
	const clientCount, workersPerClient, stall, warmUp, duration = 4, 128, 3 * time.Millisecond, 750 * time.Millisecond, 750 * time.Millisecond
	c, commitCount := startPlacedCluster(t, 5, 10, 20*time.Millisecond), 0
	start, end := c.now+warmUp, c.now+warmUp+duration
	for p := range c.allProcesses {
		for at := c.now; hasStalls && at < end; at += c.random.drawDuration(stall, 3*stall) {
			c.runAt(at, func() { p.busyUntil, p.loopTimes.Stolen = c.now+stall, p.loopTimes.Stolen+stall })
		}
	}
	for range clientCount {
		owner := c.addClient(0)
		for range workersPerClient {
			c.startTask(func(running *task) {
				for !running.isStopped {
					keys := []string{fmt.Sprint("object/", c.random.IntN(objectCount))}
					if (&caller{owner, running, hotTimeout}).Run(txn.Options{}, rewriteObjects(keys)) == nil && c.now > start {
						commitCount++
					}
				}
			})
		}
	}
	c.advance(warmUp + duration)
	rate := float64(commitCount) / duration.Seconds()
	c.stopTasks()
	return rate
}

// About a tenth of the commits on 4,000 objects conflict. The stalls make that count as congestion, although it displaces no work.
func TestConflictsDoNotLimitIdleServersOnSlowHosts(t *testing.T) {
	t.Parallel()
	knownbug.ExpectFailure(t, checkAfterControl(t, func(hasConflicts bool) error {
		objectCount := 1 << 30
		if hasConflicts {
			objectCount = 4000
		}
		actual, baseline := measureRateOfIdleServers(t, objectCount, true), measureRateOfIdleServers(t, objectCount, false)
		if actual < 0.85*baseline {
			return fmt.Errorf("%.0f commits a second with stalls, expected at least 85%% of the %.0f without", actual, baseline)
		}
		return nil
	}))
}
