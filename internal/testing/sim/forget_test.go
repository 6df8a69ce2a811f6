package sim

import (
	"slices"
	"testing"
	"time"

	"github.com/dalmoor-freight/qgraph/internal/base/shardview"
	"github.com/dalmoor-freight/qgraph/internal/base/wire"
)

// Each proposer reaches all replicas but the one that it forgets, so each request is safe by itself.
func TestConcurrentForgetsLeaveAQuorum(t *testing.T) {
	t.Parallel()
	configure := func(c *config) {
		configureSize(7, 1, 1)(c)
		c.meanFaultGap = time.Hour // the fault kind only starts the controllers
	}
	scenario{faults: []string{"commands"}, configure: configure, script: func(s *simulation) {
		a := s.administration
		a.callsCrossPartitions, a.reliesOnForgetCheck = false, true
		s.waitForRebalancing()
		replicas := s.listReplicaServers(0)
		proposers, targets := s.listOtherServers(replicas...), replicas[1:]
		for index, target := range targets {
			proposer := proposers[index]
			s.blockLink(proposer.id, target.id, commandTimeout, false)
			c := s.findController(proposer.findProcess(0))
			request := &wire.AdminRequest{Forget: s.layout.FindServer(target.id).Name}
			a.commands = append(a.commands, c.startTask(s.now+commandTimeout/c.clockRate, func(handler *task) {
				_, err := c.HandleRequest(handler, request)
				s.tracef("the command %v returns: %v", request, err)
			}))
		}
		for a.hasRunningCommands() {
			s.runFor(time.Millisecond)
			for _, replica := range replicas[0].findProcess(0).getStatus().Replicas {
				voters := shardview.ListServers(replica.Configuration.Voters)
				if len(slices.DeleteFunc(voters, s.layout.IsForgotten)) < 2 {
					s.failf("%v are forgotten, and the configuration is %v", s.layout.Forgotten, replica.Configuration)
				}
			}
		}
		if len(s.layout.Forgotten) > 0 {
			s.counters["sim_forgets_raced"]++
		}
	}, counters: []string{"sim_forgets_raced"}}.run(t)
}
