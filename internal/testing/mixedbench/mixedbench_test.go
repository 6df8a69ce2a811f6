package mixedbench

import (
	"context"
	"encoding/json"
	"errors"
	"reflect"
	"slices"
	"testing"
	"time"

	"github.com/dalmoor-freight/qgraph"
	"github.com/dalmoor-freight/qgraph/internal/admin/devcluster"
	"github.com/dalmoor-freight/qgraph/internal/testing/bench/fleet"
	"github.com/dalmoor-freight/qgraph/internal/testing/bench/generator"
	"github.com/dalmoor-freight/qgraph/internal/testing/clustertest"
)

func TestMain(m *testing.M) { clustertest.Main(m) }

func newTestOptions(t *testing.T) Options {
	local := clustertest.Start(t, devcluster.Config{ServerCount: 3, FaultTolerance: 1, ShardCount: 16})
	options := NewOptions()
	options.Local, options.Client.Addresses = local, local.GetAddresses()
	options.DataSet.Fleet = fleet.Fleet{Depots: 100, Trucks: 1000, Shipments: 8000}
	options.WarmUp, options.Duration, options.ClientCount, options.Capacity = 0, time.Second, 4, 400
	return options
}

func TestApplicationsAreReproducibleAndWithinLimits(t *testing.T) {
	for seed := range uint64(1000) {
		a := DrawApplication(seed)
		if !reflect.DeepEqual(a, DrawApplication(seed)) {
			t.Fatalf("seed %d drew two different applications", seed)
		}
		a.AssignRates(20_000, time.Millisecond)
		for _, kind := range a.Kinds {
			b := a.getBehavior(kind)
			if !(kind.Rate >= 1 && kind.Rate <= 20_000) || b.writeCount > qgraph.MaxWrittenObjects || b.readCount > qgraph.MaxReadObjects {
				t.Errorf("seed %d: %+v reads %d objects and writes %d", seed, kind, b.readCount, b.writeCount)
			}
		}
	}
}

func TestFindings(t *testing.T) {
	for _, test := range []struct {
		p99      generator.Milliseconds
		err      error
		expected []string
	}{
		{p99: 40},
		{p99: 41, expected: []string{findingSlow}},
		{p99: 5, err: qgraph.ErrOverloaded, expected: []string{findingRefused}},
		{p99: 5, err: context.DeadlineExceeded, expected: []string{findingStarved}},
	} {
		series, result := generator.Series{Summary: generator.Summary{P99: test.p99}}, KindResult{IdleLatency: 2}
		if test.err != nil {
			series.Errors = map[string]int64{test.err.Error(): 1}
		}
		if result.evaluate(&series, 0); !slices.Equal(result.Findings, test.expected) {
			t.Errorf("p99 %s and error %v: findings %v, expected %v", test.p99, test.err, result.Findings, test.expected)
		}
	}
}

func TestSeedsKeepTheirInvariants(t *testing.T) {
	options := newTestOptions(t)
	options.SeedCount = 2
	report, err := Execute(t.Context(), options)
	if err != nil {
		t.Fatal(err)
	}
	if _, err := json.Marshal(report); err != nil || report.Verify() != nil {
		t.Errorf("json.Marshal: %v; Verify: %v", err, report.Verify())
	}
	for _, seed := range report.Seeds {
		if seed.Kinds[0].Completed == 0 || seed.Kinds[1].IdleLatency == 0 {
			t.Errorf("expected reassignments and transfers:\n%s", seed.FormatText())
		}
	}
}

func TestScenarioRunsWithoutAndWithItsDisturbance(t *testing.T) {
	if _, err := FindScenarios([]string{"view-1"}); err == nil {
		t.Error("FindScenarios accepted an unknown name")
	}
	options := newTestOptions(t)
	options.Scenarios = listScenarios()[:1]
	report, err := Execute(t.Context(), options)
	if err != nil {
		t.Fatal(err)
	}
	text, result := report.FormatScenarios(), report.Scenarios[0]
	if len(result.Undisturbed.Kinds) != 2 || len(result.Disturbed.Kinds) != 3 || report.Verify() != nil {
		t.Errorf("expected 2 kinds, then 3, and no violation:\n%s", text)
	}
}

func TestVerifyDetectsChangedData(t *testing.T) {
	options := newTestOptions(t)
	data := NewDataSet(Application{
		ClientCount: 1, ClusterCount: 4, MemberCount: 2, MemberBytes: 32, RangeCount: 1, PairCount: 4, ItemBytes: 32,
	}, "")
	for name, changed := range map[string]record{
		"member's amount":       {key: data.prefix + "member/0", amount: 1},
		"unacknowledged commit": {key: data.prefix + "member/0", commitCount: 1},
		"lost links":            {key: data.formatRootKey(0)},
		"half of a pair":        {key: formatPairKeys(data.formatRangePrefix(0), 1)[0], amount: 1},
	} {
		d, err := startDriver(t.Context(), options.Client, data)
		if err != nil {
			t.Fatal(err)
		}
		t.Cleanup(d.close)
		writeChange := func(tx *qgraph.Tx) error { return d.writeRecords(tx, changed) }
		if err := errors.Join(d.verify(t.Context()), d.clients[0].Update(t.Context(), writeChange)); err != nil {
			t.Fatal(err)
		}
		if err := d.verify(t.Context()); !errors.Is(err, errViolation) {
			t.Errorf("%s: verify returned %v, expected a violation", name, err)
		}
	}
}
