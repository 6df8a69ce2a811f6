package backup

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"io"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"testing/iotest"
	"time"

	"github.com/dalmoor-freight/qgraph/internal/admin/devcluster"
	"github.com/dalmoor-freight/qgraph/internal/base/keyspace"
	"github.com/dalmoor-freight/qgraph/internal/base/wire"
	"github.com/dalmoor-freight/qgraph/internal/client/session"
	"github.com/dalmoor-freight/qgraph/internal/client/status"
	"github.com/dalmoor-freight/qgraph/internal/client/txn"
	"github.com/dalmoor-freight/qgraph/internal/net/auth"
	"github.com/dalmoor-freight/qgraph/internal/net/transport"
	"github.com/dalmoor-freight/qgraph/internal/testing/clustertest"
	"github.com/dalmoor-freight/qgraph/internal/testing/history"
	"github.com/dalmoor-freight/qgraph/internal/testing/invariants"
)

func TestMain(m *testing.M) { clustertest.Main(m) }

func requireNoError(t testing.TB, err error) {
	t.Helper()
	if err != nil {
		t.Fatal(err)
	}
}

func expectError(t *testing.T, err error, message string) {
	t.Helper()
	if err == nil || !strings.Contains(err.Error(), message) {
		t.Errorf("got %v, expected an error with %q", err, message)
	}
}

func connect(t *testing.T, config session.Config) *session.Session {
	t.Helper()
	connected, err := session.Connect(t.Context(), config)
	requireNoError(t, err)
	t.Cleanup(connected.Close)
	return connected
}

func startSmallCluster(t *testing.T) *session.Session {
	local := clustertest.Start(t, devcluster.Config{ServerCount: 3, FaultTolerance: 1, ShardCount: 7})
	return connect(t, session.Config{Addresses: local.GetAddresses(), IsMaintenance: true})
}

// loadClient implements checkload.Client.
type loadClient struct {
	ctx    context.Context
	engine *txn.Engine
}

func (c loadClient) Run(options txn.Options, function func(*txn.Tx) error) error {
	return c.engine.Run(c.ctx, options, function)
}

func (c loadClient) Resolve(attempt txn.Attempt) (bool, error) {
	return c.engine.Resolve(c.ctx, attempt)
}

// faultProgress calls injectFault after the first snapshot is captured, and counts the restarts.
type faultProgress struct {
	SilentProgress
	injectFault  func()
	restartCount int
}

func (p *faultProgress) Start(string, int64) {
	if p.restartCount == 0 {
		p.injectFault()
	}
}

func (p *faultProgress) Report(string) { p.restartCount++ }

// killServerWithPins does not assume that a given server leads a shard: a brief stall moves its leadership.
func killServerWithPins(t *testing.T, local *devcluster.Cluster) {
	report, err := local.GetStatus(t.Context())
	requireNoError(t, err)
	for index, address := range local.GetAddresses() {
		hasPins := func(server status.Server) bool { return server.Address == address && server.Gauges["snapshots"] > 0 }
		if index > 0 && slices.ContainsFunc(report.Servers, hasPins) {
			requireNoError(t, local.Kill(index))
			return
		}
	}
	t.Fatalf("no server after the first has a pin:\n%s", report.FormatText())
}

func TestBackupUnderLoadRestoresIntoAnotherCluster(t *testing.T) {
	ctx, cancel := context.WithTimeout(t.Context(), 3*time.Minute)
	defer cancel()
	source := clustertest.Start(t, devcluster.Config{ServerCount: 5, ShardCount: 32})
	client := loadClient{ctx, connect(t, session.Config{Addresses: source.GetAddresses(), CacheBytes: 1 << 20}).Engine}
	var recorded history.History
	startedAt := time.Now()
	recorder := history.NewRecorder(1, func() time.Duration { return time.Since(startedAt) }, &recorded)
	suite, err := invariants.NewSuite(invariants.Config{Workloads: []string{"reassign", "bank", "counters", "list-append", "create-delete"}, GroupCount: 16}, recorder)
	requireNoError(t, err)
	requireNoError(t, suite.NewWorker(client, 0).SetUp())
	var workers sync.WaitGroup
	var isEnding atomic.Bool
	var stepCount atomic.Int64
	for seed := range uint64(32) {
		workers.Go(func() {
			for worker := suite.NewWorker(client, seed); !isEnding.Load() && ctx.Err() == nil; stepCount.Add(1) {
				_ = worker.Step() // the history has the outcome
			}
		})
	}

	startTimes, directory := map[string]time.Duration{}, t.TempDir()
	for restartCount, injectFault := range []func(){func() {}, func() { killServerWithPins(t, source) }} {
		for goal := stepCount.Load() + 500; stepCount.Load() < goal && ctx.Err() == nil; {
			time.Sleep(10 * time.Millisecond)
		}
		path, progress := filepath.Join(directory, fmt.Sprint(restartCount)), &faultProgress{injectFault: injectFault}
		startTimes[path] = recorder.GetTime()
		_, err := Backup(ctx, connect(t, session.Config{Addresses: source.GetAddresses()}), Destination{Path: path}, progress)
		if requireNoError(t, err); progress.restartCount < restartCount {
			t.Error("the backup did not restart after it had lost a server's pins")
		}
	}
	isEnding.Store(true)
	workers.Wait()
	requireNoError(t, suite.NewWorker(client, 0).CheckFinalState())
	if entries, _ := os.ReadDir(directory); len(entries) != len(startTimes) {
		t.Errorf("the directory has %v, expected only the backups", entries)
	}

	for path, startTime := range startTimes {
		file, err := os.ReadFile(path)
		requireNoError(t, err)
		target := startSmallCluster(t)
		_, err = Restore(ctx, target, bytes.NewReader(file), SilentProgress{})
		requireNoError(t, err)
		requireNoError(t, suite.CheckSnapshot(&recorded, startTime, loadClient{ctx, target.Engine}))
	}
}

func exportLines(t *testing.T, connected *session.Session, prefix string) ([]string, error) {
	var output bytes.Buffer
	_, err := Export(t.Context(), connected, ExportOptions{Prefix: prefix, Format: JSONLines}, Destination{Stream: &output}, SilentProgress{})
	return slices.Sorted(strings.Lines(output.String())), err
}

func TestRestoreRefusesDamageAndContinuesAfterAnInterruption(t *testing.T) {
	const objectCount = 40
	ctx, target := t.Context(), startSmallCluster(t)
	file, blockEnds := buildFile(t, objectCount)
	_, err := Restore(ctx, target, bytes.NewReader(file[:len(file)-1]), SilentProgress{})
	expectError(t, err, "truncated")
	if lines, err := exportLines(t, target, ""); err != nil || len(lines) > 0 {
		t.Fatalf("after a refused restore: got %v and %q, expected an empty cluster", err, lines)
	}

	interrupted := newRestorer(target, &wire.BackupSummary{Snapshot: 1, ObjectCount: objectCount, AsOfCursor: "7"}, SilentProgress{})
	interrupted.checkpointBytes, interrupted.checkpointInterval = 100, 0
	failing := struct {
		io.Reader
		io.Seeker
	}{Reader: io.MultiReader(bytes.NewReader(file[:blockEnds[25]]), iotest.ErrReader(os.ErrClosed))}
	expectError(t, interrupted.run(ctx, failing), "again to continue")
	if state, err := interrupted.begin(ctx); err != nil || state.RestoredCount == 0 {
		t.Fatalf("got %v and %v, expected a checkpoint", state, err)
	}
	if cursor, err := FindInterruptedCursor(ctx, target); err != nil || cursor != "7" {
		t.Fatalf("the interrupted restore has the cursor %q (%v), expected that of its backup", cursor, err)
	}
	_, err = Backup(ctx, target, Destination{Stream: io.Discard}, SilentProgress{})
	expectError(t, err, "unfinished restore")
	_, err = newRestorer(target, &wire.BackupSummary{Snapshot: 2}, SilentProgress{}).begin(ctx)
	expectError(t, err, "another backup")

	_, err = Restore(ctx, target, bytes.NewReader(file), SilentProgress{})
	requireNoError(t, err)
	lines, err := exportLines(t, target, "")
	if requireNoError(t, err); len(lines) != objectCount || strings.Count(strings.Join(lines, ""), `"counters":{"count":7}`) != objectCount {
		t.Errorf("got %q, expected %d objects with a count of 7", lines, objectCount)
	}
	_, err = Restore(ctx, target, bytes.NewReader(file), SilentProgress{})
	expectError(t, err, "not empty")
}

// beginRestore returns a backup, its first key, and a restore of it that is about to write objects.
func beginRestore(t *testing.T, target *session.Session) (file []byte, firstKey string, begun *restorer) {
	file, _ = buildFile(t, 10)
	summary, err := ReadBlocks(bytes.NewReader(file), func(block *wire.BackupBlock) error {
		if firstKey == "" {
			firstKey = block.Objects[0].Key
		}
		return nil
	})
	requireNoError(t, err)
	begun = newRestorer(target, summary, SilentProgress{})
	_, err = begun.begin(t.Context())
	requireNoError(t, err)
	return file, firstKey, begun
}

func TestServerThatMissedTheStartOfARestoreServesNoApplication(t *testing.T) {
	config := devcluster.Config{ServerCount: 3, FaultTolerance: 1, ShardCount: 7, EnableFaults: true}
	config.Conditions.Latency = 5 * time.Millisecond
	local := clustertest.Start(t, config)
	addresses, peers := local.GetAddresses(), []uint32{1, 2}
	requireNoError(t, local.SetFaults(t.Context(), 2, transport.Faults{DropFrom: peers, DropTo: peers}))
	// The controller cannot reach a paused server, and gives up on its request to save the layout.
	requireNoError(t, local.Pause(2))
	beginRestore(t, connect(t, session.Config{Addresses: addresses[:2], IsMaintenance: true, DisableDiscovery: true}))
	requireNoError(t, local.Resume(2))

	application := connect(t, session.Config{Addresses: addresses[2:], DisableDiscovery: true})
	ctx, cancel := context.WithTimeout(t.Context(), 2*time.Second)
	defer cancel()
	var writers sync.WaitGroup
	for index := range 32 {
		writers.Go(func() {
			for ; ctx.Err() == nil; time.Sleep(time.Millisecond) {
				_ = application.Engine.Run(ctx, txn.Options{}, func(tx *txn.Tx) error { return tx.Put(fmt.Sprint(index), nil) })
			}
		})
	}
	requireNoError(t, local.SetFaults(t.Context(), 2, transport.Faults{}))
	writers.Wait()
	maintenance := connect(t, session.Config{Addresses: addresses, IsMaintenance: true})
	if lines, err := exportLines(t, maintenance, ""); err != nil || len(lines) > 0 {
		t.Errorf("got %v and %d objects, expected no commit during the restore", err, len(lines))
	}
}

func TestPausedRestoreWritesNothingAfterAnotherHasFinished(t *testing.T) {
	target := startSmallCluster(t)
	file, key, paused := beginRestore(t, target)
	_, err := Restore(t.Context(), target, bytes.NewReader(file), SilentProgress{})
	requireNoError(t, err)
	requireNoError(t, target.Engine.Run(t.Context(), txn.Options{}, func(tx *txn.Tx) error { return tx.Delete(key) }))
	requireNoError(t, paused.sendStep(t.Context(), wire.RestoreStep_RESTORE_STEP_BEGIN, paused.states.owner))
	expectError(t, paused.writeObjects(t.Context(), bytes.NewReader(file), 0), "taken over")
	definition := &wire.IndexDefinition{Name: "expiring", Fields: []string{"at:time"}}
	expectError(t, paused.restoreIndexes(t.Context(), []*wire.CatalogIndex{{Definition: definition}}), "taken over")
	for _, stored := range []backupMetadata{
		{moduleObjects: map[string][]byte{keyspace.ModulePrefix + "module": nil}},
		{entities: &wire.Metadata{Entities: map[string][]byte{"role/dispatcher": nil}}},
		{consumers: []*wire.Consumer{{Name: "billing"}}},
	} {
		paused.metadata = stored
		expectError(t, paused.restoreMetadata(t.Context()), "taken over")
	}
	response, err := target.CallAdmin(t.Context(), &wire.AdminRequest{GetLayout: true})
	if err != nil || response.Layout.IsRestoring() {
		t.Errorf("got %v and the restore %v, expected a finished one", err, response.GetLayout().GetRestore())
	}
}

func TestRestoreReopensAClusterThatWasWrittenAfterItsFirstCheck(t *testing.T) {
	target := startSmallCluster(t)
	application := session.Config{Addresses: []string{target.GetAddress()}}
	_, err := newRestorer(target, &wire.BackupSummary{Snapshot: 1}, SilentProgress{}).states.claimState(t.Context())
	requireNoError(t, err)
	putObject := func(tx *txn.Tx) error { return tx.Put("key", nil) }
	requireNoError(t, connect(t, application).Engine.Run(t.Context(), txn.Options{}, putObject))
	file, _ := buildFile(t, 10)
	_, err = Restore(t.Context(), target, bytes.NewReader(file), SilentProgress{})
	expectError(t, err, "not empty")
	summary, err := Backup(t.Context(), connect(t, application), Destination{Stream: io.Discard}, SilentProgress{})
	if err != nil || summary.ObjectCount != 1 {
		t.Errorf("got %v and the backup %v, expected only the application's object", err, summary)
	}
}

func TestRestoreKeepsIdempotencyKeys(t *testing.T) {
	source, target := startSmallCluster(t), startSmallCluster(t)
	var stats txn.Stats
	options := txn.Options{IdempotencyKey: "order/1", HasIdempotencyKey: true, Stats: &stats}
	putOrder := func(tx *txn.Tx) error { return tx.Put("order/1", nil) }
	requireNoError(t, source.Engine.Run(t.Context(), options, putOrder))
	var file bytes.Buffer
	_, err := Backup(t.Context(), source, Destination{Stream: &file}, SilentProgress{})
	requireNoError(t, err)
	_, err = Restore(t.Context(), target, bytes.NewReader(file.Bytes()), SilentProgress{})
	requireNoError(t, err)
	if requireNoError(t, target.Engine.Run(t.Context(), options, putOrder)); !stats.Replayed {
		t.Error("the transaction committed again after the restore")
	}
}

func TestSnapshotsNeedRights(t *testing.T) {
	local := clustertest.Start(t, devcluster.Config{ServerCount: 3, FaultTolerance: 1, ShardCount: 4, TLS: true})
	requireNoError(t, connect(t, session.Config{Addresses: local.GetAddresses(), TLS: local.GetClientTLS()}).Engine.Run(t.Context(), txn.Options{}, func(tx *txn.Tx) error {
		return errors.Join(tx.Put("truck/1", []byte("a")), tx.Put("wage/1", []byte("b")))
	}))
	issuer := local.GetIssuer()
	requireNoError(t, issuer.IssueClient("reader", auth.Rights{Write: []string{"truck/"}}, time.Hour))
	config, err := auth.LoadClientTLS(issuer.GetTrustPath(), issuer.GetClientPath("reader"))
	requireNoError(t, err)
	restricted := connect(t, session.Config{Addresses: local.GetAddresses(), TLS: config})

	if lines, err := exportLines(t, restricted, "truck/"); err != nil || !slices.Equal(lines, []string{`{"key":"truck/1","value":"a","counters":{}}` + "\n"}) {
		t.Errorf("got %v and %q, expected truck/1", err, lines)
	}
	file, _ := buildFile(t, 1)
	_, exportErr := exportLines(t, restricted, "")
	_, prefixErr := exportLines(t, restricted, "wage/")
	_, backupErr := Backup(t.Context(), restricted, Destination{Stream: io.Discard}, SilentProgress{})
	_, restoreErr := Restore(t.Context(), restricted, bytes.NewReader(file), SilentProgress{})
	for name, err := range map[string]error{"export": exportErr, "export of another prefix": prefixErr, "backup": backupErr, "restore": restoreErr} {
		if !errors.Is(err, txn.ErrPermissionDenied) {
			t.Errorf("%s: got %v, expected %v", name, err, txn.ErrPermissionDenied)
		}
	}
}
