package sim

import (
	"fmt"
	"sync/atomic"
	"testing"
	"time"

	"github.com/dalmoor-freight/qgraph/internal/testing/knownbug"
)

// The last server's promises take longer than the largest election timeout of the other servers.
func TestElectionSucceedsWhenItsQuorumNeedsASlowDisk(t *testing.T) {
	t.Parallel()
	for _, c := range []struct {
		name        string
		killedCount int
		downtime    time.Duration
	}{{"two servers are down", 2, time.Hour}, {"all servers restart", 5, time.Second}} {
		t.Run(c.name, func(t *testing.T) {
			var violation atomic.Value // of any seed
			scenario{configure: configureSize(5, 2, 16), script: func(s *simulation) {
				s.prepareSlowDisks()
				slowServer := s.servers[4]
				slowServer.extraDiskLatency = 2 * time.Second
				for range 3 { // its log falls behind, so it cannot win an election itself
					s.runFor(time.Second)
					s.expectCommit(nil, 20*time.Second, s.listShards()...)
				}
				for _, v := range s.servers[:c.killedCount] {
					s.killServer(v, true, c.downtime)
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
			knownbug.ExpectFailure(t, err)
		})
	}
}
