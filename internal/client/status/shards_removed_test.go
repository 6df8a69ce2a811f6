package status

import (
	"slices"
	"testing"
)

// Shard 0 has moved from s4 to s3, and s4 has left. s2 has missed the move, s1 is emptied, and s3 is down.
func TestStaleConfigurationAwaitsNoRemovedServer(t *testing.T) {
	layout, answers := newHealthyCluster()
	layout.Servers, layout.Shards, layout.LastServerId = layout.Servers[:3], layout.Shards[:1], 4
	delete(answers, 3)
	delete(answers, 4)
	answers[1].Status.Replicas = nil
	answers[2].Status.Replicas[0].Configuration.Voters[2].Server = 4
	if problems := Aggregate(layout, answers).Shards.Problems; len(problems) != 1 || !slices.Equal(problems[0].WaitingFor, []string{"s3"}) {
		t.Errorf("the problems are %+v, expected one that waits for s3", problems)
	}
}
