package chaos

import (
	"path/filepath"
	"strings"
	"testing"
	"time"

	"github.com/dalmoor-freight/qgraph"
	"github.com/dalmoor-freight/qgraph/internal/admin/devcluster"
	"github.com/dalmoor-freight/qgraph/internal/net/transport"
	"github.com/dalmoor-freight/qgraph/internal/testing/bench/generator"
	"github.com/dalmoor-freight/qgraph/internal/testing/clustertest"
	"github.com/dalmoor-freight/qgraph/internal/testing/history"
	"github.com/dalmoor-freight/qgraph/internal/testing/invariants"
	"golang.org/x/sync/errgroup"
)

func TestPromisesHoldUnderFaults(t *testing.T) {
	t.Parallel()
	report, err := Run(t.Context(), Config{
		Cluster: devcluster.Config{
			Binary: clustertest.BuildBinary(t), ShardCount: chooseSize(16, 256), MemoryBytes: 256 << 20,
			Conditions: transport.Conditions{Latency: 500 * time.Microsecond, Jitter: 500 * time.Microsecond, Loss: 0.002},
		},
		Faults:          chooseSize([]string{"kill-all", "pause", "old-disk", "one-way-partition"}, nil),
		Seed:            1,
		Duration:        chooseSize(20*time.Second, 5*time.Minute),
		Rate:            chooseSize(150.0, DefaultRate),
		ClientCount:     4,
		Load:            invariants.Config{GroupCount: 4},
		StallLimit:      chooseSize(time.Minute, DefaultStallLimit),
		OutputDirectory: t.TempDir(),
		Progress:        t.Output(),
	})
	if err != nil {
		t.Fatal(err)
	}
	t.Log("\n" + report.Format())
	if err := report.Err(); err != nil {
		t.Error(err)
	}
	if len(report.Faults) == 0 || report.History.CommittedCount < 500 || report.History.AbortedCount == 0 || report.FrameCount == 0 {
		t.Errorf("the run exercised too little: %+v", report.History)
	}
}

func TestRunsOnAnExistingClusterShareKeysAndMergeTheirHistories(t *testing.T) {
	t.Parallel()
	f := newFixture(t, 5, 0)
	var group errgroup.Group
	var paths []string
	for number := range uint32(2) {
		config := Config{
			Client: qgraph.Config{Addresses: f.local.GetAddresses()}, Duration: 2 * time.Second, Rate: 100, ClientCount: 2,
			Load: invariants.Config{Prefix: "shared/", GroupCount: 1}, RecorderNumber: number, OutputDirectory: t.TempDir(),
		}
		paths = append(paths, filepath.Join(config.OutputDirectory, "history.jsonl"))
		group.Go(func() error {
			report, err := Run(t.Context(), config)
			if err != nil {
				return err
			}
			return report.Err()
		})
	}
	f.check(group.Wait())
	for fileCount := 1; fileCount <= 2; fileCount++ {
		merged, err := history.ReadFiles(paths[:fileCount]...)
		f.check(err)
		if err := history.Check(merged, history.Options{MaxClockSkew: time.Millisecond}).Err(); (err == nil) != (fileCount == 2) {
			t.Errorf("only both histories together are complete, but the result for %d is: %v", fileCount, err)
		}
	}
}

func TestReportExcusesOnlyStallsOfShardsWithoutAMajority(t *testing.T) {
	faults := []Fault{{Kind: "kill-majority", Start: time.Second, Recovered: 20 * time.Second, lostShards: map[uint32]bool{7: true}}}
	for _, test := range []struct {
		stall    Stall
		isBroken bool
	}{
		{Stall{Shards: [2]uint32{1, 7}, Duration: 21 * time.Second}, false},
		{Stall{Shards: [2]uint32{1, 7}, Duration: 26 * time.Second}, true},
		{Stall{Shards: [2]uint32{1, 2}, Start: 2 * time.Second, Duration: 6 * time.Second}, true},
	} {
		report := Report{Faults: faults, Series: map[string]*generator.Series{mainSeries: {Acknowledged: 1}, probeSeries: {}}}
		report.Stalls = (&prober{stalls: []Stall{test.stall}}).summarize(faults)
		report.judgePromises(DefaultStallLimit, true)
		if (report.Err() != nil) != test.isBroken || strings.Contains(report.Format(), verdictBroken) != test.isBroken {
			t.Errorf("stall %+v: expected broken = %t, got %v", test.stall, test.isBroken, report.Err())
		}
	}
}
