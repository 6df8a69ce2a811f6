package sim

import (
	"errors"
	"slices"
	"testing"
	"time"

	"github.com/dalmoor-freight/qgraph/internal/base/shardview"
	"github.com/dalmoor-freight/qgraph/internal/base/wire"
)

// runWithRefilledLearner commits on a new voter and two others, which it then kills. The new voter loses its disk,
// receives the log of a leader that has missed its promotion, and restarts. script runs with the three survivors connected.
func runWithRefilledLearner(t *testing.T, script func(s *simulation, survivors, killed []*server)) {
	scenario{configure: configureSize(6, 2, 1), counters: []string{"sim_learners_refilled"}, script: func(s *simulation) {
		s.waitForConvergence()
		members, leader := s.listReplicaServers(0), s.waitForLeader(0)
		stale, promoted := leader.server, s.listOtherServers(members...)[0]
		followers := slices.DeleteFunc(members, func(v *server) bool { return v == stale })
		killed, lagging, replaced := followers[:2], followers[2], followers[3]
		leader.pause(time.Hour)
		s.separateServers([]*server{stale}, s.listOtherServers(stale))
		s.layout = s.layout.CloneVT()
		s.layout.Version++
		s.layout.Shards[0].Servers = []uint32{killed[0].id, killed[1].id, lagging.id, promoted.id, stale.id}
		s.sendLayout(s.listOtherServers(stale))
		s.waitUntil("the move", livenessTimeout, func() (err error) {
			for _, v := range s.listOtherServers(stale) {
				err = errors.Join(err, s.checkStatus(v.processes[0].getStatus()))
			}
			return err
		})
		s.runFor(200 * time.Millisecond)
		s.killServer(replaced, false, time.Hour)
		s.killServer(lagging, false, time.Hour)
		s.expectCommit(killed, 5*time.Second, 0)
		for _, v := range killed {
			s.killServer(v, true, time.Hour)
		}

		s.restartOnDisk(promoted, newDisk(s.layout))
		s.connectServers(stale, promoted)
		leader.resume()
		s.sendLayout([]*server{stale})
		s.runFor(3 * time.Second)
		if len(promoted.processes[0].getStatus().Replicas) > 0 {
			s.counters["sim_learners_refilled"]++
		}
		if s.random.drawBool(0.5) {
			s.saveCheckpoint(promoted)
		}
		s.restartOnDisk(promoted, promoted.disk)
		s.startProcess(lagging, lagging.disk)
		s.connectServers(s.servers...)
		script(s, []*server{stale, lagging, promoted}, killed)
	}}.run(t)
}

func (s *simulation) connectServers(servers ...*server) {
	for _, a := range servers {
		for _, b := range servers {
			s.getLink(a.id, b.id).blockedUntil = 0
		}
	}
}

func (s *simulation) saveCheckpoint(v *server) {
	p := v.processes[0]
	p.handleInput(localSource, func() { p.node.RequestCheckpoint(func() {}) })
	s.runFor(200 * time.Millisecond)
}

func TestRefilledLearnerIsNoIntactReplica(t *testing.T) {
	t.Parallel()
	runWithRefilledLearner(t, func(s *simulation, survivors, _ []*server) {
		s.runFor(time.Second)
		statuses := shardview.Statuses{}
		for _, v := range survivors {
			statuses[v.id] = v.processes[0].getStatus()
		}
		if shardview.Collect(s.layout, statuses)[0].IsIntactWithout() {
			s.failf("the shard counts as intact without the two servers that have its last commit%s", s.describeProcesses())
		}
	})
}

func TestRefilledLearnerAndTwoEmptyDisksElectNoLeader(t *testing.T) {
	t.Parallel()
	runWithRefilledLearner(t, func(s *simulation, _, killed []*server) {
		intactDisks := []*disk{killed[0].disk, killed[1].disk}
		for _, v := range killed {
			s.startProcess(v, newDisk(s.layout))
		}
		if s.waitForElection(s.servers) {
			s.failf("three of five servers have lost the last commit, but the shard has a leader%s", s.describeProcesses())
		}
		for index, v := range killed {
			s.restartOnDisk(v, intactDisks[index])
		}
	})
}

// The new servers have written their logs from the start, so they do not count as empty.
func TestMoveToNewServersSurvivesAPowerCut(t *testing.T) {
	t.Parallel()
	scenario{configure: configureSize(6, 1, 1), script: func(s *simulation) {
		s.waitForConvergence()
		targets := s.listOtherServers(s.listReplicaServers(0)...)
		s.layout = s.layout.CloneVT()
		s.layout.Version++
		s.layout.Shards[0].Servers = []uint32{targets[0].id, targets[1].id, targets[2].id}
		for _, v := range targets {
			s.restartOnDisk(v, newDisk(s.layout)) // with this layout, it requests no position
		}
		for isJoint := false; !isJoint; s.runFor(100 * time.Microsecond) {
			isJoint = slices.ContainsFunc(targets[0].processes[0].getStatus().Replicas, func(replica *wire.ReplicaStatus) bool {
				return slices.Contains(shardview.ListServers(replica.Configuration.Voters), targets[0].id)
			})
		}
		for _, v := range s.servers {
			s.killServer(v, true, time.Second)
		}
		s.runFor(2 * time.Second)
		s.expectCommit(nil, 10*time.Second, 0)
	}}.run(t)
}
