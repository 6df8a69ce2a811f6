package buffer

import (
	"bytes"
	"math/rand/v2"
	"testing"
)

func isPoisoned(data []byte) bool { return bytes.Count(data, []byte{poisonByte}) == len(data) }

func TestReleasedMemoryIsPoisoned(t *testing.T) {
	for _, size := range []int{1, 3000, maxSharedBytes + 1, maxKeptBytes + 1} {
		var arena Arena
		reset, pooled, allocated := make([]byte, size), Clone(make([]byte, size)), arena.Clone(make([]byte, size))
		Reset(reset)
		Put(pooled)
		arena.Reset()
		if !isPoisoned(reset) || !isPoisoned(pooled) || !isPoisoned(allocated) {
			t.Errorf("size %d: poisoned after Reset %t, Put %t, Arena.Reset %t", size, isPoisoned(reset), isPoisoned(pooled), isPoisoned(allocated))
		}
	}
}

func TestArenaAllocationsDoNotOverlap(t *testing.T) {
	random := rand.New(rand.NewPCG(1, 2))
	var arena Arena
	for range 5 {
		var allocations [][]byte
		totalBytes := 0
		for index := range 200 {
			size := random.IntN(1 << random.IntN(17))
			allocations, totalBytes = append(allocations, arena.Clone(bytes.Repeat([]byte{byte(index)}, size))), totalBytes+size
		}
		for index, data := range allocations {
			if bytes.Count(data, []byte{byte(index)}) != len(data) || cap(data) != len(data) {
				t.Fatalf("allocation %d of %d bytes has changed, or has the capacity %d", index, len(data), cap(data))
			}
		}
		if arena.CountBytes() != totalBytes {
			t.Fatalf("CountBytes is %d, expected %d", arena.CountBytes(), totalBytes)
		}
		arena.Reset()
	}
}

func TestGrowKeepsContents(t *testing.T) {
	var data, expected []byte
	for index := range 40 {
		part := bytes.Repeat([]byte{byte(index)}, index*index*index)
		data, expected = append(Grow(data, len(part)), part...), append(expected, part...)
	}
	if !bytes.Equal(data, expected) {
		t.Error("the contents have changed")
	}
}
