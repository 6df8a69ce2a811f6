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
	reuseBallot:         228_000,
	coldAnyIncarnation:  126_000,
	coldMajorityAccept:  1_986_000,
	chooseWithOldVoters: 135_000,
}

func TestEveryMutationIsCaught(t *testing.T) {
	for i, m := range mutations[1:] {
		p := makeParams(t, 2, 2, defaultBudget).applyMutation(mutation(i + 1))
		if _, found := searchRandomly(&p, firstSeeds[p.mutation], 10_000_000); found == nil {
			t.Errorf("%s was not caught", m.name)
		}
	}
}
