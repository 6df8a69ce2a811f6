package resumption

import (
	"errors"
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
		"H11/VersionsAreNotCompared": VersionsAreNotCompared,
		"H11/CutInGapIsShown":        CutInGapIsShown,
		"H11/LoadIsNotRepeated":      LoadIsNotRepeated,
		"H11/BacklogSurvivesReload":  BacklogSurvivesReload,
	} {
		t.Run(name, func(t *testing.T) {
			stateCount, err := explore.CheckModel(&model{mutation})
			if !errors.Is(err, ErrCut) {
				t.Fatalf("result after %d states is %v, expected %v", stateCount, err, ErrCut)
			}
			t.Logf("%d states: %v", stateCount, err)
		})
	}
}
