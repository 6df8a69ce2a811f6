package read

import "testing"

func TestRulesHold(t *testing.T) {
	stateCount, viewCount, isViolated := Search("")
	if t.Logf("%d states, %d with an ended view", stateCount, viewCount); isViolated || viewCount == 0 {
		t.Error("expected views to end, each with the versions of one instant")
	}
}

func TestEveryMutationIsCaught(t *testing.T) {
	for _, mutation := range []Mutation{ignoreAge, lateKnownFlush, parallelAnchor, ignorePrepared, skipConfirmation, confirmByAnyLeader, forgetTakeover} {
		if _, _, isViolated := Search(mutation); !isViolated {
			t.Errorf("mutation %q violates no property", mutation)
		}
	}
}
