package standby

import (
	"errors"
	"flag"
	"testing"

	"github.com/dalmoor-freight/qgraph/spec/history/explore"
)

var rivalPromotionCount = flag.Uint("promotions", 3, "the number of promotions in TestOneOfThreeClustersServesInTheEnd")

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
		"R2/SwitchFinishesAnySeal":   {SwitchFinishesAnySeal, []error{ErrLoss}},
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

// checkMutations expects each mutation to cause its violation, which is nil for NoMutation.
func checkMutations[S comparable](t *testing.T, newModel func(Mutation) explore.Model[S], expected map[Mutation]error) {
	for mutation, violation := range expected {
		stateCount, err := explore.CheckModel(newModel(mutation))
		if !errors.Is(err, violation) {
			t.Errorf("with mutation %d, the result after %d states is %v, expected %v", mutation, stateCount, err, violation)
		}
		t.Logf("mutation %d, %d states: %v", mutation, stateCount, err)
	}
}

func TestTermsOfThreeClusters(t *testing.T) {
	checkMutations(t, func(mutation Mutation) explore.Model[termState] {
		return &termModel{mutation: mutation, maxPromotionCount: 4}
	}, map[Mutation]error{
		NoMutation: nil, PrimarysFencesAreDropped: ErrReplacedServes, OwnFencesAreDropped: ErrReplacedServes,
		TermIgnoresClock: ErrLastFenced, ReplyIsIgnored: ErrRivalsServe,
	})
}

func TestOneOfThreeClustersServesInTheEnd(t *testing.T) {
	newModel := func(mutation Mutation) explore.Model[termState] {
		return &termModel{mutation: mutation, maxPromotionCount: uint8(*rivalPromotionCount), hasRivals: true}
	}
	checkMutations(t, newModel, map[Mutation]error{NoMutation: nil, RivalsAreIgnored: ErrRivalsRemain, SupersededFenceIsDropped: ErrRivalsRemain})
}

func TestDelayedBatchesOfASeeding(t *testing.T) {
	checkMutations(t, func(mutation Mutation) explore.Model[seedingState] { return &seedingModel{mutation} }, map[Mutation]error{
		NoMutation: nil, DeletionKeepsBatches: ErrWrongObject, CopyKeepsBatches: ErrWrongObject, FollowingKeepsBatches: ErrWrongObject,
	})
}

func TestStalledWriters(t *testing.T) {
	checkMutations(t, func(mutation Mutation) explore.Model[writerState] { return &writerModel{mutation} }, map[Mutation]error{
		NoMutation: nil, PreparationIgnoresOwner: ErrLatePreparation, PreparationRepeats: ErrUnprepared, SweepIsMaintenance: ErrStandbySwept,
	})
}
