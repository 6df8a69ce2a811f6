package e2e

import (
	"fmt"
	"os/exec"
	"path/filepath"
	"strings"
	"syscall"
	"testing"

	"github.com/tidwall/gjson"

	"github.com/dalmoor-freight/qgraph"
	"github.com/dalmoor-freight/qgraph/internal/base/wire"
	"github.com/dalmoor-freight/qgraph/internal/testing/clustertest"
)

// releasedSite is a cluster whose servers start with the released binary.
type releasedSite struct {
	t       *testing.T
	servers serverProcesses
}

func startReleasedSite(t *testing.T) releasedSite {
	s := releasedSite{t, newServerProcesses(t, reserveAddresses(t, 3))}
	for _, server := range s.servers {
		server.binary = *releaseBinary
		server.start(t)
	}
	output, err := exec.CommandContext(newStepContext(t), *releaseBinary,
		append([]string{"init", "--shards=4", "--fault-tolerance=1"}, s.servers.listAddresses()...)...).CombinedOutput()
	if err != nil {
		t.Fatalf("init: %v\n%s", err, output)
	}
	return s
}

// runReleased repeats a command of the released binary until it succeeds.
func (s releasedSite) runReleased(arguments ...string) {
	s.t.Helper()
	waitUntil(s.t, func() error {
		output, err := exec.CommandContext(newStepContext(s.t), *releaseBinary, append(arguments, s.servers.formatAddressFlag())...).CombinedOutput()
		if err != nil {
			return fmt.Errorf("%q: %w\n%s", arguments, err, output)
		}
		return nil
	})
}

// writeKey returns the cursor and the version of a write.
func (s releasedSite) writeKey() (cursor string, version uint64) {
	s.t.Helper()
	s.runReleased("put", "key", "value")
	client := connect(s.t, qgraph.Config{Addresses: s.servers.listAddresses()})
	defer func() { _ = client.Close() }()
	page, err := client.ReadChanges(newStepContext(s.t), qgraph.ChangesOptions{After: qgraph.CursorEarliest, Prefixes: []string{"key"}})
	requireNoError(s.t, err)
	last := page.Transactions[len(page.Transactions)-1]
	return last.Cursor, last.Changes[0].Object.Version()
}

func (s releasedSite) waitForStandbyCursor(cursor string) {
	s.t.Helper()
	waitUntil(s.t, func() error {
		text, _, _ := runCommand(s.t, "status", "--json", s.servers.formatAddressFlag()) // a warning fails it
		if gjson.Get(text, "role.standby.cursor").Str < cursor {
			return fmt.Errorf("expected a standby with the cursor %s:\n%s", cursor, text)
		}
		return nil
	})
}

func (s releasedSite) upgradeServers(binary string) {
	for _, server := range s.servers {
		requireNoError(s.t, server.stop(syscall.SIGTERM))
		server.binary = binary
		server.start(s.t)
		s.servers.waitUntilReady(s.t)
	}
	waitForLatestVersion(s.t, s.servers.listAddresses()...)
}

func TestRollingUpgradeOfSwitchedClustersRaisesTheirCursors(t *testing.T) {
	if skipWithoutReleaseBinary(t); getReleaseVersion() != wire.Version3 {
		t.Skip("the release has no standby")
	}
	north, south := startReleasedSite(t), startReleasedSite(t)
	if getStatusReport(t, north.servers[0].address).ClusterID < getStatusReport(t, south.servers[0].address).ClusterID {
		north, south = south, north // so that the released switch lowers the cursors
	}
	south.runReleased("standby", "init", "--primary", strings.Join(north.servers.listAddresses(), ","))
	stopFollower := startBackground(t, exec.Command(*releaseBinary, "standby", "follow", south.servers.formatAddressFlag()))
	highestCursor, highestVersion := north.writeKey()
	south.waitForStandbyCursor(highestCursor)
	south.runReleased("cluster", "promote")
	south.runReleased("changes", "consumer", "create", "billing")
	storedCursor, _ := south.writeKey()
	south.writeKey()
	listChanges := func(arguments ...string) string {
		return expectSuccess(t, append([]string{"changes", "--json", south.servers.formatAddressFlag()}, arguments...)...)
	}
	allChanges, laterChanges := listChanges("--after=earliest"), listChanges("--after", storedCursor)
	checkWrite := func(s releasedSite) {
		t.Helper()
		cursor, version := s.writeKey()
		if cursor <= highestCursor || version <= highestVersion {
			t.Errorf("cursor %s and version %d follow cursor %s and version %d", cursor, version, highestCursor, highestVersion)
		}
		highestCursor, highestVersion = cursor, version
	}

	newBinary := clustertest.BuildBinary(t)
	_ = stopFollower(syscall.SIGKILL) // it cannot parse the new cursors
	startBackground(t, exec.Command(newBinary, "standby", "follow", north.servers.formatAddressFlag()))
	south.upgradeServers(newBinary)
	checkWrite(south)
	if actual := listChanges("--after", storedCursor); !strings.HasPrefix(actual, laterChanges) || !strings.Contains(actual, highestCursor) {
		t.Errorf("the stored cursor is followed by %q, expected %q and then cursor %s", actual, laterChanges, highestCursor)
	}
	if actual := listChanges("--consumer=billing", "--exec=cat"); !strings.HasPrefix(actual, allChanges) || !strings.Contains(actual, highestCursor) {
		t.Errorf("the consumer got %q, expected %q and then cursor %s", actual, allChanges, highestCursor)
	}
	expectSuccess(t, "changes", "consumer", "delete", "billing", south.servers.formatAddressFlag())
	north.waitForStandbyCursor(highestCursor)
	if _, stderr, err := runCommand(t, "cluster", "promote", north.servers.formatAddressFlag()); err == nil || !strings.Contains(stderr, "upgrade all its servers") {
		t.Fatalf("a switch to a cluster of version 3 returned %v, expected a refusal:\n%s", err, stderr)
	}

	north.upgradeServers(newBinary)
	expectReleaseFailure(t, "upgrade it to the servers' release", "backup", filepath.Join(t.TempDir(), "backup"), south.servers.formatAddressFlag())
	// It gets that refusal too if the standby is current. Otherwise it first fails to parse the standby's cursor.
	expectReleaseFailure(t, "cursor", "cluster", "promote", north.servers.formatAddressFlag())
	checkWrite(south)
	expectSuccess(t, "cluster", "promote", north.servers.formatAddressFlag())
	checkWrite(north)
}
