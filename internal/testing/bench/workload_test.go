package bench

import (
	"encoding/json"
	"os"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"github.com/dalmoor-freight/qgraph"
	"github.com/dalmoor-freight/qgraph/internal/admin/devcluster"
	"github.com/dalmoor-freight/qgraph/internal/base/keyspace"
	"github.com/dalmoor-freight/qgraph/internal/testing/bench/fleet"
	"github.com/dalmoor-freight/qgraph/internal/testing/clustertest"
)

func TestMain(m *testing.M) { clustertest.Main(m) }

func startCluster(t *testing.T) *devcluster.Cluster {
	return clustertest.Start(t, devcluster.Config{ServerCount: 3, FaultTolerance: 1, ShardCount: 16})
}

func newTestOptions(local *devcluster.Cluster, name string) Options {
	options := NewOptions(name)
	options.Local, options.Client.Addresses = local, local.GetAddresses()
	options.DataSet.Fleet = fleet.Fleet{Depots: 100, Trucks: 1000, Shipments: 8000}
	options.WarmUp, options.Duration, options.Concurrency, options.ClientCount = 100*time.Millisecond, time.Second, 4, 4
	return options
}

func mustExecute(t *testing.T, options Options) *Report {
	t.Helper()
	report, err := Execute(t.Context(), options)
	if err != nil {
		t.Fatal(err)
	}
	return report
}

func expectSuccesses(t *testing.T, report *Report, seriesNames ...string) {
	t.Helper()
	for _, name := range seriesNames {
		if series := report.Run.Series[name]; series == nil || series.Acknowledged == 0 {
			t.Errorf("no operation of series %s succeeded:\n%s", name, report.FormatText())
		}
	}
	if report.Invariants != "hold" {
		t.Errorf("Invariants = %q, expected \"hold\"", report.Invariants)
	}
}

func TestEveryWorkloadKeepsItsInvariants(t *testing.T) {
	local := startCluster(t)
	hot := newTestOptions(local, Hot)
	hot.Counters, hot.DataSet.HasReferences, hot.ClientRoundTrip = true, true, 4*time.Millisecond
	report := mustExecute(t, hot)
	if expectSuccesses(t, report, "reassign_hot"); report.GetMainSeries().P50 < 8 || report.Run.PerCommit["cpu_microseconds"] == 0 {
		t.Errorf("expected two delayed round trips per commit, and server CPU:\n%s", report.FormatText())
	}

	board := newTestOptions(local, Board) // its load must clear the counters
	board.Rate, board.ViewRate, board.PositionRate, board.WideRate, board.WatcherCount = 100, 20, 50, 0, 20
	expectSuccesses(t, mustExecute(t, board), "reassign", "view", "position", "visible")
	expectSuccesses(t, mustExecute(t, newTestOptions(local, Churn)), "churn_write", "churn_scan")
	soak := newTestOptions(local, Soak)
	soak.Rate = 0
	expectSuccesses(t, mustExecute(t, soak), "soak_write", "soak_scan")

	regional := newTestOptions(local, Regional)
	regional.TruckTransferFraction, regional.ViewRate, regional.WatcherCount, regional.Dispatchers = 0.2, 20, 20, true
	regional.WarmCache = true
	expectSuccesses(t, mustExecute(t, regional), "reassign", "view", "visible")

	faulty := newTestOptions(local, Reassign)
	faulty.Fault = Fault{Kind: FaultKill, At: 300 * time.Millisecond, Count: 1}
	expectSuccesses(t, mustExecute(t, faulty), "reassign_affected", "reassign_unaffected")
}

// executeParts runs one step in two parts, and adds their reports to merged by way of files.
func executeParts(t *testing.T, options Options, step string, merged *Report) {
	t.Helper()
	options.Steps = []string{step}
	for number := 1; number <= 2; number++ {
		options.Part = Part{Number: number, Count: 2}
		data, err := json.Marshal(mustExecute(t, options))
		path := filepath.Join(t.TempDir(), "report.json")
		if err != nil || os.WriteFile(path, data, 0o600) != nil {
			t.Fatalf("cannot write %s: %v", path, err)
		}
		report, err := ReadReport(path)
		if err != nil {
			t.Fatal(err)
		}
		if err := merged.Merge(report); err != nil {
			t.Fatal(err)
		}
	}
}

func TestSplitCheckFindsAMovedShipmentAndALostCommit(t *testing.T) {
	options := newTestOptions(startCluster(t), Reassign)
	var merged Report
	executeParts(t, options, StepLoad, &merged)
	options.Steps = []string{StepRun}
	if err := merged.Merge(mustExecute(t, options)); err != nil {
		t.Fatal(err)
	}
	executeParts(t, options, StepCheck, &merged)
	expectSuccesses(t, &merged, "reassign")
	if merged.GetMainSeries().Acknowledged++; merged.Verify() == nil {
		t.Error("Verify accepted an acknowledged commit that no depot holds")
	}

	client, err := qgraph.Connect(t.Context(), options.Client)
	if err != nil {
		t.Fatal(err)
	}
	defer func() { _ = client.Close() }()
	if err := client.Update(t.Context(), func(tx *qgraph.Tx) error { return tx.Put("bench/shipment/7", fleet.NewValue(fleet.Shipment, -1)) }); err != nil {
		t.Fatal(err)
	}
	var damaged Report
	if executeParts(t, options, StepCheck, &damaged); !strings.HasPrefix(damaged.Invariants, "VIOLATED") {
		t.Errorf("Invariants = %q after a shipment was overwritten", damaged.Invariants)
	}
	if err := client.Update(t.Context(), func(tx *qgraph.Tx) error { return tx.Delete("bench/shipment/7") }); err != nil {
		t.Fatal(err)
	}
	var incomplete Report
	executeParts(t, options, StepCheck, &incomplete)
	if !strings.HasPrefix(incomplete.Invariants, "VIOLATED") || !strings.Contains(incomplete.Invariants, "bench/shipment/7") {
		t.Errorf("Invariants = %q after bench/shipment/7 was deleted", incomplete.Invariants)
	}
}

func TestWatcherDetectsHalfAReassignment(t *testing.T) {
	const truckKey, shipmentKey = "truck/1", "shipment/2"
	for _, isAuditor := range []bool{false, true} {
		set := &watcherSet{driver: &driver{}}
		watcher := &boardWatcher{isAuditor: isAuditor, copies: map[fleet.Object]watchedCopy{{Kind: fleet.Truck, Index: 1}: {}, {Kind: fleet.Shipment, Index: 2}: {}}}
		truck := qgraph.Object{Key: truckKey, Value: fleet.NewValue(fleet.Truck, 0), Refs: []qgraph.Ref{{Key: shipmentKey}}}
		objects := []qgraph.Object{truck, {Key: shipmentKey, Value: fleet.NewValue(fleet.Shipment, 1), Refs: []qgraph.Ref{{Key: truckKey}}}}
		if isAuditor {
			objects, watcher.expectedSum = objects[:1], uint64(fleet.GetWeight(2))
		}
		set.applyFrame(watcher, qgraph.Frame{Objects: objects})
		initialCount := len(set.driver.violations.list())
		truck.Refs = nil
		set.applyFrame(watcher, qgraph.Frame{Objects: []qgraph.Object{truck}})
		if violations := set.driver.violations.list(); initialCount != 0 || len(violations) != 1 {
			t.Errorf("auditor %t: got violations %q, expected one for the second frame", isAuditor, violations)
		}
	}
}

func TestHotDepotBypassesSessionServersAndSurvivesItsLeader(t *testing.T) {
	local := clustertest.Start(t, devcluster.Config{ServerCount: 6, FaultTolerance: 1, ShardCount: 16})
	options := newTestOptions(local, Hot)
	options.Concurrency, options.ClientCount, options.Duration = 16, 16, 3*time.Second
	layout, err := options.Caller.FetchLayout(t.Context(), options.Client.Addresses...)
	if err != nil {
		t.Fatal(err)
	}
	leader := layout.FindServer(layout.Shards[keyspace.FindShard("bench/depot/0", 16)].Servers[0])
	options.Fault = Fault{Kind: FaultKill, At: time.Second, Count: 1, Servers: []string{leader.Name}}
	report := mustExecute(t, options)
	expectSuccesses(t, report, "reassign")
	if series := report.GetMainSeries(); len(series.Errors) > 0 || series.Timeline[2].Completed == 0 || report.Run.Servers.Counters["commits_prepared_at_home"] == 0 {
		t.Errorf("expected direct commits, no errors, and commits after the fault:\n%s%v", report.FormatText(), report.Run.Servers.Counters)
	}
}
