package e2e

import (
	"os"
	"os/exec"
	"strings"
	"testing"

	"github.com/dalmoor-freight/qgraph/internal/testing/clustertest"
)

func TestRestoreOfAnEarlierStateGrantsNothingThatWasWithdrawnLater(t *testing.T) {
	source, archivePath := startSecuredCluster(t), t.TempDir()
	runAtSource := func(arguments ...string) string { return expectSuccess(t, source.buildCommand(arguments...)...) }
	for _, name := range []string{"deleted", "narrowed", "unchanged"} {
		runAtSource("role", "set", name, "--group=staff", "--write=")
	}
	stop := startBackground(t, exec.Command(clustertest.BuildBinary(t), source.buildCommand("backup", "--continuous", archivePath)...))
	waitUntil(t, func() error {
		_, _, err := runCommand(t, "restore", "--check", archivePath, "--as-of=latest")
		return err
	})
	cursor := strings.TrimSpace(runAtSource("changes", "cursor"))
	runAtSource("role", "delete", "deleted")
	runAtSource("role", "set", "narrowed", "--group=staff", "--read=note/")
	runAtSource("role", "set", "added", "--group=intruders", "--admin")
	expectSuccess(t, source.buildCertsCommand("revoke", "mallory", 0)...)
	requireNoError(t, stop(os.Interrupt))

	target := startSecuredCluster(t)
	_, stderr, err := runCommand(t, target.buildCommand("restore", archivePath, "--as-of", cursor)...)
	requireNoError(t, err)
	expectText(t, stderr, `the role "narrowed" is left out`)
	target.expectOutput(t, `^ROLE.*\nunchanged +"staff" .*\n$`, "role", "list")
	target.waitForResponse(t, 0, "/metrics", target.issueToken(t, "mallory"), "revoked")
}
