package call

import (
	"errors"
	"testing"
)

func TestSequencedCallsLoseNoUpdate(t *testing.T) {
	if _, err := ExploreSequences(SequenceBugs{}); err != nil {
		t.Error(err)
	}
}

func TestEachSequenceMutationIsCaught(t *testing.T) {
	for _, bugs := range []SequenceBugs{{JoinsAfterMissedWrite: true}, {SurvivesRefusal: true}, {UsesCurrentVersion: true}, {SurvivesAbandonment: true}} {
		if _, err := ExploreSequences(bugs); !errors.Is(err, ErrLostUpdate) {
			t.Errorf("%+v gives %v, expected %v", bugs, err, ErrLostUpdate)
		}
	}
}
