package e2e

import (
	"errors"
	"fmt"
	"os"
	"strings"
	"testing"
	"time"

	"github.com/dalmoor-freight/qgraph/internal/base/wire"
	"github.com/dalmoor-freight/qgraph/internal/client/status"
	"github.com/dalmoor-freight/qgraph/internal/net/auth"
	"github.com/dalmoor-freight/qgraph/internal/testing/knownbug"
)

// A server that has not caught up must answer as it does for every other name, with a refusal that clients retry elsewhere.
func TestServerThatMissedAnUnrevokeDoesNotCallTheNameRevoked(t *testing.T) {
	c := startSecuredCluster(t)
	unrevokedToken, otherToken := c.issueToken(t, "carol"), c.issueToken(t, "dave")
	expectSuccess(t, c.buildCertsCommand("revoke", "carol", 2)...)
	c.waitForResponse(t, 2, "/metrics", unrevokedToken, "is revoked")
	c.servers[2].kill()
	waitUntil(t, func() error {
		_, _, err := runCommand(t, c.buildCertsCommand("unrevoke", "carol", 0)...)
		return err
	})
	c.waitForResponse(t, 0, "/metrics", unrevokedToken, "200 OK")
	c.servers[0].kill()
	c.servers[1].kill()
	c.servers[2].start(t)
	c.waitForResponse(t, 2, "/metrics", otherToken, outdatedRightsMessage)
	requireNoError(t, c.checkResponse(t, 2, "/metrics", unrevokedToken, outdatedRightsMessage))
	requireNoError(t, c.checkResponse(t, 2, "/metrics", unrevokedToken, "503 Service Unavailable"))
}

// TestDirectoryOfVersion1IsMigratedOnlyInAStoppedCluster is the control, in which a member answers.
func TestDirectoryOfVersion1IsNotMigratedWhileItsMembersAreUnreachable(t *testing.T) {
	servers := newServerProcesses(t, reserveAddresses(t, 3))
	layout := newVersion1Layout(t, servers)
	stopOldServer := startVersion1Server(t, servers[2].address)
	servers[0].start(t)
	_, err := status.Caller{}.Call(t.Context(), servers[0].address, &wire.AdminRequest{Init: layout})
	requireNoError(t, err)
	_, _ = status.Caller{}.Call(t.Context(), servers[0].address, &wire.AdminRequest{MergeLayout: layout}) // the server may exit first
	servers[:1].kill()
	stopOldServer()
	servers[0].start(t)
	waitUntil(t, func() error {
		response, err := status.Caller{}.Call(t.Context(), servers[0].address, &wire.AdminRequest{GetStatus: true})
		if err == nil && response.Status == nil {
			return errors.New("the server is starting")
		}
		return err
	})
	var violation error
	if version := servers[0].readDirectoryVersion(t); version != wire.Version1 {
		violation = fmt.Errorf("the directory has version %d, although the other members may still run at version 1", version)
	}
	knownbug.ExpectFailure(t, violation)
}

func TestImportWithinItsRightsCausesNoDeniedRequest(t *testing.T) {
	c := startTLSCluster(t)
	issuer := c.GetIssuer()
	// Each server writes its audit records in order, so a later denial shows that the log is complete.
	countDenials := func(name, referentPrefix string) (denialCount int) {
		addToken := func(principal, address string, arguments ...string) []string {
			token, err := issuer.IssueToken(principal, auth.Rights{Read: []string{"own/"}, Write: []string{"own/"}}, time.Hour)
			requireNoError(t, err)
			return append(arguments, "--address", address, "--tls-ca", issuer.GetTrustPath(), "--token", token)
		}
		rows := formatRows(100, `{"key":"own/`+name+`/%d","refs":{"depot":"`+referentPrefix+`%d"}}`, 0)
		expectSuccess(t, addToken(name, c.GetAddresses()[0], "import", writeRows(t, rows))...)
		for _, server := range c.GetServers() {
			expectFailure(t, "permission denied", addToken("after-"+name, server.Address, "changes", "disable")...)
			waitUntil(t, func() error {
				log, err := os.ReadFile(server.GetLogPath())
				requireNoError(t, err)
				if !strings.Contains(string(log), "event=denied_request principal=after-"+name) {
					return errors.New("the log lacks the later denial")
				}
				denialCount += strings.Count(string(log), "event=denied_request principal="+name)
				return nil
			})
		}
		return denialCount
	}
	if count := countDenials("inside", "own/depot/"); count > 0 {
		t.Fatalf("an import with references inside its prefix has caused %d denials", count)
	}
	var violation error
	if count := countDenials("outside", "other/depot/"); count > 0 {
		violation = fmt.Errorf("the import has caused %d denials", count)
	}
	knownbug.ExpectFailure(t, violation)
}

// The first row needs the plate that the last one frees, so the loader defers all rows. With several shards, a race does that.
func TestImportSwapsUniqueValuesThroughADeletion(t *testing.T) {
	const truckCount, firstRow, secondRow = 1100, `{"key":"truck/a%d","plate":%d}`, `{"key":"truck/b%d","plate":%d}`
	importSwap := func(freeingRows string) error {
		address := startPlateCluster(t, 1)
		expectSuccess(t, "import", address, writeRows(t,
			formatRows(truckCount, firstRow, 0), formatRows(truckCount, secondRow, truckCount), `{"key":"truck/last","plate":"taken"}`))
		_, stderr, err := runCommand(t, "import", "--duplicates=last", address, writeRows(t,
			`{"key":"truck/first","plate":"taken"}`+"\n", freeingRows, formatRows(truckCount, secondRow, 0),
			formatRows(truckCount, firstRow, truckCount), `{"key":"truck/last","plate":"other"}`))
		if err != nil && !strings.Contains(stderr, "unique index violated") {
			t.Fatalf("the import returned %v: %s", err, stderr)
		} else if err != nil {
			return errors.New(stderr)
		}
		return nil
	}
	requireNoError(t, importSwap(formatRows(truckCount, firstRow, -truckCount)))
	requireNoError(t, importSwap(formatRows(truckCount, `{"key":"truck/a%[1]d","exists":false}`, 0)))
}
