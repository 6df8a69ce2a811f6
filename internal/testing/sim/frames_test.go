package sim

import (
	"fmt"
	"testing"
	"time"

	"github.com/dalmoor-freight/qgraph/internal/client/txn"
	"github.com/dalmoor-freight/qgraph/internal/protocol/node"
)

// Queries for watermarks would cost each pair of servers six frames a second.
func TestLargeClusterForgetsWithoutQueries(t *testing.T) {
	t.Parallel()
	var s *simulation
	contentionScenario{
		fleet: "large", serverCount: maxServerCount, clientCount: 20, rate: 400, duration: 4 * time.Second,
		hopLatency: dataCenterHop, syncLatency: dataCenterSync, prepare: func(prepared *simulation) { s = prepared },
	}.measure(t)
	forgotten, retained, queries := s.counters["records_forgotten"], s.counters["records_retained"], s.counters["watermark_queries"]
	if forgotten == 0 || retained > 0 || queries > 0 {
		t.Errorf("%d records were forgotten and %d retained, with %d watermark queries; expected all to be forgotten with none", forgotten, retained, queries)
	}
}

// A commit on one shard needs two Accept frames, two replies and three syncs. At these rates few commits share one, and the deferred
// work, invalidations and pings must add little to that.
func TestDeferredWorkSharesFramesAndSyncs(t *testing.T) {
	t.Parallel()
	for _, c := range []struct {
		serverCount               int
		rate, maxFrames, maxSyncs float64
	}{{5, 800, 5.7, 3.1}, {20, 5000, 6.2, 3.2}} {
		t.Run(fmt.Sprint(c.serverCount, " servers"), func(t *testing.T) {
			t.Parallel()
			s := newSimulation(1, nil)
			configureSize(c.serverCount, 2, 1024)(&s.config)
			s.config.limits, s.config.segmentBytes, s.config.flushDelay = node.DefaultLimits(1<<30), 1<<20, 10*time.Microsecond
			s.config.networkLatency, s.config.clientLatency, s.config.diskLatency = dataCenterHop, dataCenterHop, dataCenterSync
			t.Cleanup(s.stopTasks)
			s.startCluster()
			s.waitForConvergence()
			s.runFor(3 * time.Second) // for the transfers to the preferred leaders
			count := func() (frameCount, batchCount float64) {
				for _, v := range s.servers {
					batchCount += float64(v.processes[0].node.GetLogSequence())
				}
				return float64(s.sumCounter("batches_sent")), batchCount
			}
			var frames, syncs float64 // per commit after one second of load
			s.runAfter(time.Second, func() {
				earlierFrames, earlierBatches := count()
				s.runAfter(time.Second, func() {
					frameCount, batchCount := count()
					frames, syncs = (frameCount-earlierFrames)/c.rate, (batchCount-earlierBatches)/c.rate
				})
			})
			s.runOpenLoads(t, 2*time.Second, 1.1, &openLoad{rate: c.rate, draw: func() func(*txn.Tx) error {
				return rewriteObjects([]string{fmt.Sprint("object/", s.random.Uint64())})
			}})
			if t.Logf("%.2f frames and %.2f log batches per commit", frames, syncs); frames > c.maxFrames || syncs > c.maxSyncs {
				t.Errorf("expected at most %v frames between servers and %v log batches", c.maxFrames, c.maxSyncs)
			}
		})
	}
}
