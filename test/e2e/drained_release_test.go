package e2e

import (
	"os"
	"os/exec"
	"slices"
	"strings"
	"syscall"
	"testing"

	"github.com/dalmoor-freight/qgraph/internal/base/wire"
	"github.com/dalmoor-freight/qgraph/internal/client/changefeed"
	"github.com/dalmoor-freight/qgraph/internal/client/session"
	"github.com/dalmoor-freight/qgraph/internal/testing/clustertest"
)

// Upgraded members refuse a server with the released binary, so it does not learn that it was drained, and accepts clients.
func TestRollingUpgradeLeavesNoClientOnADrainedServer(t *testing.T) {
	skipWithoutReleaseBinary(t)
	servers := newServerProcesses(t, reserveAddresses(t, 4))
	members, drained := servers[:3], servers[3:]
	for _, server := range servers {
		server.binary = *releaseBinary
	}
	servers.start(t)
	expectSuccess(t, servers.listInitArguments()...)
	if getReleaseVersion() < wire.Version3 {
		t.Run("continuous backup before the upgrade", func(t *testing.T) {
			expectFailure(t, "needs cluster version 3", "backup", "--continuous", t.TempDir(), members.formatAddressFlag())
		})
	}
	drained.kill()
	expectSuccess(t, "cluster", "drain", "s4", members.formatAddressFlag())
	for _, server := range members {
		requireNoError(t, server.stop(syscall.SIGTERM))
		server.binary = clustertest.BuildBinary(t)
		server.start(t)
		members.waitUntilReady(t)
	}
	waitForLatestVersion(t, members.listAddresses()...)
	expectSuccess(t, "put", "truck/1", "red", members.formatAddressFlag())
	expectSuccess(t, "changes", "enable", members.formatAddressFlag())
	drained.start(t)
	connectToDrained := func(t *testing.T) (connected *session.Session) {
		waitUntil(t, func() (err error) {
			connected, err = session.Connect(newStepContext(t), session.Config{Addresses: drained.listAddresses()})
			return err
		})
		t.Cleanup(connected.Close)
		return connected
	}

	t.Run("feed", func(t *testing.T) {
		_, err := changefeed.Client{Runtime: connectToDrained(t)}.ListConsumers(newStepContext(t))
		requireNoError(t, err)
	})
	t.Run("indexes", func(t *testing.T) {
		_, err := connectToDrained(t).Engine.ListIndexes(newStepContext(t))
		requireNoError(t, err)
	})
	t.Run("functions", func(t *testing.T) {
		connectToDrained(t)
		expectSuccess(t, "function", "list", slices.Concat(drained, members).formatAddressFlag())
	})
	t.Run("layout", func(t *testing.T) {
		response, err := connectToDrained(t).CallAdmin(newStepContext(t), &wire.AdminRequest{GetLayout: true})
		if err != nil || !response.Layout.HasVersion(wire.BinaryVersion) {
			t.Errorf("got %v and cluster version %d, expected the layout of a member", err, response.GetLayout().GetClusterVersion())
		}
	})
	t.Run("continuous backup", func(t *testing.T) {
		location := t.TempDir()
		stop := startBackground(t, exec.Command(clustertest.BuildBinary(t), "backup", "--continuous", location, drained.formatAddressFlag()))
		waitUntil(t, func() error {
			_, _, err := runCommand(t, "restore", "--check", location, "--as-of=latest")
			return err
		})
		requireNoError(t, stop(os.Interrupt))
		if exported := expectSuccess(t, "export", "--archive", location, "--as-of=latest"); !strings.Contains(exported, "truck/1") {
			t.Errorf("the archive has %q, expected truck/1", exported)
		}
	})
}
