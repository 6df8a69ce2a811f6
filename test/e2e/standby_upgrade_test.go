package e2e

import (
	"context"
	"fmt"
	"os/exec"
	"strings"
	"syscall"
	"testing"

	"github.com/tidwall/gjson"

	"github.com/dalmoor-freight/qgraph"
	"github.com/dalmoor-freight/qgraph/internal/admin/changeset"
	"github.com/dalmoor-freight/qgraph/internal/admin/devcluster"
	"github.com/dalmoor-freight/qgraph/internal/base/keyspace"
	"github.com/dalmoor-freight/qgraph/internal/base/wire"
	"github.com/dalmoor-freight/qgraph/internal/client/session"
	"github.com/dalmoor-freight/qgraph/internal/client/txn"
	"github.com/dalmoor-freight/qgraph/internal/testing/clustertest"
)

// releasedSite is a cluster that the released binary has created. servers replace the processes of Cluster in an upgrade.
type releasedSite struct {
	*devcluster.Cluster
	t       *testing.T
	servers serverProcesses
}

// startReleasedPair returns a primary and its standby, which no follower has seeded yet.
func startReleasedPair(t *testing.T) (primary, standby releasedSite) {
	if skipWithoutReleaseBinary(t); getReleaseVersion() < wire.Version3 {
		t.Skip("the release has no standby")
	}
	startSite := func(shardCount int) releasedSite {
		local, err := devcluster.Start(newStepContext(t), devcluster.Config{
			Binary: *releaseBinary, Directory: t.TempDir(), ServerCount: 3, FaultTolerance: 1, ShardCount: shardCount, MemoryBytes: 128 << 20,
		})
		requireNoError(t, err)
		t.Cleanup(func() { _ = local.Stop() })
		return releasedSite{local, t, newServerProcesses(t, local.GetAddresses())}
	}
	primary, standby = startSite(8), startSite(5)
	standby.runReleased("standby", "init", "--primary", strings.Join(primary.GetAddresses(), ","))
	return primary, standby
}

func (s releasedSite) newCommand(ctx context.Context, binary string, arguments ...string) *exec.Cmd {
	return exec.CommandContext(ctx, binary, append(arguments, s.servers.formatAddressFlag())...)
}

func (s releasedSite) runReleased(arguments ...string) {
	s.t.Helper()
	if output, err := s.newCommand(newStepContext(s.t), *releaseBinary, arguments...).CombinedOutput(); err != nil {
		s.t.Fatalf("the released qgraph %q: %v\n%s", arguments, err, output)
	}
}

// startCommand returns a function that kills the command.
func (s releasedSite) startCommand(binary string, arguments ...string) (command *exec.Cmd, kill func()) {
	command = s.newCommand(s.t.Context(), binary, arguments...)
	stop := startBackground(s.t, command)
	return command, func() { _ = stop(syscall.SIGKILL) } // the error is the signal
}

// upgradeServers calls afterRestart whenever the cluster is ready again.
func (s releasedSite) upgradeServers(afterRestart func()) {
	for index, server := range s.servers {
		requireNoError(s.t, s.Terminate(index))
		server.dataDirectory = s.GetServers()[index].DataDirectory
		server.start(s.t)
		s.servers.waitUntilReady(s.t)
		afterRestart()
	}
	waitForLatestVersion(s.t, s.GetAddresses()...)
}

// connectToState returns a function that reads a member of a system object of the standby.
func (s releasedSite) connectToState() (readMember func(key, path string) gjson.Result) {
	connected, err := session.Connect(newStepContext(s.t), session.Config{Addresses: s.GetAddresses(), IsMaintenance: true})
	requireNoError(s.t, err)
	s.t.Cleanup(connected.Close)
	return func(key, path string) (member gjson.Result) {
		waitUntil(s.t, func() error {
			return connected.Engine.Run(newStepContext(s.t), txn.Options{AllowSystemKeys: true}, func(tx *txn.Tx) error {
				objects, err := tx.GetMany(key)
				if err == nil {
					member = gjson.Get(string(objects[0].Value), path)
				}
				return err
			})
		})
		return member
	}
}

func (s releasedSite) waitForPhase(expected string) {
	readMember := s.connectToState()
	waitUntil(s.t, func() error {
		if phase := readMember(keyspace.StandbyPrefix+"control", "phase").Str; phase != expected {
			return fmt.Errorf("the standby's phase is %q, expected %q", phase, expected)
		}
		return nil
	})
}

// promoteWithoutLoss repeats the command while a server that has just started keeps the switch from beginning.
func (s releasedSite) promoteWithoutLoss() {
	waitUntil(s.t, func() error {
		output, stderr, err := runCommand(s.t, "cluster", "promote", s.servers.formatAddressFlag())
		if err != nil {
			return fmt.Errorf("%w: %s", err, stderr)
		} else if !strings.Contains(output, "it has every transaction") {
			s.t.Fatalf("the promotion has printed %q, expected no loss", output)
		}
		return nil
	})
}

func TestRollingUpgradeOfStandby(t *testing.T) {
	north, south := startReleasedPair(t)
	load := startTransferLoad(t, north.Cluster)
	follower, killFollower := south.startCommand(*releaseBinary, "standby", "follow")
	south.waitForPhase("following")
	for _, site := range []releasedSite{south, north} {
		site.upgradeServers(func() { load.awaitProgress(t) })
	}

	readMember := south.connectToState()
	waitUntil(t, func() error {
		hasWindow := func() bool { return readMember(changeset.StateKey, "part_count").Int() > 0 }
		for ctx := newStepContext(t); !hasWindow(); {
			requireNoError(t, ctx.Err())
		}
		if requireNoError(t, follower.Process.Signal(syscall.SIGSTOP)); hasWindow() {
			return nil
		}
		requireNoError(t, follower.Process.Signal(syscall.SIGCONT))
		return fmt.Errorf("process %d has finished its window", follower.Process.Pid)
	})
	killFollower()
	south.startCommand(clustertest.BuildBinary(t), "standby", "follow")
	waitUntil(t, func() error {
		if !readMember(changeset.StateKey, "fence").Exists() {
			return fmt.Errorf("the new follower has not taken over %q", changeset.StateKey)
		}
		return nil
	})
	load.awaitProgress(t)
	load.stopping.Store(true)
	load.waitGroup.Wait()
	if err := load.failed.Load(); err != nil {
		t.Fatalf("an error reached the application: %v", *err)
	}

	south.promoteWithoutLoss()
	load.verify(t, connect(t, qgraph.Config{Addresses: south.GetAddresses()}))
	north.waitForPhase("following")
	north.promoteWithoutLoss()
	load.verify(t, connect(t, qgraph.Config{Addresses: north.GetAddresses()}))
}

func TestRollingUpgradeOfStandbyThatIsSealed(t *testing.T) {
	north, south := startReleasedPair(t)
	north.runReleased("put", "key", "first")
	_, killFollower := south.startCommand(*releaseBinary, "standby", "follow")
	south.waitForPhase("following")
	killFollower()
	// The command then waits for this server's timeout when it publishes the metadata, which follows the seal.
	requireNoError(t, south.Pause(2))
	_, killPromotion := south.startCommand(*releaseBinary, "cluster", "promote")
	south.waitForPhase("sealed")
	killPromotion()
	requireNoError(t, south.Resume(2))

	south.upgradeServers(func() {})
	south.promoteWithoutLoss()
	expectOutput(t, "first\n", "get", "key", south.servers.formatAddressFlag())
}

func TestRollingUpgradeOfStandbyWithAPendingFence(t *testing.T) {
	north, south := startReleasedPair(t)
	south.startCommand(*releaseBinary, "standby", "follow")
	south.waitForPhase("following")
	for index := range north.servers {
		requireNoError(t, north.Kill(index))
	}
	south.runReleased("cluster", "promote", "--accept-loss")
	south.upgradeServers(func() {})
	for index := range north.servers {
		requireNoError(t, north.Restart(index))
	}
	waitUntil(t, func() error {
		if role := getStatusReport(t, south.GetAddresses()[0]).Role; !role.Former.IsFenced {
			return fmt.Errorf("the former primary is %+v, expected a fenced one", role.Former)
		}
		return nil
	})
	waitUntil(t, func() error {
		if _, stderr, _ := runCommand(t, "get", "key", north.servers.formatAddressFlag()); !strings.Contains(stderr, "is fenced") {
			return fmt.Errorf("a read has printed %q, expected the fence's refusal", stderr)
		}
		return nil
	})
}
