package sim

import (
	"errors"
	"slices"
	"testing"
	"time"

	"github.com/dalmoor-freight/qgraph/internal/base/wire"
	"github.com/dalmoor-freight/qgraph/internal/client/txn"
	"github.com/dalmoor-freight/qgraph/internal/testing/knownbug"
)

// Shard 0 lacks two of its three servers, so neither can be forgotten without a risk to its data.
func TestDeferredForgetRestartsTheIntactShards(t *testing.T) {
	t.Parallel()
	configure := func(c *config) {
		configureSize(7, 1, 7)(c)
		c.meanFaultGap = time.Hour // the fault kind only starts the controllers
	}
	scenario{faults: []string{"commands"}, configure: configure, counters: []string{"sim_intact_shards"}, script: func(s *simulation) {
		s.administration.reliesOnForgetCheck = true
		s.waitForRebalancing()
		replicas := s.listReplicaServers(0)
		target, absent := replicas[0], replicas[1]
		running := s.listOtherServers(target, absent)
		for _, v := range s.servers {
			s.killServer(v, true, time.Hour)
		}
		for _, v := range running {
			s.startProcess(v, v.disk)
		}
		s.runFor(time.Second)
		c := s.findController(running[0].findProcess(0))
		c.startTask(never, func(handler *task) {
			if _, err := c.HandleRequest(handler, &wire.AdminRequest{Forget: s.layout.FindServer(target.id).Name}); err != nil {
				s.failf("forget: %w", err)
			}
		})
		s.runFor(10 * time.Second)
		var violation error
		for shard, set := range s.layout.Shards {
			if slices.Contains(set.Servers, target.id) && !slices.Contains(set.Servers, absent.id) {
				err := s.runTransaction(running, 5*time.Second, s.putValue("new", shard))
				if err != nil && !errors.Is(err, txn.ErrUnavailable) {
					s.failf("got %w, expected a commit or ErrUnavailable", err)
				}
				violation = errors.Join(violation, err)
				s.counters["sim_intact_shards"]++
			}
		}
		knownbug.ExpectFailure(t, violation)
		if len(s.layout.Forgotten) > 0 {
			s.failf("%v is forgotten, although shard 0 may need it", s.layout.Forgotten)
		}
		s.startProcess(target, target.disk)
		s.runFor(10 * time.Second)
	}}.run(t)
}

// The former set has a stale server and one on an old copy. Its third server is the only one that knows of the move.
func TestDeferredForgetDoesNotExcuseTheWitnessOfAFormerSet(t *testing.T) {
	t.Parallel()
	test := newFormerSetScenario(1, func(s *simulation, f formerSet) {
		restored, witness := f.retired[0], f.retired[1]
		s.separateServers(f.listServers(), f.current)
		s.killServer(witness, true, time.Hour)
		s.restartOnDisk(restored, restored.oldDisks[0])
		s.restartOnDisk(f.stale, f.stale.disk)
		s.runFor(time.Second)
		s.sendLayout([]*server{restored, f.stale})
		s.administration = &administration{
			controllers: map[*process]*processController{}, serversByAddress: map[string]*server{}, clockRate: 1, replaceAfter: time.Hour,
		}
		for _, info := range s.layout.Servers {
			s.administration.serversByAddress[info.Address] = s.getServer(info.Id)
		}
		for _, v := range []*server{restored, f.stale} {
			s.startController(v.processes[0])
			request := &wire.ForgetProposal{Ballot: &wire.Ballot{Round: 1}, Server: witness.id, IsDeferred: true}
			if _, err := s.findController(v.processes[0]).HandleForgetProposal(request); err != nil {
				s.failf("forget: %w", err)
			}
		}
		for range 3 { // 12 s, for several rounds of the controllers
			s.expectNoFormerLeader(f)
		}
		s.stopController(restored.processes[0])
		s.stopController(f.stale.processes[0])
		s.runFor(time.Second)
		s.administration = nil
		s.startProcess(witness, witness.disk)
	})
	configure := test.configure
	test.configure = func(c *config) {
		configure(c)
	}
	test.run(t)
}
