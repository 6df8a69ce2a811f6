package commitcost

import (
	"context"
	"runtime"
	"runtime/pprof"
	"testing"
	"time"

	"github.com/dalmoor-freight/qgraph/internal/base/buffer"
	"github.com/dalmoor-freight/qgraph/internal/protocol/node"
)

// cost is the mean per commit, of all servers together.
type cost struct {
	allocations, allocatedBytes, messages, frames, sentBytes, logBytes float64
}

type workload struct {
	name          string
	hasGroups     bool
	concurrency   int
	chooseObjects func(*fleet, *transaction) bool
	// roundInterval gives about the rate of real servers.
	roundInterval time.Duration
	// Lower a bound when a change lowers its cost.
	bounds cost
}

var workloads = []workload{
	{"OneShard", true, 256, (*fleet).chooseReassignment, 500 * time.Microsecond, cost{3.1, 5000, 6.9, 1, 3800, 1900}},
	{"FourShards", false, 256, (*fleet).chooseReassignment, time.Millisecond, cost{8.1, 17_000, 53, 3, 9900, 4100}},
	{"PositionBatch", false, 1, (*fleet).choosePositionBatch, node.TickInterval, cost{4600, 4_000_000, 7700, 56, 1_900_000, 1_900_000}},
}

func TestMain(m *testing.M) {
	buffer.IsPoisoning = false
	m.Run()
}

// startClient returns once outcome records and log entries are dropped as fast as they are added.
func (w workload) startClient(t testing.TB, depotCount int) *client {
	const warmUpDuration = 3 * time.Second
	c := startCluster(t, w.hasGroups) // automatic placement would group the others
	c.roundInterval = w.roundInterval
	f := createFleet(c, depotCount, w.hasGroups)
	running := newClient(c, w.concurrency, func(next *transaction) bool { return w.chooseObjects(f, next) })
	for end := c.now + warmUpDuration; c.now < end; {
		running.runCommits(1)
	}
	return running
}

// measureCommits labels its work for `go tool pprof -tagfocus phase=measured`.
func measureCommits(running *client, commitCount int) (measured cost, elapsed time.Duration, failures float64) {
	c := running.cluster
	messageCount := c.sumCounter("messages_sent")
	running.commitCount, running.failureCount, c.totals = 0, 0, totals{}
	var before, after runtime.MemStats
	runtime.ReadMemStats(&before)
	pprof.Do(context.Background(), pprof.Labels("phase", "measured"), func(context.Context) { running.runCommits(commitCount) })
	runtime.ReadMemStats(&after)
	count := float64(running.commitCount)
	return cost{
		allocations:    float64(after.Mallocs-before.Mallocs) / count,
		allocatedBytes: float64(after.TotalAlloc-before.TotalAlloc) / count,
		messages:       float64(c.sumCounter("messages_sent")-messageCount) / count,
		frames:         float64(c.frameCount) / count,
		sentBytes:      float64(c.sentBytes) / count,
		logBytes:       float64(c.logBytes) / count,
	}, c.elapsed / time.Duration(running.commitCount), float64(running.failureCount) / count
}

func (c cost) listMetrics() map[string]float64 {
	return map[string]float64{
		"allocs/op": c.allocations, "B/op": c.allocatedBytes, "messages/op": c.messages, "frames/op": c.frames,
		"sent-B/op": c.sentBytes, "log-B/op": c.logBytes,
	}
}

// The test has fewer commits per second than the benchmark, and so more messages per commit.
func TestCommitCostIsWithinBounds(t *testing.T) {
	const depotCount = 400
	for _, w := range workloads {
		t.Run(w.name, func(t *testing.T) {
			w.concurrency, w.roundInterval = max(w.concurrency/4, 1), max(w.roundInterval, 2*time.Millisecond)
			running := w.startClient(t, depotCount)
			measured, _, failures := measureCommits(running, running.commitCount/2)
			t.Logf("%+v, %.3f failures", measured, failures)
			for unit, value := range measured.listMetrics() {
				if bound := w.bounds.listMetrics()[unit]; value > bound {
					t.Errorf("a commit costs %.2f %s, expected at most %.2f", value, unit, bound)
				}
			}
		})
	}
}

// BenchmarkCommit has 218,000 objects at each of five replicas, which exceeds the processor's caches.
func BenchmarkCommit(b *testing.B) {
	const depotCount = 2000
	for _, w := range workloads {
		var running *client
		parent := b
		b.Run(w.name, func(b *testing.B) {
			if running == nil {
				running = w.startClient(parent, depotCount)
			}
			running.cluster.t = b
			commitCount := b.N
			if w.name == "PositionBatch" {
				commitCount = b.N/positionBatchSize*4 + 1 // as many objects as the others
			}
			b.ReportAllocs()
			measured, elapsed, failures := measureCommits(running, commitCount)
			for unit, value := range measured.listMetrics() {
				b.ReportMetric(value, unit)
			}
			b.ReportMetric(float64(elapsed), "ns/op")
			b.ReportMetric(failures, "failures/op")
		})
	}
}
