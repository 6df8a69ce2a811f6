package interfaces

import (
	"context"
	"errors"
	"flag"
	"math/rand/v2"
	"slices"
	"sync"
	"testing"
	"time"

	"github.com/dalmoor-freight/qgraph"
	"github.com/dalmoor-freight/qgraph/internal/admin/devcluster"
	"github.com/dalmoor-freight/qgraph/internal/client/txn"
	"github.com/dalmoor-freight/qgraph/internal/testing/clustertest"
	"github.com/dalmoor-freight/qgraph/internal/testing/viewload"
)

var (
	viewDuration = flag.Duration("view-duration", 0, "the time of each phase of TestViewsBesideWriters, to measure latencies")
	viewLatency  = flag.Duration("view-latency", 0, "the one-way network latency of that test")
)

// viewReport describes one call of View.
type viewReport struct {
	viewload.Result
	RunCount   int     `json:"runCount"`
	DurationMs float64 `json:"durationMs"`
}

// viewer runs views through one client library.
type viewer struct {
	name    string
	runView func(*testing.T, viewload.View) viewReport
}

func connectClient(t *testing.T, addresses []string) *qgraph.Client {
	client, err := qgraph.Connect(t.Context(), qgraph.Config{Addresses: addresses})
	requireNoError(t, err)
	t.Cleanup(func() { _ = client.Close() })
	return client
}

func startGoViewer(t *testing.T, addresses []string) viewer {
	client := connectClient(t, addresses)
	return viewer{"go", func(t *testing.T, view viewload.View) (report viewReport) {
		start := time.Now()
		requireNoError(t, client.View(t.Context(), func(tx *qgraph.Tx) (err error) {
			report.RunCount++
			report.Result, err = view.Run((*txn.Tx)(tx), time.Sleep)
			return err
		}))
		report.DurationMs = 1000 * time.Since(start).Seconds()
		return report
	}}
}

func startTypeScriptViewer(t *testing.T, url string) viewer {
	exchange := startNodeScript(t, "test/viewer.ts", url)
	return viewer{"typescript", func(t *testing.T, view viewload.View) (report viewReport) {
		exchange(t, view, &report)
		return report
	}}
}

// runBesideWriters calls work while the scenario's writers run, and returns their latencies in ms.
func runBesideWriters(t *testing.T, client *qgraph.Client, scenario *viewload.Scenario, work func()) []float64 {
	var group sync.WaitGroup
	var mutex sync.Mutex
	var latencies []float64
	ctx, stopWriters := context.WithCancel(t.Context())
	group.Go(func() {
		random := rand.New(rand.NewPCG(1, uint64(len(t.Name()))))
		for due := time.Now(); ctx.Err() == nil; time.Sleep(time.Until(due)) {
			function := scenario.DrawWrite(random)
			due = due.Add(time.Duration(random.ExpFloat64() / scenario.WriteRate * float64(time.Second)))
			group.Go(func() {
				start := time.Now()
				err := client.Update(t.Context(), func(tx *qgraph.Tx) error { return function((*txn.Tx)(tx)) })
				if err != nil && (*viewDuration > 0 || !errors.Is(err, qgraph.ErrOverloaded)) { // the machine may be busy
					t.Error(err)
				}
				mutex.Lock()
				defer mutex.Unlock()
				latencies = append(latencies, 1000*time.Since(start).Seconds())
			})
		}
	})
	func() {
		defer group.Wait()
		defer stopWriters()
		work()
	}()
	return latencies
}

// runViews runs and checks at least minCount views at the scenario's rate, and returns their latencies in ms.
func (v viewer) runViews(t *testing.T, scenario *viewload.Scenario, minCount int) (latencies []float64) {
	// A view has a consistent set after one run. Keys inside values need further ones, which end early.
	const maxRunCount = 10
	interval, start := time.Duration(float64(time.Second)/scenario.ViewRate), time.Now()
	for len(latencies) < minCount || time.Since(start) < *viewDuration {
		if *viewDuration > 0 {
			time.Sleep(time.Until(start.Add(time.Duration(len(latencies)) * interval)))
		}
		report := v.runView(t, scenario.View)
		requireNoError(t, scenario.CheckResult(report.Result))
		if report.RunCount > maxRunCount || report.RunCount > 2 && !scenario.View.FollowsLinks {
			t.Errorf("a view ran %d times", report.RunCount)
		}
		latencies = append(latencies, report.DurationMs)
	}
	return latencies
}

func findPercentile(values []float64, percent int) float64 {
	slices.Sort(values)
	return values[len(values)*percent/100]
}

// With -view-duration, it also logs the latencies of views and writers, alone and together.
func TestViewsBesideWriters(t *testing.T) {
	config := devcluster.Config{ServerCount: 3, FaultTolerance: 1, ShardCount: 16}
	if *viewDuration > 0 {
		config = devcluster.Config{ServerCount: 5}
	}
	config.Conditions.Latency = *viewLatency
	local := clustertest.Start(t, config)
	writer, viewers := connectClient(t, local.GetAddresses()), []viewer{startGoViewer(t, local.GetAddresses())}
	if *usesTypeScript {
		viewers = append(viewers, startTypeScriptViewer(t, local.GetURL(1)))
	}
	for _, scenario := range viewload.ListScenarios() {
		t.Run(scenario.Name, func(t *testing.T) {
			if x := scenario.Index; x != nil {
				requireNoError(t, writer.CreateIndex(t.Context(), qgraph.Index{Name: x.Name, Prefix: x.Prefix, Fields: x.Fields}))
			}
			for _, function := range scenario.ListSetUps() {
				requireNoError(t, writer.Update(t.Context(), func(tx *qgraph.Tx) error { return function((*txn.Tx)(tx)) }))
			}
			runBesideWriters(t, writer, scenario, func() { time.Sleep(*viewDuration / 4) })
			alone := runBesideWriters(t, writer, scenario, func() { time.Sleep(*viewDuration) })
			for _, subject := range viewers {
				t.Run(subject.name, func(t *testing.T) {
					var views []float64
					writes := runBesideWriters(t, writer, scenario, func() {
						views = subject.runViews(t, scenario, int(max(scenario.ViewRate, 1)))
					})
					if *viewDuration > 0 {
						t.Logf("%s %s: view %.1f -> %.1f, p99 %.1f; write p99 %.1f -> %.1f ms", scenario.Name, subject.name,
							findPercentile(subject.runViews(t, scenario, 1), 50), findPercentile(views, 50),
							findPercentile(views, 99), findPercentile(alone, 99), findPercentile(writes, 99))
					}
				})
			}
		})
	}
}
