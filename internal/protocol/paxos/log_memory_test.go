package paxos

import "testing"

func TestGenerationIsReusedOnlyAfterItsRecordsAreSynced(t *testing.T) {
	for syncedSequence, isIntactExpected := range map[uint64]bool{6: true, 7: false} {
		var memory logMemory
		record := memory[0].Clone([]byte("record"))
		memory[0].logSequence = 7
		for sweepCount := range generationCount {
			if string(record) != "record" {
				t.Fatalf("the record was released after %d sweeps", sweepCount)
			}
			memory.rotate(syncedSequence)
		}
		if isIntact := string(record) == "record"; isIntact != isIntactExpected {
			t.Errorf("synced sequence %d: the record of batch 7 is intact: %t, expected %t", syncedSequence, isIntact, isIntactExpected)
		}
	}
}
