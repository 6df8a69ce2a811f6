package sim

import (
	"slices"
	"testing"
	"time"
)

// The three servers reach each other, so none considers itself cut off. Their links to the others
// return one by one, as TCP's retransmissions make them.
func TestNoShardIsRefusedWhileAPartitionHeals(t *testing.T) {
	t.Parallel()
	scenario{configure: configureSize(9, 2, 8), script: func(s *simulation) {
		const duration = 3 * time.Second
		s.isInjectingFaults = false
		s.expectCommit(nil, time.Second, s.listShards()...)
		minority := s.listReplicaServers(0)[:3]
		others := s.listOtherServers(minority...)
		for _, first := range minority {
			for index, second := range others {
				delay := min(time.Duration(index), 1) * 500 * time.Millisecond
				s.blockLink(first.id, second.id, duration+delay, false)
				s.blockLink(second.id, first.id, duration+delay, false)
			}
		}
		healedAt := s.now + duration
		_ = s.runTransaction(minority[:1], time.Second, s.putValue("blocked", s.listShards()...)) // makes it miss the routes
		s.runFor(healedAt - s.now)
		for minority[0].processes[0].isSuspecting(others[0]) {
			s.runFor(time.Millisecond)
		}
		s.expectCommit(minority[:1], 3*time.Second, s.listShards()...)
	}}.run(t)
}

func (p *process) isSuspecting(other *server) bool {
	return slices.Contains(p.node.GetStatus().SuspectedServers, other.id)
}
