package sim

import (
	"errors"
	"slices"
	"testing"
	"time"

	"github.com/dalmoor-freight/qgraph/internal/base/shardview"
	"github.com/dalmoor-freight/qgraph/internal/base/wire"
)

func TestMoveKeepsTheZoneLimitWhileOneLearnerLags(t *testing.T) {
	t.Parallel()
	scenario{configure: configureSize(7, 2, 1), script: func(s *simulation) {
		s.waitForConvergence()
		voters := s.listReplicaServers(0)
		learners := s.listOtherServers(voters...)
		// Either outgoing voter can be the earlier one in the configuration.
		first := 1 + s.random.IntN(2)
		outgoingA, outgoingB, learnerA, learnerB := voters[first], voters[3-first], learners[0], learners[1]
		zones := map[*server]string{
			voters[0]: "c", voters[3]: "a", voters[4]: "b", outgoingA: "a", outgoingB: "b", learnerA: "a", learnerB: "b",
		}
		s.killServer(learnerB, false, 2*time.Second)
		s.changeLayout(func(layout *wire.Layout) {
			for _, info := range layout.Servers {
				info.Zone = zones[s.getServer(info.Id)]
			}
			layout.Shards[0].Servers = []uint32{voters[0].id, learnerA.id, learnerB.id, voters[3].id, voters[4].id}
		})
		var servers []uint32
		s.waitUntil("the first learner's vote", livenessTimeout, func() error {
			servers = shardview.ListServers(s.waitForLeader(0).getStatus().Replicas[0].Configuration.Voters)
			if !slices.Contains(servers, learnerA.id) {
				return errors.New("the learner is no voter yet")
			}
			return nil
		})
		if slices.Contains(servers, outgoingA.id) {
			s.failf("zone a has three of the voters %v", servers)
		}
	}}.run(t)
}
