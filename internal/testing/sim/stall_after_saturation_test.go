package sim

import (
	"fmt"
	"testing"
	"time"

	"github.com/dalmoor-freight/qgraph/internal/client/txn"
)

// One client saturates the servers, which then all stall. The majority of shard 1 does not resume.
func TestStallAfterASaturationCausesNoRefusalOnAHealthyShard(t *testing.T) {
	t.Parallel()
	const workerCount, saturationDuration, streamDuration = 3000, time.Second, 4 * time.Second
	for _, stallDuration := range []time.Duration{700 * time.Millisecond, 1500 * time.Millisecond, 1700 * time.Millisecond} {
		t.Run(fmt.Sprint(stallDuration), func(t *testing.T) {
			t.Parallel()
			c := startClusterWithSeparateShards(t, func(c *config) {
				c.cpu = cpuModel{perBatch: 40 * time.Microsecond, perMessage: 40 * time.Microsecond, perKiB: 500 * time.Microsecond}
			})
			c.addLoadClients(1)
			stallAt, draw := c.now+saturationDuration, c.drawRewrites(0)
			for range workerCount {
				c.startTask(func(running *task) {
					for c.now < stallAt && !running.isStopped {
						_ = (&caller{client: c.loadClients[0], task: running}).Run(txn.Options{}, draw())
					}
				})
			}
			c.advance(saturationDuration)
			for p := range c.allProcesses {
				p.pause(stallDuration)
			}
			c.pauseMajority(time.Hour)
			healthy := c.startStream("healthy", 100, streamDuration, draw)
			c.startStream("lost", 500, streamDuration, c.drawRewrites(1))
			if c.advance(streamDuration + hotTimeout); healthy.lastError != nil || len(healthy.latencies) == 0 {
				t.Errorf("on the healthy shard %d transactions committed and %d failed, expected all to commit: %v",
					len(healthy.latencies), len(healthy.errorLatencies), healthy.lastError)
			}
		})
	}
}
