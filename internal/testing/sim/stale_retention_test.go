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
				s.moveLeadership(stale, []*server{leader, followers[1]})
				s.expectCommittedKeys(cursor)
			})
		})
	}
}

// The replicas have dropped the oldest changes for their size. A server that is down must not keep a rebuilt replica
// searching for those, since its install waits for that.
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

// The last dropped segment must not become a gap, which only the server that is down could end.
func TestExpiredChangesStayExpiredAfterAPowerCut(t *testing.T) {
	runFeedScript(t, newRetention(time.Hour, 8<<10), func(s *feedScript) {
		leader, _ := s.findRoles()
		replicas := s.listReplicaServers(0)
		s.killServer(s.listOtherServers(replicas...)[0], false, time.Hour)
		for range 20 {
			s.commitKey(leader)
			s.runFor(300 * time.Millisecond)
		}
		for _, v := range replicas {
			s.saveCheckpoint(v)
		}
		for _, v := range replicas {
			s.killServer(v, true, 100*time.Millisecond)
		}
		s.runFor(5 * time.Second)
		for _, v := range replicas {
			if gapCount := v.processes[0].getStatus().Gauges[wire.ChangeGapsGauge]; gapCount > 0 {
				s.failf("server %d has %d gaps, expected 0", v.id, gapCount)
			}
		}
	})
}

// A replica and the fourth server reach only each other while the maximum age is raised.
func TestPartitionedServersDoNotConfirmAStaleRetention(t *testing.T) {
	runFeedScript(t, newRetention(10*time.Second, 1<<30), func(s *feedScript) {
		cursor := s.getLatestCursor()
		leader, followers := s.findRoles()
		stale, informed := followers[0], []*server{leader, followers[1]}
		s.commitKey(leader)
		s.runFor(time.Second)
		s.saveCheckpoint(stale)
		s.separateServers(informed, s.listOtherServers(informed...))
		s.layout = s.layout.CloneVT()
		s.layout.Version++
		s.layout.ChangeRetention = newRetention(time.Hour, 1<<30)
		s.sendLayout(informed)
		s.runFor(20 * time.Second)
		s.connectServers(s.servers...)
		s.moveLeadership(stale, informed)
		s.expectCommittedKeys(cursor)
	})
}

// The servers of shard 1 keep committing, without contact to those of shard 0, while the maximum size is raised.
func TestServersWithoutShard0ApplyNoStaleSizeLimit(t *testing.T) {
	for _, isPartitioned := range []bool{false, true} {
		t.Run(fmt.Sprint("isPartitioned=", isPartitioned), func(t *testing.T) {
			runFeedScriptWithSize(t, 6, 2, newRetention(time.Hour, 8<<10), func(s *feedScript) {
				s.changeLayout(func(layout *wire.Layout) {
					layout.Shards[0].Servers, layout.Shards[1].Servers = []uint32{1, 2, 3}, []uint32{4, 5, 6}
				})
				s.waitForConvergence()
				s.runFor(5 * time.Second)
				cursor := s.getLatestCursor()
				if isPartitioned {
					s.separateServers(s.servers[:3], s.servers[3:])
				}
				s.layout = s.layout.CloneVT()
				s.layout.Version++
				s.layout.ChangeRetention = newRetention(time.Hour, 1<<30)
				s.sendLayout(s.servers[:3])
				s.runFor(15 * time.Second)
				for number := range 20 {
					s.commitNamedKey(s.servers[3], s.findKeyWithPrefix(fmt.Sprint("key/", number), 1))
					s.runFor(300 * time.Millisecond)
				}
				s.connectServers(s.servers...)
				s.waitForConvergence()
				s.expectCommittedKeys(cursor)
			})
		})
	}
}

func (s *feedScript) moveLeadership(leader *server, followers []*server) {
	s.waitForConvergence()
	s.changeLayout(func(layout *wire.Layout) {
		layout.Shards[0].Servers = []uint32{leader.id, followers[0].id, followers[1].id}
	})
	if s.runFor(5 * time.Second); s.waitForLeader(0).server != leader {
		s.failf("server %d does not lead", leader.id)
	}
}
