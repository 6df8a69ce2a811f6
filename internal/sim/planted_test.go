package sim

import (
	"cmp"
	"flag"
	"os"
	"os/exec"
	"regexp"
	"testing"

	"github.com/dalmoor-freight/qgraph/internal/planted"
)

var runsPlantedBugs = flag.Bool("planted", false, "check that each planted bug is caught; rebuilds the simulator for each")

// quickerTests names a scenario for each bug that TestSeeds catches only after hundreds of seeds.
var quickerTests = map[string]string{
	"no_ballot_confirmation":      "TestLeaderPausedThenResumed",
	"atomic_read_not_confirmed":   "TestLeaderPausedThenResumed",
	"counter_version_of_last_add": "TestCounterReadsAcrossFailovers",
}

// seedFailure matches the report of a failed run, and no build error.
var seedFailure = regexp.MustCompile(`seed (\d+): at .{1,120}`)

func TestPlantedBugsAreCaught(t *testing.T) {
	for _, bug := range planted.Bugs {
		t.Run(bug.Name, func(t *testing.T) {
			overlayPath := bug.WriteOverlay(t)
			if !*runsPlantedBugs {
				t.Skip("the substitution applies; -planted runs it")
			}
			pattern := "^" + cmp.Or(quickerTests[bug.Name], "TestSeeds") + "$"
			output, _ := exec.CommandContext(t.Context(), "go", "test", "-vet=off", "-overlay", overlayPath,
				"-run", pattern, ".", "-seeds", "20000", "-failures", "1").CombinedOutput() // it is expected to fail
			failure := seedFailure.FindSubmatch(output)
			if failure == nil {
				t.Fatalf("no seed failed:\n%s", output)
			}
			t.Logf("%s", failure[0])
			// One seed leaves some counters at zero, so only the output tells whether it has passed.
			output, _ = exec.CommandContext(t.Context(), os.Args[0], "-test.run", pattern, "-seed", string(failure[1]), "-seeds", "1").CombinedOutput()
			if len(output) == 0 || seedFailure.Match(output) {
				t.Fatalf("seed %s does not pass without the bug:\n%s", failure[1], output)
			}
		})
	}
}
