package standby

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
	for name, test := range map[string]struct {
		mutation Mutation
		expected []error
	}{
		"R1/CutWithoutBarrier":       {CutWithoutBarrier, []error{ErrLoss, ErrDivergence}},
		"R2/FenceIgnoresChangeCount": {FenceIgnoresChangeCount, []error{ErrLoss, ErrDivergence, ErrTwoServing}},
		"R2/PromotionWithoutBarrier": {PromotionWithoutBarrier, []error{ErrLoss}},
		"R2/PromotionIgnoresPairing": {PromotionIgnoresPairing, []error{ErrLoss, ErrDivergence, ErrTwoServing}},
		"R3/TermIgnoresFence":        {TermIgnoresFence, []error{ErrTwoServing}},
		"R3/NoFenceAfterPromotion":   {NoFenceAfterPromotion, []error{ErrTwoServing}},
		"R3/SwitchExceedsLaterFence": {SwitchExceedsLaterFence, []error{ErrTwoServing}},
		"R3/ClientIgnoresTerm":       {ClientIgnoresTerm, []error{ErrClientMove}},
		"R4/DivergedPrimaryFollows":  {DivergedPrimaryFollows, []error{ErrDivergence}},
	} {
		t.Run(name, func(t *testing.T) {
			stateCount, err := explore.CheckModel(&model{test.mutation})
			for _, expected := range test.expected {
				if errors.Is(err, expected) {
					t.Log(err)
					return
				}
			}
			t.Fatalf("result after %d states is %v, expected one of %v", stateCount, err, test.expected)
		})
	}
}
