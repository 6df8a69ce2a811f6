package sim

import (
	"fmt"
	"testing"
	"time"

	"github.com/dalmoor-freight/qgraph/internal/testing/knownbug"
)

// A stall exceeds the shortest timeout only if a ping arrives at its start, so the test tries many seeds.
func TestFirstStallsOf58MillisecondsCauseNoElection(t *testing.T) {
	t.Parallel()
	const maxSeedCount = 500
	var violation error
	for seed := uint64(1); seed <= maxSeedCount && violation == nil; seed++ {
		s := newQuietSimulation(seed, nil, 8)
		result := s.runScript(func() {
			s.waitForConvergence()
			s.runFor(3 * time.Second)
			electionCount := s.sumCounter("elections")
			for _, v := range s.servers {
				v.processes[0].pause(58 * time.Millisecond)
				s.runFor(s.random.drawAround(200 * time.Millisecond))
			}
			if count := s.sumCounter("elections") - electionCount; count > 0 {
				violation = fmt.Errorf("%d elections with seed %d, expected none", count, seed)
			}
			s.expectCommit(nil, time.Second, s.listShards()...)
		})
		if result.Err != nil {
			t.Fatalf("seed %d: %v", seed, result.Err)
		}
	}
	knownbug.ExpectFailure(t, violation)
}
