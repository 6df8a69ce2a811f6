package snapshot

import (
	"flag"
	"testing"

	"github.com/dalmoor-freight/qgraph/internal/cluster/clustertest"
)

// TestMain keeps these long searches from starving the servers of other packages' tests.
func TestMain(m *testing.M) {
	clustertest.LockMachine()
	m.Run()
}

var isExhaustive = flag.Bool("large", false, "also search the scenarios with millions of states")

// Every transaction changes something, because a read-only one writes no log entry.
var (
	scenarios      = []Scenario{{"ww", "w-", "-w"}, {"rw", "w-", "-w"}}
	largeScenarios = []Scenario{{"aa", "a-", "-a"}, {"ww", "rw", "w-"}, {"ww", "ww", "w-"}, {"rw", "wr", "w-"}, {"-ww", "ww-", "w--"}}
)

func TestRulesHold(t *testing.T) {
	searched := scenarios
	if *isExhaustive {
		searched = append(searched, largeScenarios...)
	}
	for _, scenario := range searched {
		t.Run(scenario[0]+","+scenario[1]+","+scenario[2], func(t *testing.T) {
			t.Parallel()
			stateCount, violation := Search(scenario, "")
			if t.Logf("%d states", stateCount); violation != "" {
				t.Error(violation)
			}
		})
	}
}

func TestEveryMutationIsCaught(t *testing.T) {
	for mutation, scenario := range map[Mutation]Scenario{
		markBeforeAllPins: scenarios[0], markUnconfirmed: scenarios[0], skipUndecided: scenarios[0], ignoreOtherMarkers: scenarios[0],
		ignoreLogOrder: largeScenarios[0], ignoreDependencies: scenarios[0], ignoreReadOnly: scenarios[1], excludeInOnePass: largeScenarios[4],
	} {
		t.Run(string(mutation), func(t *testing.T) {
			if t.Parallel(); mutation == excludeInOnePass && !*isExhaustive {
				t.Skip("it needs three shards; -large runs it")
			}
			_, violation := Search(scenario, mutation)
			if t.Log(violation); violation == "" {
				t.Error("the mutation violates no property")
			}
		})
	}
}
