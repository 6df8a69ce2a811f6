package e2e

import (
	"fmt"
	"os/exec"
	"strings"
	"syscall"
	"testing"

	"github.com/dalmoor-freight/qgraph/internal/base/placement"
	"github.com/dalmoor-freight/qgraph/internal/base/wire"
	"github.com/dalmoor-freight/qgraph/internal/testing/clustertest"
)

func (c *securedCluster) addAddress(index int, arguments ...string) []string {
	return c.addCredentials(append(arguments, "--address", c.servers[index].address)...)
}

func (c *securedCluster) waitForMigration(t *testing.T) {
	for index := range c.servers {
		waitUntil(t, func() error {
			_, err := c.callAsServer(t, index, &wire.AdminRequest{GetMetadataVersion: true})
			return err
		})
	}
}

func (c *securedCluster) expectRoles(t *testing.T, index int, expectedNames string) {
	t.Helper()
	var names []string
	for line := range strings.Lines(expectSuccess(t, c.addAddress(index, "role", "list")...)) {
		names = append(names, strings.Fields(line)[0])
	}
	if actual := strings.Join(names[1:], " "); actual != expectedNames {
		t.Errorf("server %d has the roles %q, expected %q", index, actual, expectedNames)
	}
}

func TestUpgradeMigratesRolesAndRevocations(t *testing.T) {
	c := startSecuredServers(t, clustertest.BuildBinary(t), 3)
	var infos []*wire.ServerInfo
	for index, server := range c.servers {
		infos = append(infos, &wire.ServerInfo{Id: uint32(index + 1), Name: fmt.Sprint("s", index+1), Address: server.address})
	}
	layout, err := placement.NewLayout(7, infos, 4, 1)
	requireNoError(t, err)
	absent := &wire.ServerInfo{Id: 4, Name: "s4", Address: reserveAddresses(t, 1)[0]} // holds back the upgrade
	layout.ClusterVersion, layout.Servers = wire.Version2, append(layout.Servers, absent)
	layout.Roles = []*wire.Role{{Name: "dispatcher", Groups: []string{"dispatch"}}, {Name: "operator", Groups: []string{"platform"}, Admin: true}}
	for _, request := range []*wire.AdminRequest{{Init: layout}, {MergeLayout: layout}} {
		for index := range c.servers {
			waitUntil(t, func() error {
				_, err := c.callAsServer(t, index, request)
				return err
			})
		}
	}
	c.waitUntilHealthy(t)

	// A server of version 2 confirms a change with a majority, while the third is down.
	c.servers[2].kill()
	list := &wire.Revocations{ClusterId: layout.ClusterId, Generations: map[string]uint64{"carol": 3, "dave": 2}}
	for index := range 2 {
		_, err := c.callAsServer(t, index, &wire.AdminRequest{ExchangeRevocations: list})
		requireNoError(t, err)
	}
	c.servers[2].start(t)
	c.expectRights(t, 2, "dave", "carol")
	c.expectRoles(t, 2, "dispatcher operator")
	expectFailure(t, "finish the upgrade", c.addAddress(0, "role", "delete", "operator")...)
	expectFailure(t, "finish the upgrade", c.buildCertsCommand("unrevoke", "carol", 0)...)

	expectSuccess(t, c.addAddress(0, "cluster", "forget", "s4")...)
	c.waitForMigration(t)
	expectSuccess(t, c.addAddress(0, "role", "delete", "operator")...)
	for index := range c.servers {
		c.expectRights(t, index, "dave", "carol")
		c.expectRoles(t, index, "dispatcher")
	}

	// The stale roles of the layout and the former list have no effect after a restart.
	expectSuccess(t, c.buildCertsCommand("unrevoke", "carol", 0)...)
	expectSuccess(t, c.buildCertsCommand("revoke", "dave", 0)...)
	c.servers[1].kill()
	c.servers[1].start(t)
	c.expectRights(t, 1, "carol", "dave")
	c.expectRoles(t, 1, "dispatcher")
}

// To run it: go test ./test/e2e -run TestReleasedServers -release-binary PATH -release-version 2
func TestReleasedServersChangeRightsDuringAnUpgrade(t *testing.T) {
	skipWithoutReleaseBinary(t)
	if getReleaseVersion() != wire.Version2 {
		t.Skip("only servers of version 2 keep rights outside the metadata")
	}
	runReleased := func(arguments ...string) string {
		output, err := exec.CommandContext(newStepContext(t), *releaseBinary, arguments...).CombinedOutput()
		if err != nil {
			t.Fatalf("the released binary returned %v for %q:\n%s", err, arguments, output)
		}
		return string(output)
	}
	c := startSecuredServers(t, *releaseBinary, 3)
	runReleased(c.listInitArguments(4)...)
	c.waitUntilHealthy(t)
	restartWith := func(binary string, index int) {
		c.servers[index].kill()
		c.servers[index].binary = binary
		c.servers[index].start(t)
		c.waitUntilHealthy(t)
	}
	runReleased(c.buildCertsCommand("revoke", "alice", 2)...)
	runReleased(c.addAddress(2, "role", "set", "early", "--group", "staff", "--monitor")...)
	restartWith(clustertest.BuildBinary(t), 0)
	restartWith(clustertest.BuildBinary(t), 1)

	// The last released server catches up from upgraded ones, and changes the rights while one of those is paused.
	restartWith(*releaseBinary, 2)
	requireNoError(t, c.servers[1].process.Process.Signal(syscall.SIGSTOP))
	runReleased(c.buildCertsCommand("revoke", "bob", 2)...)
	runReleased(c.buildCertsCommand("unrevoke", "alice", 2)...)
	runReleased(c.addAddress(2, "role", "set", "late", "--group", "staff", "--monitor")...)
	requireNoError(t, c.servers[1].process.Process.Signal(syscall.SIGCONT))
	expectState := func() {
		for _, index := range []int{1, 0, 2} {
			c.expectRights(t, index, "alice", "bob")
			c.expectRoles(t, index, "early late")
		}
	}
	expectState()
	for index := range c.servers {
		expectFailure(t, "finish the upgrade", c.addAddress(index, "role", "delete", "early")...)
	}

	restartWith(clustertest.BuildBinary(t), 2)
	c.waitForMigration(t)
	expectSuccess(t, c.buildCertsCommand("revoke", "carol", 0)...)
	expectState()
	expectReleaseFailure(t, "of the servers' release", c.buildCertsCommand("revoke", "alice", 0)...)
	expectReleaseFailure(t, "of the servers' release", c.addAddress(0, "role", "delete", "early")...)
	expectSuccess(t, c.addAddress(0, "role", "delete", "early")...)
	if roles := runReleased(c.addAddress(0, "role", "list")...); strings.Contains(roles, "early") || !strings.Contains(roles, "late") {
		t.Errorf("the released command lists:\n%s", roles)
	}
}
