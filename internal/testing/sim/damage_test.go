package sim

import "testing"

func runWithDamagedBlocks(t *testing.T, otherFaults ...string) {
	scenario{
		faults:    otherFaults,
		configure: func(c *config) { c.faults = append(c.faults, damagedBlockFault) },
		counters:  []string{"replicas_repaired"},
	}.run(t)
}

func TestDamagedBlocksAreRepairedUnderLoad(t *testing.T) { runWithDamagedBlocks(t) }

func TestDamagedBlocksDuringRestartsAndMoves(t *testing.T) {
	t.Parallel()
	runWithDamagedBlocks(t, "crash", "power_cut", "move")
}
