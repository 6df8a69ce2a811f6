package chaos

import (
	"os/exec"
	"path/filepath"
	"regexp"
	"slices"
	"testing"

	"github.com/dalmoor-freight/qgraph/internal/testing/mutation"
)

// Real processes cannot lose unsynced writes or hit a narrow race on purpose, so only the simulator
// catches the other planted bugs.
func TestChaosCommandCatchesPlantedBugs(t *testing.T) {
	if !*isLong {
		t.Skip("rebuilds the command for each bug; run with -long")
	}
	for name, workloads := range map[string]string{
		"cached_read_not_validated":     "bank,ring,reassign",
		"rerun_while_in_doubt":          "list-append,counters",
		"read_ignores_prepared_write":   "register,list-append",
		"range_not_validated":           "write-skew-range",
		"escrow_ignores_undecided_adds": "counters",
	} {
		t.Run(name, func(t *testing.T) {
			bug := mutation.Bugs[slices.IndexFunc(mutation.Bugs, func(bug mutation.Bug) bool { return bug.Name == name })]
			output, err := buildAndRunChaos(t, workloads, "-overlay", bug.WriteOverlay(t))
			counterexample := regexp.MustCompile(`broken: .*(\n +.*)+`).Find(output)
			if err == nil || counterexample == nil {
				t.Fatalf("the run did not fail with a counterexample:\n%s", output)
			}
			t.Logf("%s", counterexample)
		})
		t.Run(name+"/without_the_bug", func(t *testing.T) {
			if output, err := buildAndRunChaos(t, workloads); err != nil {
				t.Fatalf("the same run fails without the bug: %v\n%s", err, output)
			}
		})
	}
}

// buildAndRunChaos builds the command with buildFlags, and returns the result of a short chaos run.
func buildAndRunChaos(t *testing.T, workloads string, buildFlags ...string) (output []byte, err error) {
	t.Helper()
	binary := filepath.Join(t.TempDir(), "qgraph")
	arguments := slices.Concat([]string{"build"}, buildFlags, []string{"-o", binary, "../../../cmd/qgraph"})
	if output, err := exec.CommandContext(t.Context(), "go", arguments...).CombinedOutput(); err != nil {
		t.Fatalf("go build: %v\n%s", err, output)
	}
	return exec.CommandContext(t.Context(), binary, "chaos", "--duration", "15s", "--seed", "1", "--shards", "16", "--groups", "4", "--rate", "300",
		"--latency", "1ms", "--loss", "0.01", "--faults", "restart-loop", "--workloads", workloads, "--no-watches", "--output", t.TempDir()).CombinedOutput()
}
