package sim

import (
	"errors"
	"fmt"
	"strings"
	"testing"
	"time"

	"github.com/dalmoor-freight/qgraph/internal/base/wire"
	"github.com/dalmoor-freight/qgraph/internal/client/txn"
	"github.com/dalmoor-freight/qgraph/internal/protocol/node"
	"github.com/dalmoor-freight/qgraph/internal/testing/knownbug"
)

// On these slow processors, 4,000 entries stall an event loop for seconds, as 100,000 do on a starved real server. The first cost
// with a failure ends the test.
func TestWriteOfManyIndexEntriesCommitsOrIsRefused(t *testing.T) {
	t.Parallel()
	const timeout, minPerKiB = 45 * time.Second, 16 * time.Millisecond
	checkWrite := func(elementCount int, perKiB time.Duration) (violation error) {
		s := newQuietSimulation(1, nil, 16)
		configureSize(5, 2, 16)(&s.config)
		s.config.limits, s.config.takesSnapshots = node.DefaultLimits(1<<30), false
		t.Cleanup(s.stopTasks)
		s.startCluster()
		s.runFor(3 * time.Second)
		(&indexAdministration{simulation: s, pageSize: 64}).runToCompletion("the builds",
			&wire.IndexRequest{Create: &wire.IndexDefinition{Name: "parcels", Prefix: "manifest/", Fields: []string{"parcels[]"}}},
			&wire.IndexRequest{Create: &wire.IndexDefinition{Name: "unique", Prefix: "manifest/", Fields: []string{"parcels[]"}, IsUnique: true}})
		s.config.cpu = cpuModel{perKiB: perKiB}
		value, runCount := []byte(`{"parcels":[`+strings.Join(listNumberedKeys("1", elementCount), ",")+`]}`), 0
		err := s.runTransaction(nil, timeout, func(tx *txn.Tx) error {
			runCount++
			return tx.Put("manifest/1", value)
		})
		if err != nil && !errors.Is(err, txn.ErrTooLarge) {
			violation = fmt.Errorf("after %d runs, the write of %d elements returned: %w", runCount, elementCount, err)
		}
		return violation
	}
	if err := checkWrite(20, minPerKiB); err != nil {
		t.Fatal(err)
	}
	var violation error
	for perKiB := minPerKiB; perKiB <= 8*minPerKiB && violation == nil; perKiB *= 2 {
		violation = checkWrite(2000, perKiB)
	}
	knownbug.ExpectFailure(t, violation)
}
