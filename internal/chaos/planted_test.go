package chaos

import (
	"os/exec"
	"path/filepath"
	"regexp"
	"slices"
	"testing"

	"github.com/dalmoor-freight/qgraph/internal/planted"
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
			bug := planted.Bugs[slices.IndexFunc(planted.Bugs, func(bug planted.Bug) bool { return bug.Name == name })]
			binary := filepath.Join(t.TempDir(), "qgraph")
			if output, err := exec.CommandContext(t.Context(), "go", "build", "-overlay", bug.WriteOverlay(t), "-o", binary, "../../cmd/qgraph").CombinedOutput(); err != nil {
				t.Fatalf("go build: %v\n%s", err, output)
			}
			output, err := exec.CommandContext(t.Context(), binary, "chaos", "--duration", "15s", "--seed", "1", "--shards", "16", "--groups", "4", "--rate", "300",
				"--latency", "1ms", "--loss", "0.01", "--faults", "restart-loop", "--workloads", workloads, "--no-watches", "--output", t.TempDir()).CombinedOutput()
			counterexample := regexp.MustCompile(`broken: .*(\n +.*)+`).Find(output)
			if err == nil || counterexample == nil {
				t.Fatalf("the run did not fail with a counterexample:\n%s", output)
			}
			t.Logf("%s", counterexample)
		})
	}
}
