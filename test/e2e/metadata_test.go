package e2e

import (
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"

	"github.com/dalmoor-freight/qgraph/internal/base/wire"
	"github.com/dalmoor-freight/qgraph/internal/net/auth"
	"github.com/dalmoor-freight/qgraph/internal/net/transport"
	"github.com/dalmoor-freight/qgraph/internal/testing/clustertest"
)

// callAsServer sends request to the server at index, with that server's own certificate.
func (c *securedCluster) callAsServer(t *testing.T, index int, request *wire.AdminRequest) (*wire.AdminResponse, error) {
	return c.callWithCertificate(t, index, c.issuer.GetServerPath(fmt.Sprint("s", index+1)), request)
}

func (c *securedCluster) callWithCertificate(t *testing.T, index int, certificatePath string, request *wire.AdminRequest) (*wire.AdminResponse, error) {
	config, err := auth.LoadClientTLS(c.servers[index].caPath, certificatePath)
	requireNoError(t, err)
	return transport.CallAdmin(newStepContext(t), c.servers[index].address, "", transport.Options{TLS: config}, request)
}

// expectRights waits until the server at index accepts validName, and fails if it ever accepts revokedName.
func (c *securedCluster) expectRights(t *testing.T, index int, validName, revokedName string) {
	t.Helper()
	valid, revoked := c.issueToken(t, validName), c.issueToken(t, revokedName)
	waitUntil(t, func() error {
		err := c.checkResponse(t, index, "/metrics", valid, "200 OK")
		if c.checkResponse(t, index, "/metrics", revoked, "200 OK") == nil {
			t.Fatalf("server %d accepts the revoked name %s", index, revokedName)
		}
		return err
	})
	requireNoError(t, c.checkResponse(t, index, "/metrics", revoked, "is revoked"))
}

// startClusterWithTwoSpares returns five servers with one shard, and the indexes of those with and without a replica.
func startClusterWithTwoSpares(t *testing.T) (c *securedCluster, holders, spares []int) {
	c = startSecuredServers(t, clustertest.BuildBinary(t), 5)
	expectSuccess(t, c.listInitArguments(1)...)
	response, err := c.callAsServer(t, 0, &wire.AdminRequest{GetLayout: true})
	requireNoError(t, err)
	for index := range c.servers {
		if slices.Contains(response.Layout.Shards[0].Servers, response.Layout.FindServerByName(fmt.Sprint("s", index+1)).Id) {
			holders = append(holders, index)
		} else {
			spares = append(spares, index)
		}
		c.waitForResponse(t, index, "/metrics", c.issueToken(t, "dave"), "200 OK")
	}
	return c, holders, spares
}

func TestRevocationNeedsNoReplacedServer(t *testing.T) {
	c, holders, spares := startClusterWithTwoSpares(t)
	absent := append(spares, holders[2])
	for _, index := range absent {
		c.servers[index].kill()
	}
	_, stderr, err := runCommand(t, c.buildCertsCommand("revoke", "carol", holders[0])...)
	if err != nil || strings.Count(stderr, "did not answer") != len(absent) {
		t.Fatalf("got %v and %q, expected success with %d servers that did not answer", err, stderr, len(absent))
	}
	for _, index := range absent { // more than F, so their own copies prove nothing
		c.servers[index].start(t)
	}
	for _, index := range absent {
		c.expectRights(t, index, "dave", "carol")
	}
}

func TestAuthorizationNeedsNoShardAndAFailedRevokeHasNoEffect(t *testing.T) {
	c, holders, spares := startClusterWithTwoSpares(t)
	c.servers[spares[0]].kill()
	expectSuccess(t, c.buildCertsCommand("revoke", "carol", holders[0])...)
	expectSuccess(t, c.buildCertsCommand("revoke", "dave", holders[0])...)
	expectSuccess(t, c.buildCertsCommand("unrevoke", "dave", holders[0])...)
	c.servers[holders[1]].kill()
	c.servers[holders[2]].kill()

	// One server has missed the changes, and the other's copy is damaged.
	c.servers[spares[1]].kill()
	requireNoError(t, os.WriteFile(filepath.Join(c.servers[spares[1]].dataDirectory, "metadata"), []byte("damaged"), 0o600))
	for _, index := range spares {
		c.servers[index].start(t)
		c.expectRights(t, index, "dave", "carol")
	}

	expectFailure(t, "has not confirmed the change", c.buildCertsCommand("revoke", "dave", holders[0])...)
	c.servers[holders[1]].start(t)
	c.servers[holders[2]].start(t)
	c.waitForResponse(t, holders[0], "/healthz", "", "200 OK")
	expectSuccess(t, c.buildCertsCommand("revoke", "erin", holders[0])...)
	for index := range c.servers {
		c.expectRights(t, index, "dave", "erin")
	}
}

func TestOnlyServersExchangeMetadata(t *testing.T) {
	c := startSecuredCluster(t)
	response, err := c.callAsServer(t, 0, &wire.AdminRequest{GetLayout: true})
	requireNoError(t, err)
	for expected, request := range map[string]*wire.AdminRequest{
		"needs a server certificate": {ExchangeMetadata: &wire.MetadataExchange{ClusterId: response.Layout.ClusterId, Pushed: &wire.Metadata{Version: 9}}},
		"of the servers' release":    {ChangeRevocation: &wire.RevocationChange{Name: "carol", IsRevoked: true}},
	} {
		if _, err := c.callWithCertificate(t, 0, c.issuer.GetClientPath("operator"), request); err == nil || !strings.Contains(err.Error(), expected) {
			t.Errorf("%v gave %v, expected a refusal with %q", request, err, expected)
		}
	}
}

// Each server in turn is the only one with the latest version, and at most one of them leads the metadata's shard.
func TestBatchesSpreadTheMetadataVersion(t *testing.T) {
	c := startSecuredCluster(t)
	response, err := c.callAsServer(t, 0, &wire.AdminRequest{GetLayout: true})
	requireNoError(t, err)
	for source := range c.servers {
		name, pushed := fmt.Sprint("user", source), &wire.Metadata{Version: uint64(source + 1)}
		pushed.Put(wire.RevocationKind, name, nil)
		_, err := c.callAsServer(t, source, &wire.AdminRequest{ExchangeMetadata: &wire.MetadataExchange{ClusterId: response.Layout.ClusterId, Pushed: pushed}})
		requireNoError(t, err)
		for index := range c.servers {
			c.waitForResponse(t, index, "/metrics", c.issueToken(t, name), "is revoked")
		}
	}
}
