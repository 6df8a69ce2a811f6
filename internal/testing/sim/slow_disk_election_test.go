package sim

import (
	"errors"
	"fmt"
	"sync/atomic"
	"testing"
	"time"

	"github.com/dalmoor-freight/qgraph/internal/protocol/node"
	"github.com/dalmoor-freight/qgraph/internal/testing/knownbug"
)

// slowDiskOutage makes every quorum need the last server, whose syncs take longer than the largest election timeout.
type slowDiskOutage struct {
	killedCount int
	downtime    time.Duration
}

var slowDiskOutages = map[string]slowDiskOutage{"two servers are down": {2, time.Hour}, "all servers restart": {5, time.Second}}

// findLeaderlessShard returns an error if a shard has no leader 40 s into the outage, in any seed.
func (o slowDiskOutage) findLeaderlessShard(t *testing.T, configure func(*config)) error {
	var violation atomic.Value
	scenario{configure: configure, script: func(s *simulation) {
		s.prepareSlowDisks()
		slowServer := s.servers[4]
		slowServer.extraDiskLatency = 2 * time.Second
		for range 3 { // its log falls behind, so it cannot win an election itself
			s.runFor(time.Second)
			s.expectCommit(nil, 20*time.Second, s.listShards()...)
		}
		for _, v := range s.servers[:o.killedCount] {
			s.killServer(v, true, o.downtime)
		}
		s.runFor(40 * time.Second)
		for shard := range s.config.shardCount {
			if s.findLeader(uint32(shard)) == nil {
				violation.Store(fmt.Errorf("shard %d has no leader after 40 s", shard))
			}
		}
		slowServer.extraDiskLatency = 0
		s.runFor(10 * time.Second) // the running disk operations end
	}}.run(t)
	err, _ := violation.Load().(error)
	return err
}

func TestElectionWaitsForTheSlowDiskThatItsQuorumNeeds(t *testing.T) {
	t.Parallel()
	for name, outage := range slowDiskOutages {
		t.Run(name, func(t *testing.T) {
			err := outage.findLeaderlessShard(t, func(c *config) {
				configureSize(5, 2, 16)(c)
				c.limits = node.DefaultLimits(1 << 30)
			})
			if err != nil {
				t.Error(err)
			}
		})
	}
}

// With the simulator's small limits, the slow server also lacks entries that the others have dropped.
func TestElectionSucceedsWhenItsQuorumNeedsASlowDisk(t *testing.T) {
	t.Parallel()
	configureDrawnLimits := configureSize(5, 2, 16)
	configureSmallestLimits := func(c *config) { // with the others, the outage of two servers rarely has a violation
		configureDrawnLimits(c)
		c.limits.LogBytes, c.limits.TransferChunkBytes, c.limits.TransferBufferBytes = 256, 128, 1024
	}
	for name, outage := range slowDiskOutages {
		t.Run(name, func(t *testing.T) {
			knownbug.ExpectFailure(t, errors.Join(outage.findLeaderlessShard(t, configureDrawnLimits), outage.findLeaderlessShard(t, configureSmallestLimits)))
		})
	}
}
