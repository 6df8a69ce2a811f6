package e2e

import (
	"os"
	"testing"
	"time"

	"github.com/dalmoor-freight/qgraph/internal/base/wire"
)

// buildCertsCommand returns the arguments of `qgraph certs VERB NAME` through the server at index.
func (c *securedCluster) buildCertsCommand(verb, name string, index int) []string {
	return c.addCredentials("certs", verb, name, "--dir", c.issuer.Directory, "--address", c.servers[index].address)
}

// revokeInFile adds name to the CA file of the issuer and of the server at index only.
func (c *securedCluster) revokeInFile(t *testing.T, name string, index int) {
	expectSuccess(t, "certs", "revoke", name, "--dir", c.issuer.Directory)
	copyPEMFile(t, c.servers[index].caPath, c.issuer.GetTrustPath())
}

func TestRevocationInOneFileReachesEveryServer(t *testing.T) {
	c := startSecuredCluster(t)
	token := c.issueToken(t, "carol")
	conn, err := c.dial(t, 2, token)
	requireNoError(t, err)
	c.revokeInFile(t, "carol", 0)
	for index := range c.servers {
		c.waitForResponse(t, index, "/metrics", token, "is revoked")
	}
	timeout := time.AfterFunc(stepTimeout, conn.Close)
	for err == nil {
		err = conn.Receive(new(wire.ResponseBatch))
	}
	if !timeout.Stop() {
		t.Error("the server left the revoked credential's connection open")
	}

	expectFailure(t, "CA file of server s1", c.buildCertsCommand("unrevoke", "carol", 0)...)
	expectFailure(t, "still revoked", c.buildCertsCommand("unrevoke", "carol", 1)...)
	copyPEMFile(t, c.servers[0].caPath, c.issuer.GetTrustPath())
	waitUntil(t, func() error {
		_, _, err := runCommand(t, c.buildCertsCommand("unrevoke", "carol", 1)...)
		return err
	})
	for index := range c.servers {
		requireNoError(t, c.checkResponse(t, index, "/metrics", token, "200 OK"))
	}
}

func TestServerThatMissedRevocationNeverAcceptsCredential(t *testing.T) {
	c := startSecuredCluster(t)
	revokedToken, validToken, absent := c.issueToken(t, "carol"), c.issueToken(t, "dave"), c.servers[2]
	restartAndExpectRefusal := func() {
		t.Helper()
		absent.start(t)
		waitUntil(t, func() error {
			_, validErr := c.dial(t, 2, validToken)
			if _, err := c.dial(t, 2, revokedToken); err == nil {
				t.Fatal("the restarted server accepted the revoked token")
			}
			return validErr
		})
		absent.kill()
	}
	absent.kill()
	expectSuccess(t, c.buildCertsCommand("revoke", "carol", 0)...)
	requireNoError(t, c.checkResponse(t, 1, "/metrics", revokedToken, "is revoked"))
	restartAndExpectRefusal()

	requireNoError(t, os.RemoveAll(absent.dataDirectory))
	restartAndExpectRefusal()

	// Alone, the server refuses the names that it has saved or that its CA file has, and can accept no other.
	c.servers[0].kill()
	c.servers[1].kill()
	absent.start(t)
	waitUntil(t, func() error {
		_, runningErr := c.callAsServer(t, 2, &wire.AdminRequest{GetStatus: true})
		if _, err := c.dial(t, 2, revokedToken); err == nil {
			t.Fatal("the lone server accepted the revoked token")
		}
		return runningErr
	})
	requireNoError(t, c.checkResponse(t, 2, "/metrics", revokedToken, "is revoked"))
	requireNoError(t, c.checkResponse(t, 2, "/metrics", validToken, outdatedRightsMessage))
	expectFailure(t, outdatedRightsMessage, c.buildCertsCommand("revoke", "dave", 2)...)
	copyPEMFile(t, absent.caPath, c.issuer.GetTrustPath()) // the command has added the name
	c.waitForResponse(t, 2, "/metrics", validToken, "is revoked")
	c.servers[0].start(t)
	c.servers[1].start(t)
	c.waitForResponse(t, 0, "/metrics", validToken, "is revoked")
}

func TestRevokedServerIsRefusedByCommandsAndPeers(t *testing.T) {
	c := startSecuredCluster(t)
	c.revokeInFile(t, "s2", 0)
	expectFailure(t, "is revoked", c.addCredentials("put", "key", "value", "--address", c.servers[1].address)...)
	token := c.issueToken(t, "prometheus")
	c.waitForResponse(t, 0, "/metrics", token, "qgraph_suspected_servers 1")
	c.waitForResponse(t, 2, "/metrics", token, "qgraph_suspected_servers 1")
	expectSuccess(t, c.addCredentials("put", "key", "value", "--address", c.servers[2].address)...)
}

func TestUnreadableCertificateDoesNotBlockRevocation(t *testing.T) {
	c := startSecuredCluster(t)
	token := c.issueToken(t, "carol")
	requireNoError(t, os.Remove(c.servers[0].httpCertificatePath))
	requireNoError(t, os.WriteFile(c.issuer.GetServerPath("s1"), []byte("truncated"), 0o600))
	c.revokeInFile(t, "carol", 0)
	c.waitForResponse(t, 0, "/metrics", token, "is revoked")
	c.waitForResponse(t, 0, "/metrics", c.issueToken(t, "prometheus"), "qgraph_tls_unusable_files 2")
}
