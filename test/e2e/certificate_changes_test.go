package e2e

import (
	"errors"
	"fmt"
	"os"
	"os/exec"
	"strings"
	"syscall"
	"testing"
	"time"

	"github.com/tidwall/gjson"

	"github.com/dalmoor-freight/qgraph/internal/net/auth"
	"github.com/dalmoor-freight/qgraph/internal/testing/clustertest"
)

func TestContinuousBackupFollowsANewAuthority(t *testing.T) {
	c, location := startSecuredCluster(t), t.TempDir()
	expectArchivedWrite := func(value string) {
		waitUntil(t, func() error {
			_, _, err := runCommand(t, c.buildCommand("put", "key", value)...)
			return err
		})
		waitUntil(t, func() error {
			if stdout, stderr, _ := runCommand(t, "export", "--archive", location, "--as-of=latest"); !strings.Contains(stdout, value) {
				return fmt.Errorf("the archive has %q: %s", stdout, stderr)
			}
			return nil
		})
	}
	startBackground(t, exec.Command(clustertest.BuildBinary(t), c.buildCommand("backup", "--continuous", location)...))
	expectArchivedWrite("before")

	for _, server := range c.servers {
		server.kill()
	}
	replacement := auth.Issuer{Directory: t.TempDir()}
	requireNoError(t, replacement.CreateAuthority())
	requireNoError(t, replacement.IssueClient("operator", auth.Rights{Admin: true}, time.Hour))
	copyPEMFile(t, c.issuer.GetTrustPath(), replacement.GetTrustPath())
	copyPEMFile(t, c.issuer.GetClientPath("operator"), replacement.GetClientPath("operator"))
	for index, server := range c.servers {
		name := fmt.Sprint("s", index+1)
		requireNoError(t, replacement.IssueServer(name, []string{"127.0.0.1"}, time.Hour))
		copyPEMFile(t, server.caPath, replacement.GetTrustPath())
		copyPEMFile(t, c.issuer.GetServerPath(name), replacement.GetServerPath(name))
		copyPEMFile(t, server.httpCertificatePath, replacement.GetServerPath(name))
		server.start(t)
	}
	expectArchivedWrite("afterwards")
}

func TestFollowerReadsItsCertificateForEachConnection(t *testing.T) {
	authority := newFleetAuthority(t)
	primary, standby := authority.startCluster(t), authority.startCluster(t)
	requireNoError(t, authority.IssueClient("retired", auth.Rights{Admin: true}, time.Hour))
	certificatePath := authority.GetClientPath("retired")
	standby.mustRun("standby", "init", "--primary", primary.address)
	startBackground(t, exec.Command(standby.binary, "standby", "follow", "--address", standby.address, "--tls-ca", authority.GetTrustPath(), "--tls-cert", certificatePath))
	standby.waitForStandbyCursor()

	copyPEMFile(t, certificatePath, authority.GetClientPath("operator"))
	requireNoError(t, primary.changeRevocation("revoke", "retired"))
	closedAt := time.Now().Add(3 * auth.RecheckInterval) // by then the primary has closed the follower's connections
	waitUntil(t, func() error {
		text, err := standby.run("status", "--json")
		if lagSeconds := gjson.Get(text, "role.standby.lag_seconds"); err == nil && (!lagSeconds.Exists() || lagSeconds.Num+1 > time.Since(closedAt).Seconds()) {
			return fmt.Errorf("expected a standby that is current as of %v: %s", closedAt, gjson.Get(text, "role.standby"))
		}
		return err
	})
}

// Such a server opens no connection, so its controller changes no layout. Its HTTP port has another certificate here.
func TestServerWithAnExpiredCertificateIsNotReady(t *testing.T) {
	const lifetime = 8 * time.Second
	c := startSecuredCluster(t)
	requireNoError(t, os.Remove(c.issuer.GetServerPath("s1")))
	requireNoError(t, c.issuer.IssueServer("s1", []string{"127.0.0.1"}, lifetime))
	requireNoError(t, c.servers[0].process.Process.Signal(syscall.SIGHUP))
	waitUntil(t, func() error {
		conn, err := c.dial(t, 0, c.issueToken(t, "dave"))
		if err == nil {
			conn.Close()
			return errors.New("the certificate has not expired")
		} else if !strings.Contains(err.Error(), "certificate has expired") {
			return err
		}
		return nil
	})
	expectUnhealthy := func() {
		for range 10 {
			if time.Sleep(100 * time.Millisecond); c.checkResponse(t, 0, "/healthz", "", "200 OK") == nil {
				t.Fatal("/healthz succeeds after the expiry of the server's certificate")
			}
		}
	}
	expectUnhealthy()
	c.waitForResponse(t, 0, "/healthz", "", "certificate is invalid")
	expectLeadershipToLeaveFirstServer(t, c)
	expectUnhealthy()
	requireNoError(t, os.Remove(c.issuer.GetServerPath("s1")))
	requireNoError(t, c.issuer.IssueServer("s1", []string{"127.0.0.1"}, time.Hour))
	c.waitUntilHealthy(t)
}

func TestServerWhoseCertificateLacksItsHostIsNotReady(t *testing.T) {
	c := startSecuredCluster(t)
	requireNoError(t, os.Remove(c.issuer.GetServerPath("s1")))
	requireNoError(t, c.issuer.IssueServer("s1", []string{"other.example"}, time.Hour))
	c.waitForResponse(t, 0, "/healthz", "", "does not name the server's host")
	expectLeadershipToLeaveFirstServer(t, c)
}

// expectLeadershipToLeaveFirstServer waits until the other servers lead all shards, and status blames the certificate.
func expectLeadershipToLeaveFirstServer(t *testing.T, c *securedCluster) {
	t.Helper()
	waitUntil(t, func() error {
		stdout, _, _ := runCommand(t, c.addCredentials("status", "--json", "--address", c.servers[1].address)...)
		summary := gjson.Get(stdout, "summary")
		if summary.Get("state").Str != "1 of 3 servers is without a valid certificate (s1), and every shard serves." ||
			summary.Get("action").Str != "Renew the certificate of s1." {
			return fmt.Errorf("the summary is %s", summary)
		}
		return nil
	})
}
