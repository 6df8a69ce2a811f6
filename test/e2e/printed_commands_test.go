package e2e

import (
	"os/exec"
	"path/filepath"
	"regexp"
	"strings"
	"testing"

	"github.com/dalmoor-freight/qgraph/internal/testing/clustertest"
)

func TestCommandsPrintedInADrillDoNotReachProduction(t *testing.T) {
	production, drill := clustertest.Start(t, singleServer), formatAddressFlag(clustertest.Start(t, singleServer))
	t.Setenv("QGRAPH_ADDRESS", production.GetAddresses()[0])
	const prefix = "invoice/it's $(exit 1)\n"
	backupPath := filepath.Join(t.TempDir(), "backup")
	expectSuccess(t, "changes", "enable")
	expectSuccess(t, "changes", "consumer", "create", "billing", "--prefix", prefix)
	expectSuccess(t, "index", "create", "events", "--prefix=event/", "--field=created:time", "--expire-after=1h")
	expectSuccess(t, "index", "pause-expiry", "events")
	expectSuccess(t, "backup", backupPath)
	expectSuccess(t, "put", prefix+"1", "unpaid")

	var messages string
	for _, arguments := range [][]string{{"restore", backupPath}, {"index", "list"}, {"status"}} {
		stdout, stderr, err := runCommand(t, append(arguments, drill)...)
		requireNoError(t, err)
		messages += stdout + stderr
	}
	commands := strings.Join(regexp.MustCompile("qgraph [^`\n]*").FindAllString(messages, -1), "\n")
	for _, expected := range []string{"consumer reset", "resume-expiry", "cluster promote"} {
		expectText(t, commands, expected)
	}
	for command := range strings.Lines(commands) {
		shell := exec.CommandContext(newStepContext(t), "bash", "-c", `qgraph() { "$0" "$@"; }; `+command, clustertest.BuildBinary(t))
		if output, err := shell.CombinedOutput(); strings.Contains(command, "cluster promote") {
			expectText(t, string(output), "a drill needs no promotion") // only the copy refuses it so
		} else if err != nil {
			t.Fatalf("%s returned %v:\n%s", command, err, output)
		}
	}

	expectText(t, expectSuccess(t, "changes", "--consumer=billing"), "unpaid")
	expectText(t, expectSuccess(t, "index", "list"), "(paused)")
	expectSuccess(t, "put", prefix+"2", "restored", drill)
	expectText(t, expectSuccess(t, "changes", "--consumer=billing", drill), "restored")
	if listed := expectSuccess(t, "index", "list", drill); strings.Contains(listed, "(paused)") {
		t.Errorf("the expiry of the drill's cluster is still paused:\n%s", listed)
	}
}
