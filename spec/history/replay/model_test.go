package replay

import (
	"errors"
	"testing"

	"github.com/dalmoor-freight/qgraph/spec/history/explore"
)

func exploreScenarios(mutation Mutation) (stateCount int, err error) {
	move, add, addAndPut, putBoth := Transaction{Move, false}, Transaction{Add, false}, Transaction{Add, true}, Transaction{Put, true}
	return explore.CheckModels([]explore.Model[state]{
		&model{mutation, []Transaction{add, addAndPut}, true},
		&model{mutation, []Transaction{move, putBoth}, true},
		&model{mutation, []Transaction{move, add, addAndPut}, false},
		&model{mutation, []Transaction{{Move, true}, putBoth, addAndPut}, false},
		&model{mutation, []Transaction{move, move, addAndPut}, false},
		&model{mutation, []Transaction{move, add, putBoth}, true},
	})
}

func TestRulesHold(t *testing.T) {
	stateCount, err := exploreScenarios(NoMutation)
	if err != nil {
		t.Fatal(err)
	}
	t.Logf("%d states", stateCount)
}

func TestMutationsAreDetected(t *testing.T) {
	for _, test := range []struct {
		name     string
		mutation Mutation
		expected error
	}{
		{"H7/ChangeLogOmitsMoves", ChangeLogOmitsMoves, ErrSnapshot},
		{"H7/ChangeLogHasCounterValues", ChangeLogHasCounterValues, ErrSnapshot},
		{"H7/HorizonIsLastDroppedTime", HorizonIsLastDroppedTime, ErrFeed},
		{"H7/FeedIgnoresHorizon", FeedIgnoresHorizon, ErrFeed},
		{"H7/FeedShowsMoves", FeedShowsMoves, ErrFeed},
		{"H7/FeedUsesLogOrder", FeedUsesLogOrder, ErrFeed},
		{"H8/CutIsBelowPageTime", CutIsBelowPageTime, ErrSnapshot},
		{"H8/ReplayStartsAtPageTime", ReplayStartsAtPageTime, ErrSnapshot},
		{"H8/ReplayIgnoresDroppedRecords", ReplayIgnoresDroppedRecords, ErrSnapshot},
		{"H8/MoveIsShownAsDeletion", MoveIsShownAsDeletion, ErrSnapshot},
	} {
		t.Run(test.name, func(t *testing.T) {
			stateCount, err := exploreScenarios(test.mutation)
			if !errors.Is(err, test.expected) {
				t.Fatalf("result after %d states is %v, expected %v", stateCount, err, test.expected)
			}
			t.Logf("%d states: %v", stateCount, err)
		})
	}
}
