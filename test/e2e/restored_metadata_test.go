package e2e

import (
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"regexp"
	"strings"
	"testing"
	"time"

	"github.com/dalmoor-freight/qgraph/internal/net/auth"
	"github.com/dalmoor-freight/qgraph/internal/testing/clustertest"
)

func (c *securedCluster) buildCommand(arguments ...string) []string {
	return c.addCredentials(append(arguments, "--address", c.servers[0].address)...)
}

func (c *securedCluster) expectOutput(t *testing.T, pattern string, arguments ...string) {
	t.Helper()
	if output := expectSuccess(t, c.buildCommand(arguments...)...); !regexp.MustCompile(pattern).MatchString(output) {
		t.Errorf("%q printed:\n%s\nexpected %s", arguments, output, pattern)
	}
}

func TestRestoreBringsBackRolesRevocationsRetentionAndConsumers(t *testing.T) {
	source, archivePath, backupPath := startSecuredCluster(t), t.TempDir(), filepath.Join(t.TempDir(), "backup")
	runAtSource := func(arguments ...string) { expectSuccess(t, source.buildCommand(arguments...)...) }
	runAtSource("role", "set", "dispatcher", "--group=dispatch", "--read=truck/")
	runAtSource("role", "set", "deleted", "--group=former", "--admin")
	stop := startBackground(t, exec.Command(clustertest.BuildBinary(t), source.buildCommand("backup", "--continuous", archivePath)...))
	waitUntil(t, func() error {
		_, _, err := runCommand(t, "restore", "--check", archivePath, "--as-of=latest")
		return err
	})
	runAtSource("role", "delete", "deleted")
	runAtSource("role", "set", "shared", "--group=source", "--monitor")
	runAtSource("changes", "enable", "--max-age=5h")
	runAtSource("changes", "consumer", "create", "billing", "--prefix=invoice/", "--shared")
	runAtSource("put", "invoice/1", "unacknowledged")
	expectSuccess(t, source.buildCertsCommand("revoke", "mallory", 0)...)
	runAtSource("backup", backupPath)
	requireNoError(t, stop(os.Interrupt))

	for name, arguments := range map[string][]string{"backup": {"restore", backupPath}, "archive": {"restore", archivePath, "--as-of=latest"}} {
		t.Run(name, func(t *testing.T) {
			target := startSecuredCluster(t)
			expectSuccess(t, target.buildCommand("role", "set", "shared", "--group=target", "--monitor")...)
			_, stderr, err := runCommand(t, target.buildCommand(arguments...)...)
			const resetCommand = "qgraph changes consumer reset billing --after latest --prefix invoice/ --shared"
			if err != nil || !strings.Contains(stderr, resetCommand) || !strings.Contains(stderr, "role/shared") || !strings.Contains(stderr, "restored 1 objects") {
				t.Fatalf("got %v and:\n%s\nexpected one object, and reports of the consumer and of the role that stays", err, stderr)
			}
			target.expectOutput(t, `^ROLE.*\ndispatcher +"dispatch" .*\nshared +"target" .*\n$`, "role", "list")
			for index := range target.servers {
				target.waitForResponse(t, index, "/metrics", target.issueToken(t, "mallory"), "revoked")
			}
			target.expectOutput(t, `5h`, "status")
			target.expectOutput(t, `^NAME.*\nbilling .*expired.*\n$`, "changes", "consumer", "list")

			// A worker that creates its consumer at each start must not skip the unacknowledged change.
			expectSuccess(t, target.buildCommand("changes", "consumer", "create", "billing", "--prefix=invoice/", "--shared")...)
			expectFailure(t, "was restored from a backup", target.buildCommand("changes", "--consumer=billing", "--exec=cat")...)
			expectSuccess(t, target.buildCommand(strings.Fields(resetCommand)[1:]...)...)
			expectSuccess(t, target.buildCommand("put", "invoice/2", "new")...)
			target.expectOutput(t, `^[^\n]*invoice/2[^\n]*\n$`, "changes", "--json")
		})
	}
}

func TestRestoreRefusesToRevokeACredentialInUse(t *testing.T) {
	source, target, path := startSecuredCluster(t), startSecuredCluster(t), filepath.Join(t.TempDir(), "backup")
	for _, name := range []string{"admin", "mallory"} {
		expectSuccess(t, source.buildCertsCommand("revoke", name, 0)...)
	}
	expectSuccess(t, source.buildCommand("backup", path)...)
	requireNoError(t, target.issuer.IssueClient("admin", auth.Rights{Admin: true}, time.Hour))
	restore := []string{"restore", path, "--address", target.servers[0].address, "--tls-ca", target.issuer.GetTrustPath(), "--tls-cert", target.issuer.GetClientPath("admin")}
	expectFailure(t, "--keep-valid admin", restore...)
	expectFailure(t, fmt.Sprintf("%q, which the backup does not revoke", "other"), append(restore, "--keep-valid=other")...)
	expectSuccess(t, append(restore, "--keep-valid=admin")...)
	target.waitForResponse(t, 0, "/metrics", target.issueToken(t, "admin"), "200 OK")
	target.waitForResponse(t, 0, "/metrics", target.issueToken(t, "mallory"), "revoked")
}
