package dependency

import "testing"

func TestRulesHold(t *testing.T) {
	stateCount, violation := Search("")
	if t.Logf("%d states", stateCount); violation != "" {
		t.Error(violation)
	}
}

func TestEveryMutationIsCaught(t *testing.T) {
	for _, mutation := range []Mutation{reportEarly, commitEarly, keepDependents, abortDependentsLater, probeAbortsAnyVote} {
		_, violation := Search(mutation)
		if t.Logf("%s: %s", mutation, violation); violation == "" {
			t.Errorf("mutation %q violates no property", mutation)
		}
	}
}
