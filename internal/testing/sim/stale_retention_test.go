package sim

import (
	"fmt"
	"testing"
	"time"

	"github.com/dalmoor-freight/qgraph/internal/base/wire"
)

// A server misses a change of the retention, catches up before it learns the layout, and later leads.
func TestServerWithAStaleLayoutExpiresNoChange(t *testing.T) {
	for name, staleRetention := range map[string]*wire.ChangeRetention{
		"disabled": nil, "shorter": newRetention(2*time.Second, 1<<30), "smaller": newRetention(time.Hour, 1<<10),
	} {
		t.Run(name, func(t *testing.T) {
			runFeedScript(t, staleRetention, func(s *feedScript) {
				leader, followers := s.findRoles()
				stale := followers[0]
				s.killServer(stale, false, time.Hour)
				s.layout = s.layout.CloneVT()
				s.layout.Version++
				s.layout.ChangeRetention = newRetention(time.Hour, 1<<30)
				s.sendLayout(s.listOtherServers(stale))
				s.runFor(time.Second)
				cursor := s.getLatestCursor()
				for range 3 {
					s.commitKey(leader)
				}
				s.runFor(15 * time.Second)

				s.editPeerBatch = func(_ *server, batch *wire.PeerBatch) { batch.Layout = nil }
				s.startProcess(stale, stale.disk)
				s.waitForCounter(stale, "checkpoints_installed")
				s.runFor(time.Second)
				s.editPeerBatch = nil
				s.waitForConvergence()
				s.changeLayout(func(layout *wire.Layout) {
					layout.Shards[0].Servers = []uint32{stale.id, leader.id, followers[1].id}
				})
				if s.runFor(5 * time.Second); s.waitForLeader(0).server != stale {
					s.failf("server %d does not lead", stale.id)
				}
				s.expectCommittedKeys(cursor)
			})
		})
	}
}

// The replicas have dropped the oldest changes for their size. A server that is down must not keep a rebuilt replica
// searching for those, since its /healthz waits for that.
func TestGapBeyondTheRetentionEndsWhileAServerIsDown(t *testing.T) {
	runFeedScript(t, newRetention(time.Hour, 8<<10), func(s *feedScript) {
		leader, followers := s.findRoles()
		for range 20 {
			s.commitKey(leader)
			s.runFor(300 * time.Millisecond)
		}
		s.runFor(time.Second)
		s.killServer(s.listOtherServers(s.listReplicaServers(0)...)[0], false, time.Hour)
		s.rejoinOnDisk(followers[0], newDisk(s.layout))
		s.waitUntil("the end of the search", livenessTimeout, func() error {
			if gapCount := followers[0].processes[0].getStatus().Gauges[wire.ChangeGapsGauge]; gapCount > 0 {
				return fmt.Errorf("server %d has %d gaps", followers[0].id, gapCount)
			}
			return nil
		})
	})
}
