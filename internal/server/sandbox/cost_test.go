//go:build !race

package sandbox

import (
	"archive/zip"
	"bytes"
	"context"
	"testing"

	"github.com/dalmoor-freight/qgraph/internal/client/txn"
)

// crossingCounter counts the calls of the host, each of which looks up its instance once.
type crossingCounter struct {
	context.Context
	count int
}

func (c *crossingCounter) Value(key any) any {
	if key == (instanceKey{}) {
		c.count++
	}
	return c.Context.Value(key)
}

// A reassignment reads four objects in two steps, reads the clock, and writes them.
func TestReassignmentStaysWithinItsCosts(t *testing.T) {
	const runCount, maxAllocations, maxCrossings = 100, 1, 13
	f, argument := newFixture(t), []byte("truck/10000 truck/10005 depot/7")
	requireNoError(t, f.runTransaction(func(tx *txn.Tx) error {
		reassign := func() {
			_, err := f.module.functions["reassign-binary"].Run(t.Context(), tx, "", argument)
			requireNoError(t, err)
		}
		requireNoError(t, putDepot(tx))
		reassign()
		idle := f.module.engine.idleInstances
		next := idle[len(idle)-1]
		counter := &crossingCounter{Context: next.hostContext}
		next.hostContext = counter
		reassign()
		if next.hostContext = counter.Context; counter.count == 0 || counter.count > maxCrossings {
			t.Errorf("a run called the host %d times, expected 1 to %d", counter.count, maxCrossings)
		}
		if count := testing.AllocsPerRun(runCount, reassign); count > maxAllocations {
			t.Errorf("a run made %v allocations on the host, expected at most %d", count, maxAllocations)
		}
		return nil
	}))
}

func TestMachineCodeFitsItsEstimate(t *testing.T) {
	module, err := loadSampleModule()
	requireNoError(t, err)
	archive, err := zip.NewReader(bytes.NewReader(module.machineCode), int64(len(module.machineCode)))
	requireNoError(t, err)
	var codeBytes int64
	for _, file := range archive.File {
		codeBytes += int64(file.UncompressedSize64)
	}
	if estimate := module.EstimateCodeBytes(); codeBytes < estimate/2 || codeBytes > estimate {
		t.Errorf("the machine code has %d bytes, expected at most the estimate of %d, and at least half", codeBytes, estimate)
	}
}
