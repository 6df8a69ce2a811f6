package sim

import (
	"errors"
	"flag"
	"fmt"
	"testing"
	"time"

	"github.com/dalmoor-freight/qgraph"
	"github.com/dalmoor-freight/qgraph/internal/client/txn"
	"github.com/dalmoor-freight/qgraph/internal/testing/knownbug"
	"github.com/dalmoor-freight/qgraph/internal/testing/mixedbench"
)

var (
	applicationCount     = flag.Int("applications", 3, "run this many seeds of `qgraph bench mixed`, from 1")
	applicationRoundTrip = flag.Duration("application-round-trip", hotRoundTrip,
		"the round trip of those seeds; their rates and limits are always those of 1ms, as for a loaded cluster")
)

// simulatedApplication is a seed of `qgraph bench mixed` in virtual time, without the reassignments.
type simulatedApplication struct {
	*depotCluster
	data      *mixedbench.DataSet
	runCounts map[*stream]int
	roundTrip time.Duration
}

func loadApplication(t *testing.T, application mixedbench.Application) *simulatedApplication {
	return loadApplicationWith(t, application, *applicationRoundTrip)
}

func loadApplicationWith(t *testing.T, application mixedbench.Application, roundTrip time.Duration) *simulatedApplication {
	t.Logf("%+v", application)
	cluster := startDepotClusterWith(t, roundTrip, 5, application.ClientCount)
	a := &simulatedApplication{cluster, mixedbench.NewDataSet(application, ""), map[*stream]int{}, roundTrip}
	for _, function := range a.data.ListLoadFunctions() {
		a.commitOnce(func(tx *txn.Tx) error { return function((*qgraph.Tx)(tx)) })
	}
	return a
}

// startKind starts one transaction of kind, which adds its outcome to result.
func (a *simulatedApplication) startKind(kind mixedbench.Kind, result *stream) {
	a.startTask(func(running *task) {
		start := a.now
		function := a.data.NewFunction(kind, a.random.Uint64(), start, func(duration time.Duration) { _ = running.sleep(duration) })
		runner := &caller{drawElement(a.random, a.loadClients...), running, kind.GetTimeout()}
		defer runner.applyTimeout()()
		options := txn.Options{ReadOnly: a.data.IsReadOnly(kind), Tag: running} // runner.Run makes some views updates
		err := runner.client.engine.Run(running, options, func(tx *txn.Tx) error {
			a.runCounts[result]++
			return function((*qgraph.Tx)(tx))
		})
		if err == nil {
			result.latencies = append(result.latencies, a.now-start)
		} else {
			result.errorLatencies, result.lastError = append(result.errorLatencies, a.now-start), err
		}
	})
}

func (a *simulatedApplication) waitForOutcomes(result *stream, count int) {
	for len(result.latencies)+len(result.errorLatencies) < count {
		a.advance(10 * time.Millisecond)
	}
}

// measureLimit returns the highest accepted p99 of kind.
func (a *simulatedApplication) measureLimit(kind mixedbench.Kind) time.Duration {
	idle := &stream{}
	for index := range 5 {
		a.startKind(kind, idle)
		a.waitForOutcomes(idle, index+1)
	}
	requestTime := findPercentile(idle.latencies, 50) - kind.ThinkTime
	idleLatency := kind.ThinkTime + requestTime*hotRoundTrip/a.roundTrip
	return mixedbench.MaxSlowdown*idleLatency + a.data.GetUnavoidableWait(kind.Name)
}

func (a *simulatedApplication) expectNoCliff() {
	if err := a.checkNoCliff(); err != nil {
		a.t.Error(err)
	}
}

// checkNoCliff runs the application, and returns an error for each kind that exceeds its limit.
func (a *simulatedApplication) checkNoCliff() (err error) {
	const duration = 4 * time.Second
	kinds := a.data.Kinds
	limits, results, counts := make([]time.Duration, len(kinds)), make([]stream, len(kinds)), make([]int, len(kinds))
	for index, kind := range kinds {
		limits[index] = a.measureLimit(kind)
	}
	for index, kind := range kinds {
		results[index].name = kind.Name
		drawGap := func() time.Duration { return time.Duration(a.random.ExpFloat64() / kind.Rate * float64(time.Second)) }
		for at := a.now + drawGap(); at < a.now+duration; at += drawGap() {
			a.runAt(at, func() { a.startKind(kind, &results[index]) })
			counts[index]++
		}
	}
	for index, kind := range kinds {
		if a.waitForOutcomes(&results[index], counts[index]); counts[index] > 0 {
			err = errors.Join(err, a.checkWithinLimit(kind, &results[index], limits[index]))
		}
	}
	report := ""
	for _, name := range []string{
		"lock_grants", "batch_members", "lock_restarts", "expired_locks", "stale_refusals", "lock_refusals",
		"view_refreshes", "view_refresh_failures", "view_locks", "view_leases", "objects_moved",
	} {
		report += fmt.Sprintf(" %s=%d", name, a.sumCounter(name))
	}
	a.t.Log(report)
	return err
}

// checkWithinLimit returns an error unless every transaction of result has committed, with a p99 of at most limit.
func (a *simulatedApplication) checkWithinLimit(kind mixedbench.Kind, result *stream, limit time.Duration) error {
	p99 := findPercentile(result.latencies, 99)
	report := fmt.Sprintf("%s: %.0f a second, %.1f runs each, p50 %v, p99 %v, which is %d%% of the limit", kind.Name,
		kind.Rate, float64(a.runCounts[result])/float64(len(result.latencies)),
		findPercentile(result.latencies, 50).Round(time.Millisecond), p99.Round(time.Millisecond), p99/(limit/100))
	if len(result.errorLatencies) > 0 || p99 > limit {
		return errors.Join(fmt.Errorf("cliff in %s; %d errors", report, len(result.errorLatencies)), result.lastError)
	}
	a.t.Log(report)
	return nil
}

func TestApplicationsHaveNoCliff(t *testing.T) {
	t.Parallel()
	const capacity = 14_000
	for index := range uint64(*applicationCount) {
		t.Run(fmt.Sprint(index+1), func(t *testing.T) {
			t.Parallel()
			application := mixedbench.DrawApplication(index + 1)
			application.AssignRates(capacity, hotRoundTrip)
			loadApplication(t, application).expectNoCliff()
		})
	}
}

// Each consumer scans the head of one range and deletes it, and reads an object that changes five times a second.
func TestConsumersOfOneQueueHaveNoCliff(t *testing.T) {
	t.Parallel()
	loadApplication(t, mixedbench.Application{
		ClientCount: 4, ClusterCount: 4, MemberCount: 2, MemberBytes: 32, RangeCount: 1, PairCount: 1000, ItemBytes: 32,
		SettingsReadFraction: 1,
		Kinds:                []mixedbench.Kind{{Name: "dequeue", Size: 1, Rate: 600}, {Name: "settings", Rate: 5}},
	}).expectNoCliff()
}

// Each view scans the heads of all queues, which change faster than it can validate them.
func TestViewsOfBusyQueuesHaveNoCliff(t *testing.T) {
	t.Parallel()
	loadApplication(t, mixedbench.Application{
		ClientCount: 2, ClusterCount: 4, MemberCount: 2, MemberBytes: 32, RangeCount: 7, PairCount: 200, ItemBytes: 32,
		Kinds: []mixedbench.Kind{{Name: "dequeue", Size: 1, Rate: 500}, {Name: "first-pages", Size: 5, Rate: 150}},
	}).expectNoCliff()
}

// For 40% of the time, a function that takes 200 ms holds the only popular cluster.
func TestTransfersWaitForAtMostOneSlowUpdate(t *testing.T) {
	t.Parallel()
	loadApplication(t, mixedbench.Application{
		ClientCount: 4, ClusterCount: 4, MemberCount: 4, MemberBytes: 32, RangeCount: 1, PairCount: 16, ItemBytes: 32,
		Skew: 30, Locality: 1, DependentReadCount: 1, IsRootAlwaysWritten: true,
		Kinds: []mixedbench.Kind{
			{Name: "transfer", Size: 1, Rate: 100}, {Name: "slow-update", Size: 1, Rate: 2, ThinkTime: 200 * time.Millisecond},
		},
	}).expectNoCliff()
}

// Slow functions occupy the hot roots. About one round in six has a cliff, and the first such round ends the test.
func TestTransfersWaitForAtMostOneOfSeveralSlowUpdates(t *testing.T) {
	t.Parallel()
	application := mixedbench.DrawApplication(247)
	application.AssignRates(14_000, hotRoundTrip)
	loaded := loadApplication(t, application)
	var violation error
	for round := 0; round < 40 && violation == nil; round++ {
		violation = loaded.checkNoCliff()
	}
	knownbug.ExpectFailure(t, violation)
}

// Each transfer holds two of 18 roots while it reads three members, which the roots' values select.
func TestTransfersWithDependentReadsDoNotStarve(t *testing.T) {
	t.Parallel()
	application := mixedbench.Application{
		ClientCount: 11, ClusterCount: 18, MemberCount: 276, MemberBytes: 421, HasReferences: true, Skew: 0.5, DependentReadCount: 2,
		IsKeyChosenByValue: true, RangeCount: 1, PairCount: 16, ItemBytes: 32, Kinds: []mixedbench.Kind{{Name: "transfer", Size: 1, Rate: 320}},
	}
	knownbug.ExpectFailure(t, checkAfterControl(t, func(isNetworkSlow bool) error {
		if isNetworkSlow {
			return loadApplicationWith(t, application, 5*hotRoundTrip).checkNoCliff()
		}
		return loadApplicationWith(t, application, hotRoundTrip).checkNoCliff()
	}))
}
