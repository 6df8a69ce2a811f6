package call

import (
	"errors"
	"testing"
)

func TestCallHasOneOutcome(t *testing.T) {
	if _, err := ExploreOutcomes(OutcomeBugs{}); err != nil {
		t.Error(err)
	}
}

func TestEachOutcomeMutationIsCaught(t *testing.T) {
	for _, bugs := range []OutcomeBugs{
		{RetainsAtLowestShard: true},
		{ForwardsTwice: true},
		{ChecksOnlyAtArrival: true},
		{RerunsBeforeAbort: true},
		{LogsResultInDecide: true},
	} {
		if _, err := ExploreOutcomes(bugs); !errors.Is(err, ErrOutcome) {
			t.Errorf("%+v gives %v, expected %v", bugs, err, ErrOutcome)
		}
	}
}
