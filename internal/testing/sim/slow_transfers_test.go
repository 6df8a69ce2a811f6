package sim

import (
	"io"
	"testing"
)

func TestTransfersOf64KibibytesPerSecondUnderRandomFaults(t *testing.T) {
	t.Parallel()
	counters := runSeeds(t, max(*seedCount/4, 1), func(seed uint64, trace io.Writer) Result {
		s := newSimulation(seed, trace)
		s.config.transferBytesPerSecond = 64 << 10
		return s.runScript(func() { s.runFor(s.config.faultPhase) })
	})
	if counters["checkpoints_installed"] == 0 {
		t.Error("no checkpoint was installed")
	}
}
