package sim

import (
	"slices"
	"testing"
	"time"

	"github.com/dalmoor-freight/qgraph/internal/base/shardview"
	"github.com/dalmoor-freight/qgraph/internal/base/wire"
	"github.com/dalmoor-freight/qgraph/internal/protocol/node"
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
	if isStopAllowed(func(s *simulation, v *server) { v.diskStalledUntil = s.now + duration + 5*time.Second }) {
		t.Errorf("a follower that has synced nothing for %v counts towards the quorum", duration)
	}
}

func TestServerIsReplacedOnlyWhileItsDiskMakesNoProgress(t *testing.T) {
	t.Parallel()
	const replaceAfter, faultDuration = 15 * time.Second, 50 * time.Second
	for name, test := range map[string]struct {
		injectFault func(*simulation, *server)
		isReplaced  bool
	}{
		"hung": {func(s *simulation, v *server) { v.diskStalledUntil = s.now + faultDuration }, true},
		"slow": {func(_ *simulation, v *server) { v.extraDiskLatency = 6 * time.Second }, false},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			c := newSizedCluster(7, 14)
			defer c.stopTasks()
			c.config.faults = []*faultKind{commandsFaultKind}
			c.startCluster()
			c.startAdministration()
			for p := range c.allProcesses {
				c.stopController(p)
				c.administration.clockRate, c.administration.maxMoveCount, c.administration.replaceAfter = 1, 0, replaceAfter
				c.startController(p)
			}
			c.startUniformLoad(20, never/2)
			c.runLong(2 * time.Second)
			faulty, startedAt := c.servers[4], c.now
			test.injectFault(c.simulation, faulty)
			for ; c.now-startedAt < faultDuration; c.runLong(time.Second) {
				isLost, elapsed := c.layout.FindServer(faulty.id).Lost, c.now-startedAt
				if isLost && (!test.isReplaced || elapsed < replaceAfter) {
					t.Fatalf("the server is being replaced after %v", elapsed)
				}
				if count := countReplicasByServer(c.layout); test.isReplaced && elapsed > 2*replaceAfter && (!isLost || slices.Min(count) > 0) {
					t.Fatalf("after %v, the server is lost: %t, and the replica counts are %v", elapsed, isLost, count)
				}
				if elapsed > replaceAfter && test.isReplaced && faulty.processes[0].getStatus().Ready {
					t.Fatalf("the server is ready after %v", elapsed)
				}
			}
			faulty.extraDiskLatency = 0
			if c.runLong(20 * time.Second); !c.isBalanced() || slices.Min(countReplicasByServer(c.layout)) == 0 {
				t.Errorf("20 s after the fault, the replica counts are %v: %v", countReplicasByServer(c.layout), c.checkRebalanced())
			}
		})
	}
}

// Every new layout goes to all servers and clients.
func TestStalledDiskChangesFewLayouts(t *testing.T) {
	t.Parallel()
	const faultDuration, maxChangeCount = time.Minute, 4
	for _, syncLatency := range []time.Duration{6 * time.Second, time.Hour} {
		c := newSizedCluster(7, 14)
		t.Cleanup(c.stopTasks)
		c.config.faults = []*faultKind{commandsFaultKind}
		c.startCluster()
		c.startAdministration()
		for p := range c.allProcesses {
			c.stopController(p)
			c.administration.clockRate, c.administration.maxMoveCount, c.administration.replaceAfter = 1, 0, 2*faultDuration
			c.startController(p)
		}
		c.startUniformLoad(20, never/2)
		c.runLong(2 * time.Second)
		firstVersion := c.layout.Version
		c.servers[4].extraDiskLatency = syncLatency
		c.runLong(faultDuration)
		if changeCount := c.layout.Version - firstVersion; changeCount > maxChangeCount {
			t.Errorf("with syncs of %v, the layout changed %d times, expected at most %d", syncLatency, changeCount, maxChangeCount)
		}
	}
}

// With a delay of 0, the moves to the stalled server begin before its stall is known.
func TestDrainEndsBesideAStalledDisk(t *testing.T) {
	t.Parallel()
	const drainTimeout = 40 * time.Second
	for _, drainDelay := range []time.Duration{0, 15 * time.Second} {
		c := startControlledCluster(8, 16, time.Hour)
		t.Cleanup(c.stopTasks)
		c.startUniformLoad(20, never/2)
		c.runLong(3 * time.Second)
		others := c.listOtherServers(c.findLeader(0).server)
		stalled, drained := others[0], others[len(others)/2]
		stalled.diskStalledUntil = c.now + time.Hour
		c.runLong(drainDelay)
		c.sendCommand(0, &wire.AdminRequest{Drain: []string{c.layout.FindServer(drained.id).Name}})
		for deadline := c.now + drainTimeout; c.layout.FindServer(drained.id) != nil && c.now < deadline; {
			c.runLong(time.Second)
		}
		if c.layout.FindServer(drained.id) != nil {
			t.Errorf("a drain that began %v after the stall has not ended after %v", drainDelay, drainTimeout)
		}
	}
}
