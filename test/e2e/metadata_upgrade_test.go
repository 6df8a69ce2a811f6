package e2e

import (
	"context"
	"errors"
	"fmt"
	"os"
	"strings"
	"sync/atomic"
	"syscall"
	"testing"
	"time"

	"github.com/dalmoor-freight/qgraph"
	"github.com/dalmoor-freight/qgraph/internal/base/wire"
	"github.com/dalmoor-freight/qgraph/internal/net/auth"
	"github.com/dalmoor-freight/qgraph/internal/testing/clustertest"
)

// metadataChange is a command that adds an entity with the given name, and the check of its effect.
type metadataChange struct {
	apply func(r commandRunner, name string) error
	check func(r commandRunner, name string) error
}

func discardOutput(_ string, err error) error { return err }

var metadataChanges = map[string]metadataChange{
	"role": {
		func(r commandRunner, name string) error {
			return discardOutput(r.run("role", "set", name, "--group", name, "--read=truck/"))
		},
		func(r commandRunner, name string) error {
			return discardOutput(r.withGroup(name).run("get", "truck/1"))
		},
	},
	"revocation": {
		func(r commandRunner, name string) error { return r.changeRevocation("revoke", name) },
		func(r commandRunner, name string) error {
			return r.withName(name).checkFailure("is revoked", "get", "truck/1")
		},
	},
	"index": {
		func(r commandRunner, name string) error {
			return discardOutput(r.run("index", "create", name, "--prefix=user/", "--field=email", "--partitions=2"))
		},
		func(r commandRunner, name string) error { return discardOutput(r.run("scan", "--index", name)) },
	},
	"consumer": {
		func(r commandRunner, name string) error {
			return discardOutput(r.run("changes", "consumer", "create", name, "--prefix=none/"))
		},
		func(r commandRunner, name string) error { return discardOutput(r.run("changes", "--consumer", name)) },
	},
}

// startCallLoad calls "increment" with the rights of a role, until finish. Every call must commit exactly once.
func startCallLoad(r commandRunner, addresses []string) (waitForProgress, finish func()) {
	t := r.t
	trustOnly, err := auth.LoadClientTLS(r.authority.GetTrustPath(), "")
	requireNoError(t, err)
	client := connect(t, qgraph.Config{Addresses: addresses, TLS: trustOnly, Token: r.withGroup("dispatch").token})
	var callCount atomic.Int64
	var isStopping atomic.Bool
	finished := make(chan error, 1)
	// A result has one byte for each call of its key, and servers limit the memory of recent results.
	const callsPerKey = 200
	increment := func(keyNumber, expectedLength int64) error {
		ctx, cancel := context.WithTimeout(t.Context(), stepTimeout)
		defer cancel()
		key := fmt.Sprint("{load}/", keyNumber)
		value, err := client.Call(ctx, "increment", key, []byte(key))
		if err == nil && int64(len(value)) != expectedLength {
			err = fmt.Errorf("call %d of %s found %d earlier ones", expectedLength, key, len(value)-1)
		}
		return err
	}
	go func() {
		var err error
		for ticker := time.NewTicker(5 * time.Millisecond); err == nil && !isStopping.Load(); <-ticker.C {
			if err = increment(callCount.Load()/callsPerKey, callCount.Load()%callsPerKey+1); err == nil {
				callCount.Add(1)
			}
		}
		finished <- err
	}()
	waitForProgress = func() {
		t.Helper()
		targetCount := callCount.Load() + 20
		waitUntil(t, func() error {
			if len(finished) > 0 {
				t.Fatalf("an error reached the application: %v", <-finished)
			}
			if callCount.Load() < targetCount {
				return errors.New("the calls make no progress")
			}
			return nil
		})
	}
	return waitForProgress, func() {
		isStopping.Store(true)
		requireNoError(t, <-finished)
		for keyNumber := range callCount.Load() / callsPerKey {
			requireNoError(t, increment(keyNumber, callsPerKey+1))
		}
	}
}

func TestRollingUpgradeKeepsMetadata(t *testing.T) {
	skipWithoutReleaseBinary(t)
	authority, servers, newBinary := newFleetAuthority(t), newServerProcesses(t, reserveAddresses(t, 3)), clustertest.BuildBinary(t)
	for _, server := range servers {
		server.binary = *releaseBinary
		authority.startServer(t, server)
	}
	released, current := authority.newRunner(t, *releaseBinary, servers[2]), authority.newRunner(t, newBinary, servers[0])
	everyAddress := released
	everyAddress.address = strings.Join(servers.listAddresses(), ",")
	everyAddress.mustRun("init", "--shards=8", "--fault-tolerance=1")
	released.writeFleetMetadata()
	archive := t.TempDir()
	stopBackup := everyAddress.startContinuousBackup(archive, "before the upgrade")
	waitForProgress, finishLoad := startCallLoad(current, servers.listAddresses())

	maxAge, confirmed := fleetMaxAge, map[string][]string{} // the names, by kind
	expectMetadata := func(r commandRunner) {
		t.Helper()
		r.expectFleetMetadata()
		for kind, names := range confirmed {
			for _, name := range names {
				waitUntil(t, func() error { return metadataChanges[kind].check(r, name) })
			}
		}
		waitForProgress()
	}
	restartWith := func(binary string, server *serverProcess) {
		t.Helper()
		requireNoError(t, server.stop(syscall.SIGTERM))
		server.binary = binary
		authority.startServer(t, server)
		// Like the runbook's wait for /healthz, this covers the compilation of the functions by another release.
		waitUntil(t, func() error {
			if report := authority.newRunner(t, binary, server).waitForStatus(wire.Version2); report.Get("servers.#(degraded==true)").Exists() {
				return fmt.Errorf("a server is degraded:\n%s", report)
			}
			return nil
		})
		expectMetadata(authority.newRunner(t, *releaseBinary, server))
	}

	// During the upgrade a change may be refused. A confirmed one must hold, also after a rollback.
	restartWith(newBinary, servers[0])
	restartWith(newBinary, servers[1])
	for name, r := range map[string]commandRunner{"by-released": released, "by-current": current} {
		for kind, change := range metadataChanges {
			if err := change.apply(r, name); err == nil {
				confirmed[kind] = append(confirmed[kind], name)
			} else {
				t.Logf("refused during the upgrade: %v", err)
			}
		}
	}
	if _, err := released.run("changes", "enable", fmt.Sprint("--max-age=", maxAge+time.Hour), "--max-size=3GiB"); err == nil {
		maxAge += time.Hour
	}
	expectMetadata(current)
	current.mustRun("verify") // the replicas of both releases must have equal digests
	released.mustRun("verify")
	current.expectConsumedInvoice(1)
	restartWith(*releaseBinary, servers[1])
	restartWith(newBinary, servers[1])
	restartWith(newBinary, servers[2])
	current.waitForStatus(wire.BinaryVersion)
	expectMetadata(current)
	requireNoError(t, errors.Join(current.checkRetention(maxAge), released.checkRetention(maxAge)))
	released.expectConsumedInvoice(2)

	// The new release continues the archive, and changes every kind of metadata.
	_ = stopBackup(os.Interrupt) // it may have ended, to ask for the new program
	stopBackup = current.startContinuousBackup(archive, "after the upgrade")
	for kind, change := range metadataChanges {
		requireNoError(t, change.apply(current, "upgraded"))
		confirmed[kind] = append(confirmed[kind], "upgraded")
	}
	current.mustRun("changes", "enable", fmt.Sprint("--max-age=", 2*maxAge), "--max-size=3GiB")
	current.waitUntilArchived(archive, "last")
	requireNoError(t, stopBackup(os.Interrupt))

	// A server without any file of the previous release has it all too.
	servers[1:2].kill()
	servers[1].dataDirectory = t.TempDir()
	authority.startServer(t, servers[1])
	emptied := authority.newRunner(t, newBinary, servers[1])
	emptied.waitForStatus(wire.BinaryVersion)
	expectMetadata(emptied)
	requireNoError(t, emptied.checkRetention(2*maxAge))
	finishLoad()
	current.mustRun("verify")
	servers.kill()

	restored := authority.startCluster(t)
	restored.mustRun("restore", archive, "--as-of=latest")
	restored.expectBackedUpMetadata()
	restored.expectOutput(`^last\n$`, "get", "archived")
}
