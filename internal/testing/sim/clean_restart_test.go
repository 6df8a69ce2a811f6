package sim

import (
	"errors"
	"testing"
	"time"

	"github.com/dalmoor-freight/qgraph/internal/client/txn"
	"github.com/dalmoor-freight/qgraph/internal/testing/knownbug"
)

// waitForCleanStop stops v, which stays down, and returns a copy of its disk.
func (s *simulation) waitForCleanStop(v *server) (copied *disk) {
	s.stopCleanly(v.processes[0], time.Hour, func(d *disk) { copied = d })
	s.waitUntil("a clean stop", time.Second, func() error {
		if copied == nil {
			return errors.New("the process still runs")
		}
		return nil
	})
	return copied
}

// killTwoOfFive returns the three servers that every shard then needs, in random order.
func (s *simulation) killTwoOfFive() (survivors []*server) {
	s.waitForConvergence()
	s.runFor(200 * time.Millisecond)
	for position, index := range s.random.Perm(5) {
		if position < 2 {
			s.killServer(s.servers[index], s.random.drawBool(0.5), time.Hour)
		} else {
			survivors = append(survivors, s.servers[index])
		}
	}
	s.runFor(time.Second)
	return survivors
}

func TestCleanRestartsWithTwoServersDown(t *testing.T) {
	t.Parallel()
	scenario{configure: configureSize(5, 2, 3), counters: []string{"inherited_votes"}, script: func(s *simulation) {
		survivors := s.killTwoOfFive()
		for range 4 {
			var stopped []*server
			for _, index := range s.random.Perm(3)[:1+s.random.IntN(2)] {
				s.waitForCleanStop(survivors[index])
				stopped = append(stopped, survivors[index])
				s.runFor(500 * time.Millisecond)
			}
			for _, index := range s.random.Perm(len(stopped)) {
				s.startProcess(stopped[index], stopped[index].disk)
				s.runFor(s.random.drawDuration(time.Microsecond, 300*time.Millisecond))
			}
			s.expectCommit(stopped, 2*time.Second, s.listShards()...)
		}
	}}.run(t)
}

func TestRepeatedCleanRestartsWhileAGrantorIsDown(t *testing.T) {
	t.Parallel()
	scenario{configure: configureSize(5, 2, 3), script: func(s *simulation) {
		survivors := s.killTwoOfFive()
		restarted, grantor := survivors[0], survivors[1]
		s.waitForCleanStop(restarted)
		s.runFor(500 * time.Millisecond)
		s.waitForCleanStop(grantor)
		for range 3 {
			s.startProcess(restarted, restarted.disk)
			s.runFor(500 * time.Millisecond)
			s.waitForCleanStop(restarted)
		}
		s.startProcess(restarted, restarted.disk)
		s.startProcess(grantor, grantor.disk)
		s.expectCommit(survivors[:1], 2*time.Second, s.listShards()...)
	}}.run(t)
}

func TestOldOrClonedDiskWithAStopRecord(t *testing.T) {
	t.Parallel()
	scenario{
		faults:    []string{"clean_restart", "clean_copy", "crash", "partial_partition"},
		configure: func(c *config) { c.meanFaultGap = 150 * time.Millisecond },
		counters:  []string{"inherited_votes", "sim_disks_replaced", "sim_clone_stops"},
	}.run(t)
}

// The clone takes the original's connections, as it does over TCP, and each takes them back in turn.
func TestStaleCloneDoesNotStopTheOriginal(t *testing.T) {
	t.Parallel()
	scenario{configure: configureSize(5, 2, 3), script: func(s *simulation) {
		survivors := s.killTwoOfFive()
		v := survivors[0]
		stale := s.waitForCleanStop(v)
		original := s.startProcess(v, v.disk)
		s.expectCommit(survivors[:1], 2*time.Second, s.listShards()...)
		s.startProcess(v, stale).isClone = true // only a clone may stop
		s.waitUntil("the clone's stop", 5*time.Second, func() error {
			if v.routingSalt = s.random.Uint64(); len(v.processes) > 1 {
				return errors.New("both processes run")
			}
			return nil
		})
		if s.runFor(2 * time.Second); original.isDead {
			s.failf("the original %v has stopped", original)
		}
		s.expectCommit(survivors, 2*time.Second, s.listShards()...)
	}}.run(t)
}

// The write-ahead log does not have the entries that a replica got in a checkpoint transfer.
func TestStopRecordIsVoidWithAnOlderStore(t *testing.T) {
	t.Parallel()
	configure := func(c *config) {
		configureSize(3, 1, 2)(c)
		c.limits.CheckpointInterval, c.limits.CheckpointLogBytes, c.limits.CacheBytes = 20*time.Second, 16<<20, 16<<20
	}
	scenario{configure: configure, counters: []string{"checkpoints_installed"}, script: func(s *simulation) {
		v := s.servers[0]
		s.expectCommit(nil, time.Second, s.listShards()...)
		s.killServer(v, false, time.Hour)
		s.startProcess(v, newDisk(s.layout))
		s.waitForConvergence()
		s.waitForCleanStop(v)
		v.disk.store = newDisk(s.layout).store
		successor := s.startProcess(v, v.disk)
		if s.runFor(time.Second); successor.getStatus().Counters["inherited_votes"] > 0 {
			s.failf("%v has inherited a vote, although its store lacks the installed replicas", successor)
		}
	}}.run(t)
}

func TestCleanStopWithoutALiveLinkKeepsTheVote(t *testing.T) {
	t.Parallel()
	for name, prepare := range map[string]func(*simulation, *server){
		"cut off": func(s *simulation, v *server) {
			s.partitionServers([]*server{v}, false, 3*time.Second)
			s.runFor(2 * time.Second)
		},
		"just started": func(s *simulation, v *server) {
			s.waitForCleanStop(v)
			s.partitionServers([]*server{v}, false, time.Second)
			s.startProcess(v, v.disk)
			s.runFor(10 * time.Millisecond)
		},
	} {
		t.Run(name, func(t *testing.T) {
			scenario{configure: configureSize(5, 2, 3), script: func(s *simulation) {
				survivors := s.killTwoOfFive()
				prepare(s, survivors[0])
				s.waitForCleanStop(survivors[0])
				s.runFor(time.Second)
				s.startProcess(survivors[0], survivors[0].disk)
				s.expectCommit(survivors[:1], 2*time.Second, s.listShards()...)
			}}.run(t)
		})
	}
}

// The three running servers cannot tell their disks from old copies (S11).
func TestMajorityCommitsAfterAPowerCutWhileTwoServersStayDown(t *testing.T) {
	t.Parallel()
	scenario{configure: configureSize(5, 2, 1), script: func(s *simulation) {
		for _, v := range s.killTwoOfFive() {
			s.killServer(v, true, time.Second)
		}
		s.runFor(10 * time.Second)
		err := s.runTransaction(nil, 5*time.Second, s.putValue("new", 0))
		if err != nil && !errors.Is(err, txn.ErrUnavailable) {
			s.failf("got %w, expected a commit or ErrUnavailable", err)
		}
		knownbug.ExpectFailure(t, err)
	}}.run(t)
}

// The last peer that the restarted server has heard was on its side of the partition, and has crashed.
func TestCleanStopInAMinorityKeepsTheVote(t *testing.T) {
	t.Parallel()
	scenario{configure: configureSize(5, 2, 1), script: func(s *simulation) {
		s.waitForConvergence()
		restarted, crashed := s.servers[2], s.servers[3]
		s.killServer(s.servers[4], false, time.Hour)
		s.partitionServers([]*server{restarted, crashed}, false, 5*time.Second)
		s.runFor(2 * time.Second)
		s.killServer(crashed, false, time.Hour)
		s.runFor(time.Second)
		s.waitForCleanStop(restarted)
		s.startProcess(restarted, restarted.disk)
		s.runFor(5 * time.Second)
		s.expectCommit(s.servers[:2], 5*time.Second, 0)
	}}.run(t)
}
