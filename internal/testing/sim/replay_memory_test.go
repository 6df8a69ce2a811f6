package sim

import (
	"fmt"
	"testing"
	"time"

	"github.com/dalmoor-freight/qgraph/internal/client/txn"
	"github.com/dalmoor-freight/qgraph/internal/protocol/node"
	"github.com/dalmoor-freight/qgraph/internal/testing/knownbug"
)

// Each commit is a small delta in the write-ahead log, and a whole object in the change log, where most have expired.
func TestReplayBuffersABoundedAmountOfChanges(t *testing.T) {
	t.Parallel()
	const objectBytes, commitCount, retainedBytes, maxBytes = 50_000, 400, 1 << 20, 6 << 20
	checkRestart := func(hasCheckpoint bool) (violation error) {
		s := newQuietSimulation(1, nil, 1)
		s.config.limits, s.config.feed.retention = node.DefaultLimits(64<<20), nil
		s.config.limits.CheckpointInterval = time.Hour
		t.Cleanup(s.stopTasks)
		s.startCluster()
		s.setRetention(newRetention(72*time.Hour, retainedBytes))
		s.runFor(time.Second)
		s.mustCommit(t, func(tx *txn.Tx) error { return tx.Put("key", make([]byte, objectBytes)) })
		for range commitCount {
			s.mustCommit(t, appendToValues("x", "key"))
		}
		s.runFor(5 * time.Second)
		_, followers := (&feedScript{simulation: s}).findRoles()
		restarted := followers[0]
		if hasCheckpoint {
			s.saveCheckpoint(restarted)
		}
		previousBytes := getGauge(restarted, "change_log_bytes")
		s.killServer(restarted, false, time.Hour)
		p, err := s.openProcess(restarted, restarted.disk)
		if err != nil || previousBytes > maxBytes {
			t.Fatalf("the change log had %d bytes, and the restart returned %v", previousBytes, err)
		}
		if bufferedBytes := p.node.GetBufferedChangeBytes(); bufferedBytes > maxBytes {
			violation = fmt.Errorf("the replay has buffered %d bytes of changes, expected at most %d; the whole log had %d", bufferedBytes, maxBytes, previousBytes)
		}
		return violation
	}
	if err := checkRestart(true); err != nil {
		t.Fatalf("after a checkpoint: %v", err)
	}
	knownbug.ExpectFailure(t, checkRestart(false))
}
