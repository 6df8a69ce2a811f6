package sim

import (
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
