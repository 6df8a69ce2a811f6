package sim

import (
	"strings"
	"testing"
	"time"

	"github.com/dalmoor-freight/qgraph/internal/base/wire"
	"github.com/dalmoor-freight/qgraph/internal/testing/knownbug"
)

// configureSeparateShards prepares three shards with three servers each, and a tenth server for the coordinator.
func configureSeparateShards(c *config) {
	configureTwoSites(c)
	configureSize(10, 1, 3)(c)
	c.transactionCount, c.watcherCount, c.takesSnapshots = 1, 0, false
}

// assignSeparateReplicaSets moves shards 0, 1 and 2 to servers 1 to 3, 4 to 6 and 7 to 9.
func (s *simulation) assignSeparateReplicaSets() {
	s.changeLayout(func(layout *wire.Layout) {
		for shard, servers := range [][]uint32{{1, 2, 3}, {4, 5, 6}, {7, 8, 9}} {
			layout.Shards[shard].Servers = servers
		}
	})
	s.waitForConvergence()
	s.runFor(time.Second)
}

// startAttemptOnPausedShard returns once server 10 has the vote of shard 0 for an attempt whose other shard, 1, is paused.
func (s *simulation) startAttemptOnPausedShard() *wire.Read {
	s.assignSeparateReplicaSets()
	for _, v := range s.servers[3:6] {
		v.processes[0].pause(8 * time.Second)
	}
	s.startRawCommit(s.servers[9], nil, map[int]string{0: "1", 1: "1"})
	return s.readPreparedValue(s.servers[9], s.findKey(0))
}

// checkShardIsWritable returns the violation of the promise that a healthy shard keeps committing.
func (s *simulation) checkShardIsWritable(shard int) error {
	s.runFor(time.Second)
	err := s.runTransaction(s.listReplicaServers(shard)[1:], 3*time.Second, s.putValue("new", shard))
	if err != nil && !strings.Contains(err.Error(), "is locked by attempt") {
		s.failf("got %w, expected a commit or a lock of a pending attempt", err)
	}
	return err
}

func TestAttemptWithoutCoordinatorReleasesItsLocksOnHealthyShards(t *testing.T) {
	t.Parallel()
	scenario{configure: configureSeparateShards, script: func(s *simulation) {
		s.startAttemptOnPausedShard()
		s.killServer(s.servers[9], false, 8*time.Second)
		knownbug.ExpectFailure(t, s.checkShardIsWritable(0))
	}}.run(t)
}

// The dependent attempt touches shards 0 and 2, which keep their majorities.
func TestInheritedDependentVoteDoesNotWaitForAnotherShard(t *testing.T) {
	t.Parallel()
	scenario{configure: configureSeparateShards, counters: []string{"dependent_votes"}, script: func(s *simulation) {
		s.startRawCommit(s.servers[9], s.startAttemptOnPausedShard(), map[int]string{0: "2", 2: "2"})
		s.runFor(5 * time.Millisecond)
		s.killServer(s.servers[9], false, 8*time.Second)
		s.killServer(s.servers[0], false, 8*time.Second)
		knownbug.ExpectFailure(t, s.checkShardIsWritable(2))
	}}.run(t)
}

// Shard 1 never gets the Prepare, so it can abort the attempt without shard 0, the retaining shard, which is paused.
func TestWideAttemptReleasesItsLocksIfAHealthyShardCanAbortIt(t *testing.T) {
	t.Parallel()
	for _, maxListedParticipants := range []int{3, 2} {
		scenario{configure: func(c *config) {
			configureSeparateShards(c)
			c.limits.MaxListedParticipants = maxListedParticipants
		}, script: func(s *simulation) {
			s.assignSeparateReplicaSets()
			for _, v := range s.servers[:3] {
				v.processes[0].pause(8 * time.Second)
			}
			for _, v := range s.servers[3:6] {
				s.blockLink(s.servers[9].id, v.id, time.Second, false)
			}
			values := map[int]string{0: "1", 1: "1", 2: "1"}
			s.startRawCommit(s.servers[9], nil, values)
			if s.readPreparedValue(s.servers[9], s.findKey(2)) == nil {
				s.failf("shard 2 has no vote, expected that of the attempt")
			}
			s.killServer(s.servers[9], false, 8*time.Second)
			if violation := s.checkShardIsWritable(2); len(values) > maxListedParticipants {
				knownbug.ExpectFailure(t, violation)
			} else if violation != nil {
				s.failf("got %w, expected a commit beside an attempt that is not wide", violation)
			}
		}}.run(t)
	}
}
