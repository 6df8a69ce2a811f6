package placement

import (
	"runtime"
	"sync"
	"sync/atomic"
	"testing"
)

func listScenarios() (scenarios []Scenario) {
	putOtherKey, getOtherKey := Operation{Kind: Put, Key: 1}, Operation{Kind: Get, Key: 1}
	deleter := []Operation{{Kind: Delete}, putOtherKey}
	placementWriters := [][]Operation{deleter, {{Kind: Create, Target: 2}, putOtherKey}, {{Kind: Move, Target: 2}}}
	blindWriters := [][]Operation{{{Kind: Add}}, {{Kind: Put}, putOtherKey}, deleter}
	readers := [][]Operation{{{Kind: Get}, getOtherKey}, {{Kind: GetCounter}, getOtherKey}, {{Kind: Get}, putOtherKey}}
	placements := []struct{ initialShard, initialCounter, moveTarget uint8 }{
		{Absent, 0, 0}, {Absent, 0, 1}, {0, 1, 0}, {0, 0, 1}, {2, 0, 0}, {2, 1, 1},
	}
	for _, p := range placements {
		for _, placementWriter := range placementWriters {
			for _, blindWriter := range blindWriters {
				for _, reader := range readers {
					mover := []Operation{{Kind: Move, Target: p.moveTarget}}
					scenarios = append(scenarios, Scenario{p.initialShard, p.initialCounter, [...][]Operation{mover, placementWriter, blindWriter, reader}})
				}
			}
		}
	}
	return scenarios
}

// exploreScenarios runs the scenarios in parallel, and returns the violation of the first that has one.
func exploreScenarios(rules Rules) (stateCount int, err error) {
	scenarios := listScenarios()
	stateCounts, violations := make([]int, len(scenarios)), make([]error, len(scenarios))
	var nextIndex atomic.Int64
	var workers sync.WaitGroup
	for range runtime.GOMAXPROCS(0) {
		workers.Go(func() {
			for i := nextIndex.Add(1) - 1; i < int64(len(scenarios)); i = nextIndex.Add(1) - 1 {
				if stateCounts[i], violations[i] = Explore(rules, scenarios[i]); violations[i] != nil {
					nextIndex.Store(int64(len(scenarios)))
				}
			}
		})
	}
	workers.Wait()
	for i := 0; i < len(scenarios) && err == nil; i++ {
		stateCount, err = stateCount+stateCounts[i], violations[i]
	}
	return stateCount, err
}

func TestRulesHold(t *testing.T) {
	stateCount, err := exploreScenarios(Rules{})
	if err != nil {
		t.Fatal(err)
	}
	t.Logf("%d scenarios, %d states", len(listScenarios()), stateCount)
}

func TestMutationsAreDetected(t *testing.T) {
	for name, mutation := range map[string]Mutation{
		"P1/MoveSkipsDirectory":                   MoveSkipsDirectory,
		"P1/DeleteSkipsDirectory":                 DeleteSkipsDirectory,
		"P1/MoveLocksBodyOnly":                    MoveLocksBodyOnly,
		"P1/MoveValidatesExistingCountersOnly":    MoveValidatesExistingCountersOnly,
		"P1/CreateLocksBodyOnly":                  CreateLocksBodyOnly,
		"P2/AnyShardReportsAbsence":               AnyShardReportsAbsence,
		"P2/CounterReadIgnoresLocation":           CounterReadIgnoresLocation,
		"P2/ForwardingDeletionKeepsAbsentVersion": ForwardingDeletionKeepsAbsentVersion,
		"P3/BlindWriteIsUnchecked":                BlindWriteIsUnchecked,
		"P3/BlindWriteIsCheckedBeforeLock":        BlindWriteIsCheckedBeforeLock,
		"P3/CreateReplacesDirectoryBody":          CreateReplacesDirectoryBody,
		"P4/CreateIgnoresDirectoryTime":           CreateIgnoresDirectoryTime,
		"P4/CommitLeavesShardTime":                CommitLeavesShardTime,
	} {
		t.Run(name, func(t *testing.T) {
			stateCount, err := exploreScenarios(Rules{Mutation: mutation})
			if err == nil {
				t.Fatalf("no violation in %d states, expected one", stateCount)
			}
			t.Logf("%d states: %v", stateCount, err)
		})
	}
}
