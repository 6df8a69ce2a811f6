package order

import (
	"errors"
	"flag"
	"testing"

	"github.com/dalmoor-freight/qgraph/spec/history/explore"
)

// Keys a and d are on shard 0, b is on shard 1 and c is on shard 2.
const (
	a = 1 << iota
	b
	c
	d
)

type transactions = [transactionCount]Transaction

var scenarios = []Scenario{
	// Conflicts and dependent votes, with recovery.
	{transactions{{Writes: a | b, IsRecovered: true}, {Writes: a}}, NoCut, 2, 1},
	{transactions{{Writes: a | b}, {Writes: a | c, IsRecovered: true}}, NoCut, 2, 1},
	{transactions{{Writes: a | b, IsRecovered: true}, {Writes: a | b}}, NoCut, 1, 1},
	{transactions{{Reads: a, Writes: b}, {Writes: a}, {Writes: b}}, NoCut, 1, 1},
	{transactions{{Writes: a | b}, {Writes: a}, {Writes: a}}, NoCut, 1, 1},
	// Views and the order of one client.
	{transactions{{Writes: a}, {Writes: b, FollowsPrevious: true}, {Writes: d, FollowsPrevious: true}}, NoCut, 1, 1},
	{transactions{{Writes: a}, {Writes: b}, {Reads: a | b}}, NoCut, 1, 1},
	{transactions{{Writes: a}, {Reads: b, FollowsPrevious: true}, {Writes: b}}, NoCut, 1, 1},
	{transactions{{Writes: a}, {Reads: a}, {Writes: b, FollowsPrevious: true}}, NoCut, 1, 1},
	// Cuts.
	{transactions{{Writes: a}, {Writes: b}}, BarrierCut, 2, 1},
	{transactions{{Writes: a | b}, {Writes: d}}, BarrierCut, 1, 1},
	{transactions{{Writes: a | b}, {Writes: a}}, PlainCut, 1, 1},
	{transactions{{Writes: a | b, IsRecovered: true}, {Writes: a}}, BarrierCut, 1, 1},
	{transactions{{Writes: a}, {Writes: b}, {Reads: a | b}}, BarrierCut, 1, 1},
	{transactions{{Writes: a | b}, {Writes: a}, {Writes: c}}, BarrierCut, 0, 1},
}

func exploreScenarios(mutation Mutation) (stateCount int, err error) {
	var models []explore.Model[state]
	for _, scenario := range scenarios {
		if mutation < BarrierAllowsVotes || scenario.Cut == BarrierCut {
			models = append(models, &model{mutation, scenario})
		}
	}
	return explore.CheckModels(models)
}

func TestRulesHold(t *testing.T) {
	stateCount, err := exploreScenarios(NoMutation)
	if err != nil {
		t.Fatal(err)
	}
	t.Logf("%d scenarios, %d states", len(scenarios), stateCount)
}

var isLarge = flag.Bool("large", false, "also check combinations of three transactions on two shards")

func countDistributedWriters(scenario Scenario) (count int) {
	for _, t := range scenario.Transactions {
		if t.Writes != 0 && !t.hasOneShard() {
			count++
		}
	}
	return count
}

func TestRulesHoldForAllCombinations(t *testing.T) {
	if !*isLarge {
		t.Skip("requires -large")
	}
	shapes := []Transaction{{Writes: a}, {Writes: b}, {Writes: d}, {Writes: a | b}, {Reads: a, Writes: b}, {Reads: a | b}}
	models := []explore.Model[state]{&model{NoMutation, Scenario{transactions{{Writes: a | b}, {Writes: a}, {Writes: c}}, BarrierCut, 1, 1}}}
	for i, first := range shapes {
		for j, second := range shapes[i:] {
			for _, third := range shapes[i+j:] {
				scenario := Scenario{transactions{first, second, third}, BarrierCut, 1, 1}
				if countDistributedWriters(scenario) > 1 {
					scenario.Cut = NoCut
				}
				models = append(models, &model{NoMutation, scenario})
			}
		}
	}
	stateCount, err := explore.CheckModels(models)
	if err != nil {
		t.Fatal(err)
	}
	t.Logf("%d scenarios, %d states", len(models), stateCount)
}

func TestMutationsAreDetected(t *testing.T) {
	for _, test := range []struct {
		name     string
		mutation Mutation
		expected error
	}{
		{"H1/TimeIsAssignedAtReply", TimeIsAssignedAtReply, ErrAgreement},
		{"H1/CommitRecordOmitsTime", CommitRecordOmitsTime, ErrAgreement},
		{"H2/CommitEntryDoesNotRaiseTime", CommitEntryDoesNotRaiseTime, ErrTimeOrder},
		{"H2/NewLeaderIgnoresLoggedTimes", NewLeaderIgnoresLoggedTimes, ErrTimeOrder},
		{"H2/DependentKeepsLoggedTime", DependentKeepsLoggedTime, ErrTimeOrder},
		{"H2/DependentIsRaisedOnlyAtLeader", DependentIsRaisedOnlyAtLeader, ErrTimeOrder},
		{"H2/DependentOmitsDepth", DependentOmitsDepth, ErrTimeOrder},
		{"H2/DependentTakesNextMicrosecond", DependentTakesNextMicrosecond, ErrCutBounds},
		{"H3/PrepareOmitsClientTime", PrepareOmitsClientTime, ErrTimeOrder},
		{"H3/ValidationOmitsClientTime", ValidationOmitsClientTime, ErrTimeOrder},
		{"H3/ValidationDoesNotCloseTime", ValidationDoesNotCloseTime, ErrTimeOrder},
		{"H4/NewLeaderIgnoresClosedTime", NewLeaderIgnoresClosedTime, ErrTimeOrder},
		{"H5/ResolvedTimeIgnoresChosenVotes", ResolvedTimeIgnoresChosenVotes, ErrResolvedTime},
		{"H5/ResolvedTimeIgnoresUnchosenVotes", ResolvedTimeIgnoresUnchosenVotes, ErrResolvedTime},
		{"H6/BarrierAllowsVotes", BarrierAllowsVotes, ErrRealTime},
		{"H6/BarrierIgnoresFailover", BarrierIgnoresFailover, ErrRealTime},
		{"H6/BarrierIgnoresTimeout", BarrierIgnoresTimeout, ErrRealTime},
		{"H6/BarrierCoversOnlyReadShards", BarrierCoversOnlyReadShards, ErrRealTime},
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
