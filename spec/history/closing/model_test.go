package closing

import (
	"testing"

	"github.com/dalmoor-freight/qgraph/spec/history/explore"
)

func TestRulesHold(t *testing.T) {
	stateCount, err := explore.CheckModel(&model{NoMutation})
	if err != nil {
		t.Fatal(err)
	}
	t.Logf("%d states", stateCount)
}

func TestMutationsAreDetected(t *testing.T) {
	for name, mutation := range map[string]Mutation{
		"H4/LeaderClosesWithoutQuorum": LeaderClosesWithoutQuorum,
		"H4/EchoIgnoresPromise":        EchoIgnoresPromise,
		"H4/EchoIgnoresSyncedLimit":    EchoIgnoresSyncedLimit,
		"H4/PromiseOmitsTime":          PromiseOmitsTime,
		"H4/RejoinDoesNotSyncLimit":    RejoinDoesNotSyncLimit,
	} {
		t.Run(name, func(t *testing.T) {
			stateCount, err := explore.CheckModel(&model{mutation})
			if err == nil {
				t.Fatalf("no violation in %d states, expected one", stateCount)
			}
			t.Logf("%d states: %v", stateCount, err)
		})
	}
}
