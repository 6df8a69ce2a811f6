package sim

import (
	"fmt"
	"testing"
	"time"

	"github.com/dalmoor-freight/qgraph/internal/base/shardview"
	"github.com/dalmoor-freight/qgraph/internal/protocol/node"
	"github.com/dalmoor-freight/qgraph/internal/testing/knownbug"
)

// can-stop, /restartz and the controller's replacement all use shardview.
func TestFollowerWhoseDiskHangsDoesNotCountTowardsAQuorum(t *testing.T) {
	t.Parallel()
	const duration = 15 * time.Second
	// isStopAllowed reports whether the other follower may stop after one has failed for duration.
	isStopAllowed := func(fail func(*simulation, *server)) (isAllowed bool) {
		s := newQuietSimulation(1, nil, 1)
		s.config.limits = node.DefaultLimits(1 << 30)
		result := s.runScript(func() {
			s.waitForConvergence()
			s.prepareSlowDisks()
			leader, followers := (&feedScript{simulation: s}).findRoles()
			endsAt := s.now + duration
			for fail(s, followers[0]); s.now < endsAt; s.runFor(time.Second) {
				s.expectCommit([]*server{leader}, time.Second, 0)
			}
			statuses := shardview.Statuses{}
			for p := range s.allProcesses {
				statuses[p.server.id] = p.getStatus()
			}
			isAllowed = shardview.Collect(s.layout, statuses)[0].IsAvailableWithout(followers[1].id)
		})
		if result.Err != nil {
			t.Fatal(result.Err)
		}
		return isAllowed
	}
	if isStopAllowed(func(s *simulation, v *server) { s.killServer(v, false, duration+5*time.Second) }) {
		t.Fatal("a killed follower counts towards the quorum")
	}
	var violation error
	if isStopAllowed(func(s *simulation, v *server) { v.diskStalledUntil = s.now + duration + 5*time.Second }) {
		violation = fmt.Errorf("a follower that has synced nothing for %v counts towards the quorum", duration)
	}
	knownbug.ExpectFailure(t, violation)
}
