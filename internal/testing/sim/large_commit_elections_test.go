package sim

import (
	"errors"
	"fmt"
	"testing"
	"time"

	"github.com/dalmoor-freight/qgraph/internal/client/txn"
	"github.com/dalmoor-freight/qgraph/internal/protocol/node"
	"github.com/dalmoor-freight/qgraph/internal/testing/knownbug"
)

// A server sends no heartbeat until it has encoded what one flush sends. The first cost with an election ends the test.
func TestCommitOf15MebibytesOnSlowProcessorsCausesNoElection(t *testing.T) {
	t.Parallel()
	writeObjects := func(tx *txn.Tx) (err error) {
		for index := range (15 << 20) / largeValueBytes {
			err = errors.Join(err, tx.Put(fmt.Sprint("large/", index), buildLargeValue(1)))
		}
		return err
	}
	var violation error
	for perKiB := 20 * time.Microsecond; perKiB <= 40*time.Microsecond && violation == nil; perKiB += 10 * time.Microsecond {
		s := newQuietSimulation(1, nil, 16)
		configureSize(5, 2, 16)(&s.config)
		s.config.limits, s.config.takesSnapshots = node.DefaultLimits(1<<30), false
		result := s.runScript(func() {
			s.waitForConvergence()
			s.runFor(3 * time.Second)
			electionCount := s.sumCounter("elections")
			s.config.cpu = cpuModel{perKiB: perKiB}
			if err := s.runTransaction(nil, livenessTimeout, writeObjects); err != nil {
				s.failf("the commit returned: %w", err)
			}
			s.runFor(time.Second)
			s.config.cpu = cpuModel{}
			if count := s.sumCounter("elections") - electionCount; count > 0 {
				violation = fmt.Errorf("%d elections at %v per KiB sent, expected none", count, perKiB)
			}
		})
		if result.Err != nil {
			t.Fatalf("at %v per KiB sent: %v", perKiB, result.Err)
		}
	}
	knownbug.ExpectFailure(t, violation)
}
