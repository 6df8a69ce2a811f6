package sim

import (
	"slices"
	"testing"
	"time"

	"github.com/dalmoor-freight/qgraph/internal/base/wire"
)

// Shard 0 lacks two of its three servers, so neither can be forgotten without a risk to its data.
func TestDeferredForgetRestartsTheIntactShards(t *testing.T) {
	configure := func(c *config) {
		configureSize(7, 1, 7)(c)
		c.meanFaultGap = time.Hour // the fault kind only starts the controllers
	}
	scenario{faults: []string{"commands"}, configure: configure, counters: []string{"sim_shards_restarted"}, script: func(s *simulation) {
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
		for shard, set := range s.layout.Shards {
			if slices.Contains(set.Servers, target.id) && !slices.Contains(set.Servers, absent.id) {
				s.expectCommit(running, 5*time.Second, shard)
				s.counters["sim_shards_restarted"]++
			}
		}
		if len(s.layout.Forgotten) > 0 {
			s.failf("%v is forgotten, although shard 0 may need it", s.layout.Forgotten)
		}
		s.startProcess(target, target.disk)
		s.runFor(10 * time.Second)
	}}.run(t)
}
