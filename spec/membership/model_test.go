package main

import "testing"

func makeParams(t *testing.T, f, spares int, budgetText string) *params {
	t.Helper()
	b, err := parseBudget(budgetText)
	if err != nil {
		t.Fatal(err)
	}
	return &params{f: f, servers: 2*f + 1 + spares, budget: b, liveness: true}
}

func failOnViolation(t *testing.T, p *params, found *counterexample) {
	t.Helper()
	if found != nil {
		t.Fatalf("counterexample:\n%s", formatSchedule(p, shrinkSchedule(p, found)))
	}
}

func TestRulesHoldExhaustively(t *testing.T) {
	p := makeParams(t, 1, 0, "campaigns=2,swaps=1,rollbacks=1,powerCuts=1")
	_, found := searchExhaustively(p, 24)
	failOnViolation(t, p, found)
}

func TestRulesHoldInRandomSchedules(t *testing.T) {
	for f := 1; f <= 2; f++ {
		p := makeParams(t, f, 2, defaultBudget)
		_, found := searchRandomly(p, 0, 50_000)
		failOnViolation(t, p, found)
	}
}

func TestRulesHoldWithDelayedRetirements(t *testing.T) {
	for f := 1; f <= 2; f++ {
		p := makeParams(t, f, 2, defaultBudget+",retirements=20")
		_, found := searchRandomly(p, 0, 50_000)
		failOnViolation(t, p, found)
	}
}

func TestRulesHoldWithCleanRestartsOfOldAndClonedDisks(t *testing.T) {
	p := makeParams(t, 1, 0, "campaigns=1,writes=1,clones=1,cleanStops=1")
	_, found := searchExhaustively(p, 24)
	failOnViolation(t, p, found)
	for f := 1; f <= 2; f++ {
		p := makeParams(t, f, 2, defaultBudget+",cleanStops=8")
		_, found := searchRandomly(p, 0, 50_000)
		failOnViolation(t, p, found)
	}
}

// firstSeeds skips the schedules that precede the first counterexample of a mutation that is rarely
// exposed. "go run . -f 2 -spares 2 -schedules 10000000 -mutation all" prints the counts.
var firstSeeds = map[mutation]uint64{
	reuseBallot:         108_000,
	coldAnyIncarnation:  2_424_000,
	coldMajorityAccept:  994_000,
	chooseWithOldVoters: 22_000,
	ignoreFormerSets:    52_000,
	unconfirmedPosition: 6_404_000,
	// With -f 1 -spares 3:
	noChosenPosition:         161_000,
	candidateIgnoresPosition: 161_000,
}

func TestRulesHoldWithDisksThatAreReplacedAfterMoves(t *testing.T) {
	p := makeParams(t, 1, 3, defaultBudget+",retirements=20,cleanStops=8")
	_, found := searchRandomly(p, 0, 100_000)
	failOnViolation(t, p, found)
	p = makeParams(t, 1, 3, defaultBudget)
	_, found = searchRandomly(p, firstSeeds[noChosenPosition], 10_000)
	failOnViolation(t, p, found)
}

func findCounterexample(t *testing.T, m mutation) *counterexample {
	p := makeParams(t, 2, 2, defaultBudget).applyMutation(m)
	if m == noChosenPosition || m == candidateIgnoresPosition {
		p = makeParams(t, 1, 3, defaultBudget).applyMutation(m) // a smaller set is superseded in fewer steps
	}
	_, found := searchRandomly(&p, firstSeeds[m], 10_000_000)
	return found
}

func TestEveryMutationIsCaught(t *testing.T) {
	for i, m := range mutations[1:] {
		if findCounterexample(t, mutation(i+1)) == nil {
			t.Errorf("%s was not caught", m.name)
		}
	}
}
