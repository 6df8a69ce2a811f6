package sim

import (
	"fmt"
	"testing"
	"time"

	"github.com/dalmoor-freight/qgraph/internal/base/feedcursor"
	"github.com/dalmoor-freight/qgraph/internal/base/keyspace"
	"github.com/dalmoor-freight/qgraph/internal/base/wire"
	"github.com/dalmoor-freight/qgraph/internal/client/changefeed"
)

// A server misses a change of the retention, catches up and leads before it learns that, and then takes a commit.
func TestServerWithAStaleRetentionExpiresNoChange(t *testing.T) {
	t.Parallel()
	for name, staleRetention := range map[string]*wire.ChangeRetention{
		"disabled": nil, "shorter": newRetention(2*time.Second, 1<<30), "smaller": newRetention(time.Hour, 1<<10),
	} {
		t.Run(name, func(t *testing.T) {
			runFeedScript(t, staleRetention, func(s *feedScript) {
				leader, followers := s.findRoles()
				stale := followers[0]
				s.killServer(stale, false, time.Hour)
				s.metadata.staleServers = []*server{stale}
				s.setRetention(newRetention(time.Hour, 1<<30))
				s.runFor(time.Second)
				cursor := s.getLatestCursor()
				for range 3 {
					s.commitKey(leader)
				}
				s.runFor(15 * time.Second)

				s.startProcess(stale, stale.disk)
				s.waitForCounter(stale, "checkpoints_installed")
				s.moveLeadership(stale, []*server{leader, followers[1]})
				s.runAfter(time.Second, func() { s.metadata.staleServers = nil })
				s.commitKey(stale)
				s.expectCommittedKeys(cursor)
			})
		})
	}
}

func TestServerWithoutMetadataDoesNotEndAReader(t *testing.T) {
	t.Parallel()
	runFeedScript(t, newRetention(time.Hour, 1<<30), func(s *feedScript) {
		_, followers := s.findRoles()
		s.metadata.staleServers = followers[:1]
		s.rejoinOnDisk(followers[0], newDisk(s.layout))
		s.runAfter(time.Second, func() { s.metadata.staleServers = nil })
		reader := s.addClient(0)
		reader.sessionServers = followers[:1]
		s.feedTasks = append(s.feedTasks, reader.startTask(func(t *task) {
			if _, err := (changefeed.Client{Runtime: reader}).ReadPage(t, &wire.ReadFeedRequest{After: feedcursor.Latest}); err != nil {
				s.failf("reading through the rebuilt server: %w", err)
			}
		}))
		s.waitForFeedTasks("the read")
	})
}

// The replicas have dropped the oldest changes for their size. A server that is down must not keep a rebuilt replica
// searching for those, since its install waits for that.
func TestGapBeyondTheRetentionEndsWhileAServerIsDown(t *testing.T) {
	t.Parallel()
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
	t.Parallel()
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
	t.Parallel()
	runFeedScript(t, newRetention(10*time.Second, 1<<30), func(s *feedScript) {
		cursor := s.getLatestCursor()
		leader, followers := s.findRoles()
		stale, informed := followers[0], []*server{leader, followers[1]}
		s.commitKey(leader)
		s.runFor(time.Second)
		s.saveCheckpoint(stale)
		s.separateServers(informed, s.listOtherServers(informed...))
		s.raiseRetention(informed)
		s.runFor(20 * time.Second)
		s.connectServers(s.servers...)
		s.moveLeadership(stale, informed)
		s.metadata.staleServers = nil
		s.expectCommittedKeys(cursor)
	})
}

// Three servers keep committing, without contact to those that store the metadata, while the maximum size is raised.
func TestServersWithoutShard0ApplyNoStaleSizeLimit(t *testing.T) {
	t.Parallel()
	for _, isPartitioned := range []bool{false, true} {
		t.Run(fmt.Sprint("isPartitioned=", isPartitioned), func(t *testing.T) {
			runFeedScriptWithSize(t, 6, 2, newRetention(time.Hour, 8<<10), func(s *feedScript) {
				metadataShard := keyspace.FindShard(wire.RetentionKey, 2)
				s.changeLayout(func(layout *wire.Layout) {
					layout.Shards[metadataShard].Servers, layout.Shards[1-metadataShard].Servers = []uint32{1, 2, 3}, []uint32{4, 5, 6}
				})
				s.waitForConvergence()
				s.runFor(5 * time.Second)
				cursor := s.getLatestCursor()
				if isPartitioned {
					s.separateServers(s.servers[:3], s.servers[3:])
				}
				s.raiseRetention(s.servers[:3])
				s.runFor(15 * time.Second)
				for number := range 20 {
					s.commitNamedKey(s.servers[3], s.findKeyWithPrefix(fmt.Sprint("key/", number), 1-metadataShard))
					s.runFor(300 * time.Millisecond)
				}
				s.connectServers(s.servers...)
				s.waitForConvergence()
				s.expectCommittedKeys(cursor)
			})
		})
	}
}

// raiseRetention sets limits that no script reaches. Only informed learn of them.
func (s *feedScript) raiseRetention(informed []*server) {
	s.metadata.staleServers = s.listOtherServers(informed...)
	administrator := s.addClient(0)
	administrator.sessionServers = informed
	s.feedTasks = append(s.feedTasks, administrator.startTask(func(t *task) { s.commitRetention(administrator, t, newLongRetention()) }))
	s.waitForFeedTasks("a change of the retention")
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
