package index

import (
	"errors"
	"testing"

	"github.com/dalmoor-freight/qgraph/spec/history/explore"
)

func listScenarios() (scenarios []Scenario) {
	move, deletion, putInGroup := Operation{IsMove: true}, Operation{Value: Absent}, Operation{Value: 2, IsInGroup: true}
	operations := []Operation{{Value: 1}, putInGroup, {Value: Unindexed}, deletion, move, {Key: 1, Value: 2}}
	for _, isUnique := range []bool{false, true} {
		for _, initial := range []struct{ value, shard uint8 }{{Absent, 0}, {1, 0}, {2, 1}, {Unindexed, 1}} {
			for i, first := range operations {
				for _, second := range operations[i:] {
					scenarios = append(scenarios, Scenario{isUnique, [keyCount]uint8{initial.value, 1}, initial.shard, []Operation{first, second}})
				}
			}
		}
	}
	return append(scenarios,
		Scenario{false, [keyCount]uint8{1, Absent}, 0, []Operation{putInGroup, move, {Value: 1}}},
		Scenario{true, [keyCount]uint8{1, 1}, 1, []Operation{putInGroup, deletion, {Key: 1, Value: 2}}},
		Scenario{true, [keyCount]uint8{Absent, 1}, 0, []Operation{putInGroup, move, deletion}},
	)
}

func exploreScenarios(mutation Mutation) (stateCount int, err error) {
	var models []explore.Model[state]
	for _, scenario := range listScenarios() {
		models = append(models, &model{mutation, scenario})
	}
	return explore.CheckModels(models)
}

func TestRulesHold(t *testing.T) {
	stateCount, err := exploreScenarios(NoMutation)
	if err != nil {
		t.Fatal(err)
	}
	t.Logf("%d scenarios, %d states", len(listScenarios()), stateCount)
}

func TestMutationsAreDetected(t *testing.T) {
	for name, mutation := range map[string]Mutation{
		"H9/ShardAcceptsOlderCatalog":                  ShardAcceptsOlderCatalog,
		"H9/VoteDoesNotRaiseCatalog":                   VoteDoesNotRaiseCatalog,
		"H9/ReadIgnoresCatalog":                        ReadIgnoresCatalog,
		"H9/VersionIsPublishedEarly":                   VersionIsPublishedEarly,
		"H10/DropTakesOneVersion":                      DropTakesOneVersion,
		"H10/OldValueIsNotValidated":                   OldValueIsNotValidated,
		"H10/UniqueEntryIsDeletedForAnyKey":            UniqueEntryIsDeletedForAnyKey,
		"H10/BackfillStartsBeforeAllShardsHaveCatalog": BackfillStartsBeforeAllShardsHaveCatalog,
		"H10/BackfillListsBodies":                      BackfillListsBodies,
		"H10/BackfillIgnoresUndecidedVotes":            BackfillIgnoresUndecidedVotes,
		"H10/BackfillIsNotValidated":                   BackfillIsNotValidated,
	} {
		t.Run(name, func(t *testing.T) {
			stateCount, err := exploreScenarios(mutation)
			if !errors.Is(err, ErrIndex) {
				t.Fatalf("result after %d states is %v, expected %v", stateCount, err, ErrIndex)
			}
			t.Logf("%d states: %v", stateCount, err)
		})
	}
}
