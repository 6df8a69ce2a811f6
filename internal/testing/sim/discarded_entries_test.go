package sim

import (
	"io"
	"strings"
	"testing"
	"time"

	"github.com/dalmoor-freight/qgraph/internal/base/wire"
)

// A follower discards entries while its unsynced log is full. If its leader then drops them, each stall costs
// checkpoints, whose retained logs make the leader drop the entries of its other shards too.
func TestFollowerThatDiscardsEntriesNeedsNoCheckpoint(t *testing.T) {
	t.Parallel()
	const shardCount, stallCount, valueBytes = 6, 5, 3 << 10
	runSeeds(t, max(*seedCount/50, 1), func(seed uint64, trace io.Writer) Result {
		s := newQuietSimulation(seed, trace, shardCount)
		s.config.limits.LogBytes, s.config.limits.UnsyncedLogBytes = 256, 8<<10
		return s.runScript(func() {
			follower, others := s.servers[2], s.servers[:2]
			s.changeLayout(func(layout *wire.Layout) { // the follower leads no shard, so its stalls cause no election
				for _, shard := range layout.Shards {
					shard.Servers = []uint32{others[0].id, others[1].id, follower.id}
				}
			})
			s.runFor(3 * time.Second)
			s.waitForConvergence()
			initialBytes := s.countTransferredBytes()
			for range stallCount {
				follower.diskStalledUntil = s.now + 400*time.Millisecond
				for s.now < follower.diskStalledUntil {
					write := s.putValue(strings.Repeat("x", valueBytes), s.random.IntN(shardCount))
					if err := s.runTransaction(others, 2*time.Second, write); err != nil {
						s.failf("writing during the stall: %w", err)
					}
					s.runFor(10 * time.Millisecond)
				}
				s.waitForConvergence()
			}
			if sentBytes := s.countTransferredBytes() - initialBytes; sentBytes > 0 {
				s.failf("checkpoints of %d bytes were sent although no server has failed, expected none", sentBytes)
			}
		})
	})
}
