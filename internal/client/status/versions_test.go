package status

import (
	"strings"
	"testing"

	"github.com/dalmoor-freight/qgraph/internal/base/wire"
)

// s4 has failed between the two steps that raise the cluster version.
func TestClusterVersionNamesTheDirectoriesThatCannotBeRolledBack(t *testing.T) {
	layout, answers := newHealthyCluster()
	delete(answers, 4)
	for id, answer := range answers {
		answer.Status.BinaryVersion, answer.Status.DirectoryVersion = wire.Version2, min(id, wire.Version2)
	}
	const expected = "s4; a binary of version 1 already refuses the data directories of s2, s3"
	if text := Aggregate(layout, answers).formatClusterVersion(); !strings.HasSuffix(text, expected) {
		t.Errorf("the cluster version is %q, expected the suffix %q", text, expected)
	}
}

func TestClusterVersionNamesTheObstacleOfAnUpgrade(t *testing.T) {
	const obstacle = "too many revocations"
	layout, answers := newHealthyCluster()
	for id, answer := range answers {
		answer.Status.BinaryVersion, answer.Rebalancing = wire.BinaryVersion, &wire.RebalancingStatus{UpgradeObstacle: obstacle}
		answers[id] = answer
	}
	if text := Aggregate(layout, answers).formatClusterVersion(); !strings.HasSuffix(text, obstacle) {
		t.Errorf("the cluster version is %q, expected the suffix %q", text, obstacle)
	}
}
