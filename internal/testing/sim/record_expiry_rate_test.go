package sim

import (
	"fmt"
	"testing"
	"time"

	"github.com/dalmoor-freight/qgraph/internal/client/txn"
	"github.com/dalmoor-freight/qgraph/internal/protocol/node"
)

// One shard gets about 4,000 commits a second that are never acknowledged, as all HTTP and gRPC commits.
// All limits are the defaults, except that outcomes are retained for 3 s instead of 24 hours.
func TestExpiryMatchesRateOfUnacknowledgedCommits(t *testing.T) {
	const writerCount, commitInterval, retention = 40, 10 * time.Millisecond, 3 * time.Second
	const latency = 200 * time.Microsecond
	t.Parallel()
	s := newSimulation(1, nil)
	configureSize(3, 1, 1)(&s.config)
	s.config.networkLatency, s.config.clientLatency, s.config.diskLatency, s.config.flushDelay = latency, latency, latency, latency
	s.config.limits, s.config.segmentBytes = node.DefaultLimits(2<<30), 1<<20
	s.config.limits.OutcomeRetention, s.config.acknowledgementLoss = retention, 1
	t.Cleanup(s.stopTasks)
	s.startCluster()
	c := s.addClient(0)
	for writer := range writerCount {
		s.startTask(func(t *task) {
			for t.sleep(commitInterval-s.now%commitInterval) == nil {
				_ = c.engine.Run(t, txn.Options{}, func(tx *txn.Tx) error { return tx.Put(fmt.Sprint("k", writer), nil) })
			}
		})
	}
	s.runFor(25 * time.Second)
	counters := s.waitForLeader(0).node.GetStatus().Counters
	retainedCount, expiredCount := counters["records_retained"], counters["records_expired"]
	if expected := uint64(writerCount * retention / commitInterval); retainedCount < 6*expected || retainedCount-expiredCount > expected {
		t.Errorf("%d outcome records were stored and %d expired, expected at most %d to remain", retainedCount, expiredCount, expected)
	}
}
