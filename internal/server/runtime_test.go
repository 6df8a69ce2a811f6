package server

import "testing"

func TestCacheGetsMostOfTheMemoryAndYieldsItToTheRestOfTheHeap(t *testing.T) {
	const memoryBytes = 4 << 30
	if limitBytes := computeCacheLimit(memoryBytes, 0, 100<<20); limitBytes < memoryBytes*3/5 {
		t.Errorf("the cache gets %d of %d bytes, expected three fifths", limitBytes, memoryBytes)
	}
	for _, functionBytes := range []int{0, 1 << 30} {
		heapLimit := computeHeapLimit(memoryBytes, functionBytes)
		for otherBytes := 0; otherBytes < heapLimit*7/10; otherBytes += 64 << 20 {
			if limitBytes := computeCacheLimit(memoryBytes, functionBytes, otherBytes); limitBytes+otherBytes > heapLimit*6/7 {
				t.Errorf("a cache of %d bytes and %d other bytes leave no headroom in %d", limitBytes, otherBytes, heapLimit)
			}
		}
	}
}

func TestCacheThatAReplayHasFilledIsNotTakenForOtherMemory(t *testing.T) {
	var pacer heapPacer
	if pacer.recordSample(1100<<20, 1000<<20, 7); pacer.otherBytes != 100<<20 {
		t.Errorf("otherBytes is %d MiB, expected 100", pacer.otherBytes>>20)
	}
}
