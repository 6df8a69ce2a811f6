package sim

import (
	"errors"
	"math"
	"slices"
	"testing"
	"time"

	"github.com/dalmoor-freight/qgraph/internal/base/wire"
	"github.com/dalmoor-freight/qgraph/internal/client/status"
)

// The original is paused while a clone replaces it as a voter, and continues after the clone has died.
func TestSurvivorOfTwoClonesIsReadyOnlyAsAVoter(t *testing.T) {
	t.Parallel()
	const pauseDuration = 2 * time.Second
	s := newQuietSimulation(1, nil, 1)
	configureSize(5, 2, 1)(&s.config)
	result := s.runScript(func() {
		s.isInjectingFaults = false
		s.waitForConvergence()
		leader, followers := (&feedScript{simulation: s}).findRoles()
		v, original, resumesAt := followers[0], followers[0].processes[0], s.now+pauseDuration
		isVoter := func(p *process) bool {
			configuration := leader.processes[0].getStatus().Replicas[0].Configuration
			return slices.ContainsFunc(configuration.Voters, func(voter *wire.Voter) bool { return voter.Incarnation == p.incarnation })
		}
		s.killServer(followers[1], false, 2*pauseDuration) // so that the leader keeps its log, and sends no checkpoint
		s.markFaulty(v)
		original.pause(pauseDuration)
		clone := s.startProcess(v, v.disk.clone(s.random))
		clone.isClone, v.routingSalt = true, math.MaxUint64
		s.waitUntil("the clone's vote", pauseDuration/2, func() error {
			if !isVoter(clone) || !clone.getStatus().Ready {
				return errors.New("the clone is no voter")
			}
			return nil
		})
		s.runFor(resumesAt - s.now - time.Millisecond)
		s.killProcess(clone, false, time.Hour)
		lastBatchTime := original.getStatus().LastBatchTimes[leader.id]
		for ; !isVoter(original); s.runFor(100 * time.Microsecond) {
			own := original.getStatus()
			if hasHeardLeader := own.LastBatchTimes[leader.id] > lastBatchTime+uint64(pauseDuration.Microseconds())/2; own.Ready && hasHeardLeader {
				s.failf("the original is ready after a batch from its leader, but is no voter")
			}
			if s.collectReport().Servers[v.id-1].State == status.ServerReady {
				s.failf("status calls the original ready, but it is no voter")
			}
		}
	})
	if result.Err != nil {
		t.Fatal(result.Err)
	}
}
