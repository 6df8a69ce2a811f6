package sim

import (
	"fmt"
	"testing"
	"time"

	"github.com/dalmoor-freight/qgraph/internal/base/shardview"
	"github.com/dalmoor-freight/qgraph/internal/testing/knownbug"
)

// checkStopIsRefused stalls the disk of one of two followers for duration, and then asks whether the other may stop, as can-stop does.
// With hasLoad, the shard commits once a second meanwhile.
func checkStopIsRefused(t *testing.T, duration time.Duration, hasLoad bool) error {
	s := startSingleLeaderCluster(t)
	s.runFor(10 * time.Second) // until the servers have nothing more to write
	endsAt := s.now + duration
	for s.servers[1].diskStalledUntil = s.now + time.Hour; s.now < endsAt; s.runFor(time.Second) {
		if hasLoad {
			s.expectCommit(s.servers[:1], time.Second, 0)
		}
	}
	statuses := shardview.Statuses{}
	for p := range s.allProcesses {
		statuses[p.server.id] = p.getStatus()
	}
	if shardview.Collect(s.layout, statuses)[0].IsAvailableWithout(s.servers[2].id) {
		return fmt.Errorf("a follower whose disk has hung for %v counts towards the quorum", duration)
	}
	return nil
}

// The leader has been waiting for the follower's acknowledgement for all of that time.
func TestDiskThatHasHungForThreeSecondsDoesNotCountTowardsAQuorum(t *testing.T) {
	t.Parallel()
	knownbug.ExpectFailure(t, checkAfterControl(t, func(isRecent bool) error {
		if isRecent {
			return checkStopIsRefused(t, 3*time.Second, true)
		}
		return checkStopIsRefused(t, 15*time.Second, true)
	}))
}

func TestHungDiskOfAnIdleServerDoesNotCountTowardsAQuorum(t *testing.T) {
	t.Parallel()
	knownbug.ExpectFailure(t, checkAfterControl(t, func(isIdle bool) error {
		return checkStopIsRefused(t, 15*time.Second, !isIdle)
	}))
}
