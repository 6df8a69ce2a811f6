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

func TestGenerationDoesNotGrowWithTheRateOfWrites(t *testing.T) {
	const limitBytes, entryBytes = 100_000, 3000
	var memory logMemory
	for range 1000 {
		if data := memory.allocate(entryBytes, limitBytes); len(data) != entryBytes {
			t.Fatalf("the entry has %d bytes, expected %d", len(data), entryBytes)
		}
	}
	if byteCount := memory[0].CountBytes(); byteCount > limitBytes || byteCount < limitBytes-entryBytes {
		t.Errorf("the generation has %d bytes, expected just under %d", byteCount, limitBytes)
	}
}
