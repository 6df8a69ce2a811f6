package sim

import (
	"testing"
	"time"

	"github.com/dalmoor-freight/qgraph/internal/protocol/node"
)

// configureQuietReplicaSet makes one shard on five servers with prompt links and disks, and no load.
func configureQuietReplicaSet(c *config) {
	configureSize(5, 2, 1)(c)
	c.transactionCount, c.watcherCount, c.takesSnapshots, c.clientCount = 1, 0, false, 1
	c.networkLatency, c.clientLatency, c.diskLatency = dataCenterHop, dataCenterHop, dataCenterSync
	c.flushDelay, c.limits, c.faultPhase = 10*time.Microsecond, node.DefaultLimits(64<<20), time.Hour
}

// timeCommits commits count writes on shard 0 in turn, and returns the time that they took.
func (s *simulation) timeCommits(sessionServer *server, count int) time.Duration {
	start := s.now
	for range count {
		s.expectCommit([]*server{sessionServer}, time.Second, 0)
	}
	return s.now - start
}

func TestOnlyAQuorumLogsEachCommitSeparately(t *testing.T) {
	t.Parallel()
	const commitCount = 100
	scenario{configure: configureQuietReplicaSet, script: func(s *simulation) {
		s.waitForConvergence()
		s.runFor(3 * time.Second) // for the leadership transfer to the preferred leader
		leader := s.waitForLeader(0).server
		s.timeCommits(leader, commitCount)
		countBatches := func() (count uint64) {
			for _, v := range s.servers {
				count += v.processes[0].node.GetLogSequence()
			}
			return count
		}
		before := countBatches()
		s.timeCommits(leader, commitCount)
		if count := countBatches() - before; count >= 4*commitCount {
			s.failf("%d commits took %d log batches, expected 3 each, plus deferred work", commitCount, count)
		}
	}}.run(t)
}

func TestCommitsDoNotWaitForPausedPrimaryFollowers(t *testing.T) {
	t.Parallel()
	const commitCount, maxDelay = 10, 30 * time.Millisecond // half of the failure detector's least timeout
	scenario{configure: configureQuietReplicaSet, script: func(s *simulation) {
		s.waitForConvergence()
		s.runFor(3 * time.Second) // for the leadership transfer to the preferred leader
		leader := s.waitForLeader(0).server
		s.timeCommits(leader, 5*commitCount)
		usual := s.timeCommits(leader, commitCount)
		for _, v := range s.listReplicaServers(0)[1:3] {
			v.processes[0].pause(time.Second)
		}
		if elapsed := s.timeCommits(leader, commitCount); elapsed > usual+maxDelay {
			s.failf("%d commits took %v, expected at most %v more than %v", commitCount, elapsed, maxDelay, usual)
		}
	}}.run(t)
}

func TestIdleServersSendFewBatchesAndStillFailOver(t *testing.T) {
	t.Parallel()
	const idleSeconds, maxBatchesPerServerSecond = 4, 40
	scenario{configure: configureQuietReplicaSet, script: func(s *simulation) {
		s.waitForConvergence()
		s.runFor(8 * time.Second)
		before := s.sumCounter("batches_sent")
		s.runFor(idleSeconds * time.Second)
		rate := int(s.sumCounter("batches_sent")-before) / idleSeconds / len(s.servers)
		if rate > maxBatchesPerServerSecond {
			s.failf("an idle server sent %d batches a second, expected at most %d", rate, maxBatchesPerServerSecond)
		}
		leader := s.waitForLeader(0)
		leader.pause(2 * time.Second)
		s.expectCommit(s.listOtherServers(leader.server), 500*time.Millisecond, 0)
	}}.run(t)
}
