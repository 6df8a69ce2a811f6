package sim

import (
	"testing"
	"time"
)

// prepareSlowDisks waits until the leaders are settled, and ends the random long syncs.
func (s *simulation) prepareSlowDisks() {
	s.isInjectingFaults = false
	s.expectCommit(nil, time.Second, s.listShards()...)
	s.runFor(3 * time.Second)
}

// A sync can outlast the coordinator's vote timeout, but no server reports a stall.
func TestCommitsContinueWhenEveryDiskIsSlow(t *testing.T) {
	t.Parallel()
	scenario{configure: configureSize(5, 1, 8), script: func(s *simulation) {
		s.prepareSlowDisks()
		normalLatency := s.config.diskLatency
		s.config.diskLatency = 120 * time.Millisecond
		for range 4 {
			s.expectCommit(nil, 1500*time.Millisecond, s.listShards()...)
			s.runFor(time.Second)
		}
		s.config.diskLatency = normalLatency
	}}.run(t)
}

// A large commit has this effect. A leadership transfer would only add an election to the wait.
func TestCommitOutlastsAStallOfEveryDisk(t *testing.T) {
	t.Parallel()
	scenario{configure: configureSize(3, 1, 8), script: func(s *simulation) {
		s.prepareSlowDisks()
		for _, v := range s.servers {
			v.diskStalledUntil = s.now + 2500*time.Millisecond
		}
		s.expectCommit(nil, 3500*time.Millisecond, s.listShards()...)
	}}.run(t)
}

// Each server's syncs pass the stall threshold now and then, but none is slower than the others.
func TestLeadershipStaysWhenEveryDiskIsVerySlow(t *testing.T) {
	t.Parallel()
	for _, latency := range []time.Duration{250 * time.Millisecond, 500 * time.Millisecond} {
		t.Run(latency.String(), scenario{configure: configureSize(5, 1, 8), script: func(s *simulation) {
			s.prepareSlowDisks()
			normalLatency, electionCount := s.config.diskLatency, s.sumCounter("elections")
			s.config.diskLatency = latency
			for shard := range s.config.shardCount {
				s.expectCommit(nil, 8*latency, shard)
				s.runFor(time.Second)
			}
			if count := s.sumCounter("elections") - electionCount; count > 0 {
				s.failf("%d elections with syncs of %v", count, latency)
			}
			s.config.diskLatency = normalLatency
		}}.run)
	}
}
