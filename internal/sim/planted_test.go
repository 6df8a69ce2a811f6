package sim

import (
	"cmp"
	"flag"
	"os/exec"
	"regexp"
	"testing"

	"github.com/dalmoor-freight/qgraph/internal/planted"
)

var runsPlantedBugs = flag.Bool("planted", false, "check that each planted bug is caught; rebuilds the simulator for each")

// quickerTests names a scenario for each bug that TestSeeds catches only after hundreds of seeds.
var quickerTests = map[string]string{"no_ballot_confirmation": "TestLeaderPausedThenResumed"}

// seedFailure matches the report of a failed run, and no build error.
var seedFailure = regexp.MustCompile(`seed \d+: at .{1,120}`)

func TestPlantedBugsAreCaught(t *testing.T) {
	for _, bug := range planted.Bugs {
		t.Run(bug.Name, func(t *testing.T) {
			overlayPath := bug.WriteOverlay(t)
			if !*runsPlantedBugs {
				t.Skip("the substitution applies; -planted runs it")
			}
			output, _ := exec.CommandContext(t.Context(), "go", "test", "-vet=off", "-overlay", overlayPath,
				"-run", "^"+cmp.Or(quickerTests[bug.Name], "TestSeeds")+"$", ".", "-seeds", "20000", "-failures", "1").CombinedOutput() // it is expected to fail
			failure := seedFailure.Find(output)
			if failure == nil {
				t.Fatalf("no seed failed:\n%s", output)
			}
			t.Logf("%s", failure)
		})
	}
}
