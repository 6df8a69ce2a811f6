package e2e

import (
	"errors"
	"fmt"
	"os"
	"os/exec"
	"strings"
	"syscall"
	"testing"

	"github.com/tidwall/gjson"

	"github.com/dalmoor-freight/qgraph"
	"github.com/dalmoor-freight/qgraph/internal/admin/changeset"
	"github.com/dalmoor-freight/qgraph/internal/base/keyspace"
	"github.com/dalmoor-freight/qgraph/internal/base/wire"
	"github.com/dalmoor-freight/qgraph/internal/client/session"
	"github.com/dalmoor-freight/qgraph/internal/client/txn"
	"github.com/dalmoor-freight/qgraph/internal/testing/clustertest"
	"github.com/dalmoor-freight/qgraph/internal/testing/knownbug"
)

// startReleasedPair returns a primary, its seeded standby, and their follower.
func startReleasedPair(t *testing.T) (primary, standby releasedSite, follower *os.Process) {
	if skipWithoutReleaseBinary(t); getReleaseVersion() < wire.Version3 {
		t.Skip("the release has no standby")
	}
	primary, standby = startReleasedSite(t), startReleasedSite(t)
	primary.runReleased("put", "key", "first")
	standby.runReleased("standby", "init", "--primary", strings.Join(primary.servers.listAddresses(), ","))
	follower = standby.startCommand(*releaseBinary, "standby", "follow")
	standby.waitForPhase("following")
	return primary, standby, follower
}

func (s releasedSite) startCommand(binary string, arguments ...string) *os.Process {
	command := exec.Command(binary, append(arguments, s.servers.formatAddressFlag())...)
	startBackground(s.t, command)
	return command.Process
}

// connectToState returns a function that reads a member of a system object of the standby.
func (s releasedSite) connectToState() (readMember func(key, path string) gjson.Result) {
	connected, err := session.Connect(newStepContext(s.t), session.Config{Addresses: s.servers.listAddresses(), IsMaintenance: true})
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

// killDuringWindow kills follower after it has stored a window, and before it has written all its objects.
func (s releasedSite) killDuringWindow(follower *os.Process) {
	readMember := s.connectToState()
	hasWindow := func() bool { return readMember(changeset.StateKey, "part_count").Int() > 0 }
	for ctx := newStepContext(s.t); ; requireNoError(s.t, ctx.Err()) {
		if !hasWindow() {
			continue
		}
		if requireNoError(s.t, follower.Signal(syscall.SIGSTOP)); hasWindow() {
			requireNoError(s.t, follower.Kill())
			return
		}
		requireNoError(s.t, follower.Signal(syscall.SIGCONT))
	}
}

func TestRollingUpgradeOfStandby(t *testing.T) {
	north, south, follower := startReleasedPair(t)
	load, newBinary := startTransferLoadAt(t, north.servers.listAddresses()), clustertest.BuildBinary(t)
	for index := range north.servers {
		if index == len(north.servers)-1 { // the released follower needs cluster version 3
			south.killDuringWindow(follower)
			south.startCommand(newBinary, "standby", "follow")
		}
		for _, site := range []releasedSite{south, north} {
			server := site.servers[index]
			requireNoError(t, server.stop(syscall.SIGTERM))
			server.binary = newBinary
			server.start(t)
			site.servers.waitUntilReady(t)
			load.awaitProgress(t)
		}
	}
	waitForLatestVersion(t, append(north.servers.listAddresses(), south.servers.listAddresses()...)...)
	load.awaitProgress(t)
	load.stopping.Store(true)
	load.waitGroup.Wait()
	if err := load.failed.Load(); err != nil {
		t.Fatalf("an error reached the application: %v", *err)
	}

	south.promoteWithoutLoss()
	load.verify(t, connect(t, qgraph.Config{Addresses: south.servers.listAddresses()}))
	north.waitForPhase("following")
	north.promoteWithoutLoss()
	load.verify(t, connect(t, qgraph.Config{Addresses: north.servers.listAddresses()}))
}

func TestRollingUpgradeOfStandbyThatIsSealed(t *testing.T) {
	_, south, follower := startReleasedPair(t)
	requireNoError(t, follower.Kill())
	// The command then waits for this server's timeout when it publishes the metadata, which follows the seal.
	paused := south.servers[2].command.Process
	requireNoError(t, paused.Signal(syscall.SIGSTOP))
	promotion := south.startCommand(*releaseBinary, "cluster", "promote")
	south.waitForPhase("sealed")
	requireNoError(t, promotion.Kill())
	requireNoError(t, paused.Signal(syscall.SIGCONT))

	south.upgradeServers(clustertest.BuildBinary(t))
	south.promoteWithoutLoss()
	expectOutput(t, "first\n", "get", "key", south.servers.formatAddressFlag())
}

func TestRollingUpgradeOfStandbyWithAPendingFence(t *testing.T) {
	north, south, _ := startReleasedPair(t)
	north.servers.kill()
	south.runReleased("cluster", "promote", "--accept-loss")
	south.upgradeServers(clustertest.BuildBinary(t))
	north.servers.start(t)
	waitUntil(t, func() error {
		if role := getStatusReport(t, south.servers.listAddresses()[0]).Role; !role.Former.IsFenced {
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

func TestRollingUpgradeOfAPrimaryBeforeItsStandbyAllowsAPromotion(t *testing.T) {
	north, south, follower := startReleasedPair(t)
	newBinary, northFlag, southFlag := clustertest.BuildBinary(t), north.servers.formatAddressFlag(), south.servers.formatAddressFlag()
	north.runReleased("index", "create", "plate", "--prefix=truck/", "--field=plate", "--unique", `--where=owner:nocase != "Ꭰ"`)
	requireNoError(t, follower.Kill()) // the released follower needs cluster version 3
	south.startCommand(newBinary, "standby", "follow")
	north.upgradeServers(newBinary)
	waitUntil(t, func() error {
		if warnings := getStatusReport(t, north.servers[0].address).IndexWarnings; len(warnings) > 0 {
			return fmt.Errorf("the warnings are %v, expected none", warnings)
		}
		return nil
	})
	expectSuccess(t, "put", "truck/1", `{"plate":"A"}`, northFlag)
	cursor, _ := north.writeKey()

	const refusal = `a copy of index "plate" needs cluster version 4`
	var followerErr error
	waitUntil(t, func() error {
		text, _, _ := runCommand(t, "status", "--json", southFlag) // a warning fails it
		if message := gjson.Get(text, "role.standby.error").Str; strings.Contains(message, refusal) {
			followerErr = fmt.Errorf("the follower has stopped: %s", message)
		} else if gjson.Get(text, "role.standby.cursor").Str < cursor {
			return fmt.Errorf("expected a standby with the cursor %s, or its refusal of the index:\n%s", cursor, text)
		}
		return nil
	})
	north.servers.kill()
	_, stderr, promotionErr := runCommand(t, "cluster", "promote", "--accept-loss", southFlag)
	if promotionErr != nil {
		if !strings.Contains(stderr, refusal) {
			t.Fatalf("the promotion has failed for another cause: %s", stderr)
		}
		promotionErr = fmt.Errorf("the promotion is refused: %s", stderr)
		south.upgradeServers(newBinary)
		expectSuccess(t, "cluster", "promote", "--accept-loss", southFlag)
	}
	knownbug.ExpectFailure(t, errors.Join(followerErr, promotionErr))

	expectSuccess(t, "put", "truck/2", `{"plate":"B"}`, southFlag)
	expectFailure(t, "unique index violated", "put", "truck/3", `{"plate":"B"}`, southFlag)
}
