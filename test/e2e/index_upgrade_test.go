package e2e

import (
	"fmt"
	"os/exec"
	"syscall"
	"testing"

	"github.com/dalmoor-freight/qgraph"
	"github.com/dalmoor-freight/qgraph/internal/base/wire"
	"github.com/dalmoor-freight/qgraph/internal/testing/clustertest"
)

func TestRollingUpgradeMigratesIndexes(t *testing.T) {
	skipWithoutReleaseBinary(t)
	servers := newServerProcesses(t, reserveAddresses(t, 3))
	for _, server := range servers {
		server.binary = *releaseBinary
	}
	servers.start(t)
	expectSuccess(t, servers.listInitArguments()...)
	address, client := servers.formatAddressFlag(), connect(t, qgraph.Config{Addresses: servers.listAddresses()})
	createReleasedIndex := func(arguments ...string) {
		command := exec.CommandContext(newStepContext(t), *releaseBinary, append([]string{"index", "create", address}, arguments...)...)
		if output, err := command.CombinedOutput(); err != nil {
			t.Fatalf("the released binary returned %v for %q:\n%s", err, arguments, output)
		}
	}
	upgrade := func(upgraded serverProcesses) {
		for _, server := range upgraded {
			requireNoError(t, server.stop(syscall.SIGTERM))
			server.binary = clustertest.BuildBinary(t)
			server.start(t)
			servers.waitUntilReady(t)
		}
	}

	if getReleaseVersion() == wire.Version2 {
		createReleasedIndex("old", "--prefix=event/", "--field=at:time", "--where=hold = null", "--expire-after=0s")
		upgrade(servers[:1])
		for _, server := range servers {
			expectFailure(t, "finish the upgrade", "index", "create", "tags", "--field=tags[]", "--unique", "--address", server.address)
			expectSuccess(t, "index", "create", "old", "--prefix=event/", "--field=at:time", "--where=hold = null", "--expire-after=0s", "--address", server.address)
		}
		upgrade(servers[1:])
		putObject(t, client, "event/held", `{"at":"2020-01-01","hold":["court"]}`)
		waitForLatestVersion(t, servers.listAddresses()...)
		waitForOutput(t, "its expiry is paused", "status", address)
		putObject(t, client, "event/free", `{"at":"2020-01-01"}`)
		waitForOutput(t, "event/free", "scan", "--index=old", "--keys-only", address)
		expectOutput(t, "event/free\n", "scan", "--index=old", "--keys-only", address)
		expectSuccess(t, "index", "resume-expiry", "old", address)
		waitForDeletion(t, client, "event/free")
		expectToOutlastSweeps(t, client, "event/held")
	} else {
		putObject(t, client, "user/upper", `{"name":"ᎠᎡ"}`)
		putObject(t, client, "user/lower", `{"name":"\uab70\uab71"}`)
		createReleasedIndex("name", "--prefix=user/", "--field=name:nocase")
		upgrade(servers[:2])
		// The last restart may reopen the live query of client, but not that of pinnedClient.
		pinnedClient := connect(t, qgraph.Config{Addresses: servers.listAddresses()[:1], DisableDiscovery: true})
		var watchers []*qgraph.Watcher
		for _, watchingClient := range []*qgraph.Client{client, pinnedClient} {
			watcher, err := watchingClient.Watch(newStepContext(t), qgraph.WatchOptions{Query: &qgraph.Query{Index: "name", Equal: []any{"ANN"}}})
			requireNoError(t, err)
			defer watcher.Close()
			_, err = watcher.Next(newStepContext(t))
			requireNoError(t, err)
			watchers = append(watchers, watcher)
		}
		upgrade(servers[2:])
		waitForOutput(t, "user/lower\nuser/upper\n", "scan", "--index=name", "--equal=ᎠᎡ", "--keys-only", address)
		waitUntil(t, func() error {
			if warnings := getStatusReport(t, servers[0].address).IndexWarnings; len(warnings) > 0 {
				return fmt.Errorf("the warnings are %v, expected none", warnings)
			}
			return nil
		})
		putObject(t, client, "user/ann", `{"name":"Ann"}`)
		for _, watcher := range watchers {
			for hasObjects := false; !hasObjects; {
				frame, err := watcher.Next(newStepContext(t))
				requireNoError(t, err)
				hasObjects = len(frame.Objects) > 0
			}
		}
	}
	expectSuccess(t, "verify", address)
}
