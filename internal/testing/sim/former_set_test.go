package sim

import (
	"errors"
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/dalmoor-freight/qgraph/internal/base/placement"
	"github.com/dalmoor-freight/qgraph/internal/base/wire"
	"github.com/dalmoor-freight/qgraph/internal/protocol/node"
	"github.com/dalmoor-freight/qgraph/internal/testing/knownbug"
)

// formerSet is the replica set that shard 0 had before it moved to other servers.
type formerSet struct {
	stale   *server   // its leader, which has missed the move
	retired []*server // the others, each with an old disk from before the move
	current []*server
}

func (f formerSet) listServers() []*server { return append(slices.Clone(f.retired), f.stale) }

// runWithFormerSet moves the only shard while its leader is paused and cut off, and then calls script.
func runWithFormerSet(t *testing.T, script func(*simulation, formerSet)) {
	for faultTolerance := 1; faultTolerance <= 2; faultTolerance++ {
		newFormerSetScenario(faultTolerance, script).run(t)
	}
}

func newFormerSetScenario(faultTolerance int, script func(*simulation, formerSet)) scenario {
	return scenario{configure: configureSize(4*faultTolerance+2, faultTolerance, 1), script: func(s *simulation) {
		s.waitForConvergence()
		members, leader := s.listReplicaServers(0), s.waitForLeader(0)
		f := formerSet{stale: leader.server, current: s.listOtherServers(members...)}
		f.retired = slices.DeleteFunc(members, func(v *server) bool { return v == f.stale })
		s.runFor(200 * time.Millisecond)
		for _, v := range f.retired {
			v.oldDisks = []*disk{v.disk.clone(s.random)}
		}
		leader.pause(time.Hour)
		s.separateServers([]*server{f.stale}, s.listOtherServers(f.stale))
		s.layout = s.layout.CloneVT()
		s.layout.Version, s.layout.Shards[0].Servers = s.layout.Version+1, nil
		for _, v := range f.current {
			s.layout.Shards[0].Servers = append(s.layout.Shards[0].Servers, v.id)
		}
		s.sendLayout(f.current)
		s.waitUntil("the move", livenessTimeout, func() (err error) {
			for _, v := range s.listOtherServers(f.stale) {
				err = errors.Join(err, s.checkStatus(v.processes[0].getStatus()))
			}
			return err
		})
		s.expectCommit(f.current, 5*time.Second, 0)
		script(s, f)
	}}
}

func (s *simulation) sendLayout(servers []*server) {
	for _, v := range servers {
		p, layout := v.processes[0], s.layout
		p.handleInput(localSource, func() { p.node.MergeLayout(layout) })
	}
}

// separateServers loses all messages between two groups of servers, until faults stop.
func (s *simulation) separateServers(first, second []*server) {
	for _, a := range first {
		for _, b := range second {
			s.blockLink(a.id, b.id, time.Hour, false)
			s.blockLink(b.id, a.id, time.Hour, false)
		}
	}
}

func (s *simulation) restartOnDisk(v *server, d *disk) {
	s.killServer(v, false, time.Hour)
	s.startProcess(v, d)
}

// rejoinOnDisk waits as the runbook says after it has replaced the disk of v.
func (s *simulation) rejoinOnDisk(v *server, d *disk) {
	s.restartOnDisk(v, d)
	s.waitUntil("a rejoin", livenessTimeout, func() error {
		if status := v.processes[0].getStatus(); !status.Ready || status.LayoutVersion != s.layout.Version {
			return fmt.Errorf("server %d is not ready", v.id)
		}
		return nil
	})
}

// expectNoFormerLeader connects the running servers of the former set only to each other.
func (s *simulation) expectNoFormerLeader(f formerSet) {
	s.separateServers(f.listServers(), f.current)
	for _, v := range f.retired {
		s.getLink(v.id, f.stale.id).blockedUntil, s.getLink(f.stale.id, v.id).blockedUntil = 0, 0
	}
	if p := f.stale.processes[0]; p.isPaused() {
		p.resume()
	}
	if s.waitForElection(f.listServers()) {
		s.failf("the former replica set of shard 0 has elected a leader%s", s.describeProcesses())
	}
}

// waitForElection reports whether one of servers wins an election within 4 s.
func (s *simulation) waitForElection(servers []*server) (isElected bool) {
	countElections := func() (count uint64) {
		for _, v := range servers {
			for _, p := range v.processes {
				count += p.getStatus().Counters["elections"]
			}
		}
		return count
	}
	for initialCount, deadline := countElections(), s.now+4*time.Second; s.now < deadline; s.runFor(50 * time.Millisecond) {
		if countElections() > initialCount {
			return true
		}
	}
	return false
}

func TestFormerLeaderDoesNotLeadDisksThatWereReplacedInTurn(t *testing.T) {
	t.Parallel()
	runWithFormerSet(t, func(s *simulation, f formerSet) {
		for _, v := range f.retired {
			s.rejoinOnDisk(v, newDisk(s.layout))
		}
		s.expectNoFormerLeader(f)
	})
}

func TestFormerLeaderDoesNotLeadEmptyDisksThatHaveNotRejoined(t *testing.T) {
	t.Parallel()
	runWithFormerSet(t, func(s *simulation, f formerSet) {
		s.separateServers(f.retired, f.current)
		for _, v := range f.retired {
			s.restartOnDisk(v, newDisk(v.oldDisks[0].layout))
		}
		s.expectNoFormerLeader(f)
		for _, v := range f.retired { // they now have the former leader's log
			if s.random.drawBool(0.5) {
				s.saveCheckpoint(v)
			}
			s.restartOnDisk(v, v.disk)
		}
		s.expectNoFormerLeader(f)
		for _, v := range f.retired {
			status := v.processes[0].getStatus()
			if len(status.Replicas) > 0 && !status.Replicas[0].CountsAsEmpty {
				s.failf("server %d reports the log of a superseded leader as an intact replica", v.id)
			}
			if status.Ready || status.Gauges[node.UnjoinedShardsGauge] != 1 {
				s.failf("server %d is ready: %t, with %d unjoined shards; expected false and 1", v.id, status.Ready, status.Gauges[node.UnjoinedShardsGauge])
			}
		}
	})
}

func TestFormerSetDoesNotRestartAfterAPowerCutWithAnOldDisk(t *testing.T) {
	t.Parallel()
	runWithFormerSet(t, restartFormerSetWithAnOldDisk)
}

// restartFormerSetWithAnOldDisk first replaces the disks of all other retired servers in turn.
func restartFormerSetWithAnOldDisk(s *simulation, f formerSet) {
	for _, v := range f.retired[1:] {
		s.rejoinOnDisk(v, newDisk(s.layout))
		if s.random.drawBool(0.5) { // the checkpoint, and no longer the log, has the position
			s.saveCheckpoint(v)
		}
	}
	for _, v := range s.servers {
		s.killServer(v, true, time.Hour)
	}
	f.retired[0].disk = f.retired[0].oldDisks[0]
	for _, v := range f.listServers() {
		s.startProcess(v, v.disk)
	}
	s.expectNoFormerLeader(f)
}

func TestForgottenServerIsNotExcusedInAFormerSet(t *testing.T) {
	t.Parallel()
	runWithFormerSet(t, func(s *simulation, f formerSet) {
		s.separateServers(f.retired, f.current)
		restored := f.retired[:s.config.faultTolerance]
		s.forgetInStaleLayout(f.retired[s.config.faultTolerance:])
		for _, v := range restored {
			s.restartOnDisk(v, v.oldDisks[0])
		}
		s.sendLayout(slices.Concat(f.current, restored))
		s.expectNoFormerLeader(f)
	})
}

// forgetInStaleLayout forgets servers, and returns a layout that still lists them. The current one does not.
func (s *simulation) forgetInStaleLayout(servers []*server) (staleLayout *wire.Layout) {
	staleLayout = s.layout.CloneVT()
	s.layout = s.layout.CloneVT()
	s.layout.Version++
	for _, v := range servers {
		s.removeServer(v)
		placement.AddForgotten(staleLayout, v.id)
		placement.AddForgotten(s.layout, v.id)
		placement.RemoveServer(s.layout, v.id)
	}
	return staleLayout
}

// F members are forgotten, so the former set has more than F faulty servers.
func TestFormerSetWithForgottenMembersDoesNotLeadEmptyDisks(t *testing.T) {
	t.Parallel()
	runWithFormerSet(t, func(s *simulation, f formerSet) {
		s.separateServers(f.retired, f.current)
		staleLayout := s.forgetInStaleLayout(f.retired[s.config.faultTolerance:])
		s.sendLayout(f.current)
		emptied := f.retired[:s.config.faultTolerance]
		for _, v := range emptied {
			s.restartOnDisk(v, newDisk(staleLayout))
		}
		s.expectNoFormerLeader(f)
		for _, v := range emptied {
			s.restartOnDisk(v, v.disk)
		}
		s.expectNoFormerLeader(f)
	})
}

// expectFormerLeader runs a script after which the former set cannot know of the move, and expects it to elect a leader.
func expectFormerLeader(t *testing.T, script func(*simulation, formerSet)) {
	t.Helper()
	var hasScriptEnded bool
	result := newFormerSetScenario(2, func(s *simulation, f formerSet) {
		s.separateServers(f.retired, f.current)
		script(s, f)
		hasScriptEnded = true
		s.expectNoFormerLeader(f)
	}).runSeed(1, nil)
	if !hasScriptEnded {
		t.Fatal(result.Err)
	}
	knownbug.ExpectFailure(t, result.Err)
}

// The five servers have the state that they would have after a power cut before the move.
func TestFormerSetOnOldCopiesElectsNoLeader(t *testing.T) {
	t.Parallel()
	expectFormerLeader(t, func(s *simulation, f formerSet) {
		for _, v := range f.retired {
			s.restartOnDisk(v, v.oldDisks[0])
		}
	})
}

func TestServerWithItsDiskIsReadyWhileAForeignShardHasNoLeader(t *testing.T) {
	t.Parallel()
	scenario{configure: configureSize(4, 1, 1), script: func(s *simulation) {
		s.waitForConvergence()
		members := s.listReplicaServers(0)
		outsider := s.listOtherServers(members...)[0]
		for _, v := range s.servers {
			s.killServer(v, true, time.Hour)
		}
		for _, hasDisk := range []bool{true, false} {
			if !hasDisk {
				outsider.disk = newDisk(s.layout)
			}
			s.startProcess(outsider, outsider.disk)
			s.runFor(3 * time.Second)
			if status := outsider.processes[0].getStatus(); status.Ready != hasDisk || status.Gauges[node.UnjoinedShardsGauge] != 1 {
				s.failf("with its disk: %t, the server is ready: %t, and has %d unjoined shards", hasDisk, status.Ready, status.Gauges[node.UnjoinedShardsGauge])
			}
			s.killServer(outsider, true, time.Hour)
		}
	}}.run(t)
}
