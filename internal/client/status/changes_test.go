package status

import "testing"

func TestRebalancingFinishesOnceChangesAreCopied(t *testing.T) {
	for changes, expected := range map[*Changes]bool{nil: true, {}: true, {CopyingReplicaCount: 1}: false} {
		report := Report{Changes: changes}
		report.Rebalancing.IsBalanced = true
		if actual := report.HasFinishedRebalancing(); actual != expected {
			t.Errorf("with the changes %+v, HasFinishedRebalancing returns %t, expected %t", changes, actual, expected)
		}
	}
}
