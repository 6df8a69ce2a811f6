package e2e

import (
	"errors"
	"fmt"
	"math/rand/v2"
	"os/exec"
	"path/filepath"
	"strings"
	"sync"
	"sync/atomic"
	"syscall"
	"testing"
	"time"

	"github.com/tidwall/gjson"

	"github.com/dalmoor-freight/qgraph"
	"github.com/dalmoor-freight/qgraph/internal/admin/devcluster"
	"github.com/dalmoor-freight/qgraph/internal/base/keyspace"
	"github.com/dalmoor-freight/qgraph/internal/base/placement"
	"github.com/dalmoor-freight/qgraph/internal/base/wire"
	"github.com/dalmoor-freight/qgraph/internal/client/session"
	"github.com/dalmoor-freight/qgraph/internal/client/status"
	"github.com/dalmoor-freight/qgraph/internal/testing/clustertest"
)

// raiseDelay is several times the interval at which the controller tries to raise the cluster version.
const raiseDelay = 3 * time.Second

func waitForLatestVersion(t *testing.T, addresses ...string) {
	t.Helper()
	for _, address := range addresses {
		waitUntil(t, func() error {
			layout, err := status.Caller{}.FetchLayout(t.Context(), address)
			if err == nil && !layout.HasVersion(wire.BinaryVersion) {
				return fmt.Errorf("%s has cluster version %d", address, layout.ClusterVersion)
			}
			return err
		})
	}
}

func TestClusterVersionWaitsForAServerThatIsDown(t *testing.T) {
	servers := newServerProcesses(t, reserveAddresses(t, 4))
	servers.start(t)
	var infos []*wire.ServerInfo
	for index, server := range servers {
		infos = append(infos, &wire.ServerInfo{Id: uint32(index + 1), Name: server.name, Address: server.address})
	}
	layout, err := placement.NewLayout(7, infos[:3], 8, 1)
	requireNoError(t, err)
	layout.ClusterVersion, layout.Servers = wire.Version2, infos // s4 is a member without replicas
	servers[3:].kill()
	for _, request := range []*wire.AdminRequest{{Init: layout}, {MergeLayout: layout}} {
		for _, server := range servers[:3] {
			waitUntil(t, func() error {
				_, err := status.Caller{}.Call(t.Context(), server.address, request)
				return err
			})
		}
	}
	time.Sleep(raiseDelay)
	expected := fmt.Sprintf("cluster version: 2; it rises to %d once these servers are ready with that version, or forgotten: s4\n", wire.BinaryVersion)
	waitUntil(t, func() error {
		if text, _, _ := runCommand(t, "status", servers.formatAddressFlag()); !strings.Contains(text, expected) {
			return fmt.Errorf("status lacks %q:\n%s", expected, text)
		}
		return nil
	})
	if isImportPlaced(t, servers[:3], "before/") {
		t.Error("an import has set groups at cluster version 2, where a server may ignore GroupChange.IsInitial")
	}
	expectSuccess(t, "cluster", "forget", "s4", servers.formatAddressFlag())
	waitForLatestVersion(t, servers[:3].listAddresses()...)
	if !isImportPlaced(t, servers[:3], "after/") {
		t.Error("an import has set no group at the latest cluster version")
	}
}

// isImportPlaced imports trucks with references to absent depots, and reports whether the first truck has a group.
func isImportPlaced(t *testing.T, servers serverProcesses, prefix string) bool {
	var rows []string
	for index := range 100 {
		rows = append(rows, fmt.Sprintf(`{"key":"%struck/%d","refs":{"depot":"%[1]sdepot/%[2]d"}}`+"\n", prefix, index))
	}
	importLines(t, servers.formatAddressFlag(), rows)
	connected, err := session.Connect(newStepContext(t), session.Config{Addresses: servers.listAddresses()})
	requireNoError(t, err)
	defer connected.Close()
	groups, err := connected.Engine.ReadGroups(newStepContext(t), []string{prefix + "truck/0"})
	requireNoError(t, err)
	return groups[0] != 0
}

func expectReleaseFailure(t *testing.T, expectedMessage string, arguments ...string) {
	t.Helper()
	output, err := exec.CommandContext(newStepContext(t), *releaseBinary, arguments...).CombinedOutput()
	if err == nil || !strings.Contains(string(output), expectedMessage) {
		t.Errorf("the released binary returned %v, expected a failure with %q:\n%s", err, expectedMessage, output)
	}
}

// To run these: go test ./test/e2e -run TestRollingUpgrade -release-binary PATH -release-source DIRECTORY -release-version NUMBER
func skipWithoutReleaseBinary(t *testing.T) {
	if *releaseBinary == "" {
		t.Skip("needs -release-binary, the path of the previous release")
	}
}

func getReleaseVersion() wire.ClusterVersion { return wire.ClusterVersion(*releaseVersion) }

func TestRollingUpgradeAndRollbackUnderLoad(t *testing.T) {
	skipWithoutReleaseBinary(t)
	local, err := devcluster.Start(newStepContext(t), devcluster.Config{
		Binary: *releaseBinary, Directory: t.TempDir(), ServerCount: 5, ShardCount: 32, MemoryBytes: 256 << 20,
	})
	requireNoError(t, err)
	t.Cleanup(func() { _ = local.Stop() })
	servers, load := newServerProcesses(t, local.GetAddresses()), startTransferLoad(t, local)
	restartWith := func(binary string, index int) *status.Report {
		server := servers[index]
		requireNoError(t, local.Terminate(index))
		if server.stop != nil {
			requireNoError(t, server.stop(syscall.SIGTERM))
		}
		server.binary, server.dataDirectory = binary, local.GetServers()[index].DataDirectory
		server.start(t, "--checkpoint-interval=1s")
		report := servers.waitUntilReady(t)
		t.Logf("longest transaction during the restart of %s: %v", server.name, load.awaitProgress(t))
		return report
	}
	newBinary, finishReleasedClients := clustertest.BuildBinary(t), startReleasedClients(t, servers)
	for index := range 4 {
		restartWith(newBinary, index)
	}
	time.Sleep(raiseDelay)
	report := restartWith(*releaseBinary, 0)
	if report.ClusterVersion != getReleaseVersion() || report.Servers[0].Version != getReleaseVersion() || report.Servers[1].Version != wire.BinaryVersion {
		t.Fatalf("after the rollback of s1:\n%s", report.FormatText())
	}
	for _, binary := range []string{*releaseBinary, newBinary} {
		backup := exec.CommandContext(newStepContext(t), binary, "backup", filepath.Join(t.TempDir(), "backup"), "--address", servers[0].address)
		if output, err := backup.CombinedOutput(); err != nil {
			t.Errorf("a backup with %s during the upgrade: %v\n%s", binary, err, output)
		}
	}
	restartWith(newBinary, 0)
	restartWith(newBinary, 4)
	waitForLatestVersion(t, servers.listAddresses()...)
	t.Logf("longest transaction while the cluster version rose: %v", load.awaitProgress(t))
	finishReleasedClients()

	moveObjectsUnderReleasedClients(t, servers, load)

	requireNoError(t, servers[4].stop(syscall.SIGTERM))
	expectReleaseFailure(t, fmt.Sprint("it has format version ", wire.BinaryVersion), servers[4].listArguments()...)
	wiped := *servers[4]
	wiped.binary, wiped.dataDirectory = *releaseBinary, t.TempDir()
	expectReleaseFailure(t, "upgrade that server", wiped.listArguments("--join", servers[0].address)...)
	wiped.start(t)
	time.Sleep(raiseDelay)
	if row := getStatusReport(t, servers[0].address).Servers[4]; row.ReplicaCount > 0 {
		t.Errorf("the released binary has received %d replicas", row.ReplicaCount)
	}
	serverProcesses{&wiped}.kill()
	servers[4].start(t)
	servers.waitUntilReady(t)

	load.awaitProgress(t)
	load.stopping.Store(true)
	load.waitGroup.Wait()
	load.verify(t, connect(t, qgraph.Config{Addresses: servers.listAddresses()}))
	expectSuccess(t, "verify", servers.formatAddressFlag())
}

// runReleasedClients runs the released binary's `qgraph chaos`, which checks all that its transactions and watches see.
func runReleasedClients(t *testing.T, servers serverProcesses) (report []byte, err error) {
	return exec.CommandContext(newStepContext(t), *releaseBinary, "chaos", servers.formatAddressFlag(),
		"--duration=10s", "--rate=300", "--groups=2", "--output", t.TempDir()).CombinedOutput()
}

// startReleasedClients repeats runReleasedClients until finish is called.
func startReleasedClients(t *testing.T, servers serverProcesses) (finish func()) {
	var isStopping atomic.Bool
	var runs sync.WaitGroup
	runs.Go(func() {
		for !isStopping.Load() {
			if report, err := runReleasedClients(t, servers); err != nil {
				t.Errorf("the released clients ended with %v:\n%s", err, report)
				return
			}
		}
	})
	finish = func() {
		isStopping.Store(true)
		runs.Wait()
	}
	t.Cleanup(finish)
	return finish
}

// moveObjectsUnderReleasedClients moves the objects of load, and those of runReleasedClients.
func moveObjectsUnderReleasedClients(t *testing.T, servers serverProcesses, load *transferLoad) {
	const moverCount, movesPerExport, minMoveCount = 4, 50, 200
	var report []byte
	finished := make(chan error, 1)
	go func() {
		var err error
		report, err = runReleasedClients(t, servers)
		finished <- err
	}()
	client := connect(t, qgraph.Config{Addresses: servers.listAddresses()})
	var moveCount atomic.Int64
	for round := uint64(0); len(finished) == 0; round++ {
		keys := []string{formatAccount(0), formatAccount(1), formatAccount(2), load.workers[0].name}
		for line := range strings.Lines(expectSuccess(t, "export", "--prefix=chaos/", servers.formatAddressFlag())) {
			if key := gjson.Get(line, "key").Str; keyspace.IsMovable(key) {
				keys = append(keys, key)
			}
		}
		var movers sync.WaitGroup
		for mover := range uint64(moverCount) {
			movers.Go(func() {
				random := rand.New(rand.NewPCG(round, mover))
				for range movesPerExport {
					key, group := keys[random.IntN(len(keys))], fmt.Sprint(random.Uint32())
					if err := client.Update(t.Context(), func(tx *qgraph.Tx) error { return tx.SetGroup(key, group) }); err == nil {
						moveCount.Add(1)
					} else if !errors.Is(err, qgraph.ErrNotFound) {
						t.Errorf("move %s: %v", key, err)
					}
				}
			})
		}
		movers.Wait()
	}
	err := <-finished
	t.Logf("%d moves; longest transaction: %v\n%s", moveCount.Load(), load.awaitProgress(t), report)
	if err != nil || moveCount.Load() < minMoveCount {
		t.Fatalf("the released clients ended with %v, expected success and at least %d moves", err, minMoveCount)
	}
}
