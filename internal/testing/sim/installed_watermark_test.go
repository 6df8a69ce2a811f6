package sim

import (
	"io"
	"strings"
	"testing"
	"time"

	"github.com/dalmoor-freight/qgraph/internal/base/wire"
)

// A server with a stale route asks a follower for a watermark, and keeps its outcome records until that has risen.
func TestReplicaReportsTheWatermarkOfAnInstalledCheckpoint(t *testing.T) {
	t.Parallel()
	runSeeds(t, max(*seedCount/50, 1), func(seed uint64, trace io.Writer) Result {
		s := newQuietSimulation(seed, trace, 1)
		s.config.limits.LogBytes, s.config.clientCount = 256, 0 // no entry follows the install
		return s.runScript(func() {
			s.waitForConvergence()
			replicas := s.listReplicaServers(0)
			leader, follower := replicas[0], replicas[2]
			s.partitionServers([]*server{follower}, false, 10*time.Second)
			s.runFor(time.Second)
			if err := s.runTransaction(replicas[:2], 5*time.Second, s.putValue(strings.Repeat("x", 4<<10), 0)); err != nil {
				s.failf("writing: %w", err)
			}
			committedIndex := leader.processes[0].getStatus().Replicas[0].AppliedIndex
			s.runFor(12 * time.Second)
			if follower.processes[0].getStatus().Counters["checkpoints_installed"] == 0 {
				s.failf("server %d has installed no checkpoint", follower.id)
			}
			var reported uint64
			s.editPeerBatch = func(sender *server, batch *wire.PeerBatch) {
				if sender == leader {
					batch.WatermarkQueries = []uint32{0}
				} else if sender == follower && len(batch.Watermarks) > 0 {
					reported = batch.Watermarks[0]
				}
			}
			s.runFor(time.Second)
			if s.editPeerBatch = nil; reported < committedIndex {
				s.failf("server %d reports the watermark %d, expected at least %d", follower.id, reported, committedIndex)
			}
		})
	})
}
