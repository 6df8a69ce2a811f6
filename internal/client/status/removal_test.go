package status

import (
	"testing"

	"github.com/dalmoor-freight/qgraph/internal/base/wire"
)

func TestCanStopCountsALearnerThatMayBecomeAVoter(t *testing.T) {
	layout, answers := newHealthyCluster()
	layout.Shards = []*wire.ReplicaSet{{Servers: []uint32{1, 4, 3}}} // s4 is to replace s2
	if err := Aggregate(layout, answers).CheckCanStop("s4"); err != nil {
		t.Errorf("with all voters running: %v", err)
	}
	delete(answers, 3)
	if Aggregate(layout, answers).CheckCanStop("s4") == nil {
		t.Error("s4 can stop while s3 is down, although it may have replaced s2 by then")
	}
}

func TestClusterIsNotBalancedWhileADrainingServerVotes(t *testing.T) {
	layout, answers := newHealthyCluster()
	answers[1] = Answer{Status: answers[1].Status, Rebalancing: &wire.RebalancingStatus{IsBalanced: true}}
	for _, isDraining := range []bool{false, true} {
		layout.FindServer(4).Draining = isDraining
		if isBalanced := Aggregate(layout, answers).Rebalancing.IsBalanced; isBalanced == isDraining {
			t.Errorf("with s4 draining: %t, IsBalanced is %t", isDraining, isBalanced)
		}
	}
}

func TestEmptiedServerIsNotReadyWhileAShardMovesAwayFromIt(t *testing.T) {
	layout, answers := newHealthyCluster()
	layout.Shards[1].Servers = []uint32{2, 3, 1}
	answers[4] = Answer{Status: &wire.NodeStatus{Server: 4, Incarnation: 1, Ready: true}}
	if report := Aggregate(layout, answers); report.Servers[3].State != ServerRecovering || report.Ready {
		t.Errorf("got:\n%s", report.FormatText())
	}
}

func TestProgressWithoutAPlanDoesNotSayThatNothingIsLeft(t *testing.T) {
	const expected = "17 shards moving, 0 replicas catching up (0 B sent)"
	if progress := (Rebalancing{MovingShardCount: 17}).FormatProgress(); progress != expected {
		t.Errorf("got %q, expected %q", progress, expected)
	}
}
