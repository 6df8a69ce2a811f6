package hashtable

import (
	"maps"
	"math/rand/v2"
	"testing"
)

func findSlot(table *Table[uint64, int], hash, key uint64) int {
	for index := table.FindFirst(hash); index >= 0; index = table.FindNext(index) {
		if slotKey, _ := table.GetSlot(index); slotKey == key {
			return index
		}
	}
	return -1
}

func TestTableMatchesMap(t *testing.T) {
	for _, hashCount := range []uint64{7, 1 << 20} { // 7 makes long runs of collisions
		var table Table[uint64, int]
		expected, random := map[uint64]int{}, rand.New(rand.NewPCG(1, hashCount))
		for step := 1; step <= 40000; step++ {
			key, isGrowing := random.Uint64N(500), step/5000%2 == 0
			hash := key % hashCount
			table.Prefetch(hash)
			if value := table.Get(hash, key); value != expected[key] {
				t.Fatalf("step %d: Get(%d) = %d, expected %d", step, key, value, expected[key])
			}
			index := findSlot(&table, hash, key)
			if (index >= 0) != (expected[key] != 0) {
				t.Fatalf("step %d: key %d is in slot %d, and its expected value is %d", step, key, index, expected[key])
			}
			switch isAdding, usesSlots := isGrowing && random.IntN(4) > 0, step%2 == 0; {
			case isAdding && usesSlots && index < 0:
				expected[key] = *table.Add(hash, key, step)
			case isAdding:
				table.Set(hash, key, step)
				expected[key] = step
			case usesSlots:
				shouldDelete := func(other uint64, _ int) bool { return other%hashCount == hash && other/64 == key/64 }
				table.DeleteFunc(hash, shouldDelete)
				maps.DeleteFunc(expected, shouldDelete)
			default:
				table.Delete(hash, key)
				delete(expected, key)
			}
			if step%100 == 0 && (table.Len() != len(expected) || !maps.Equal(maps.Collect(table.All), expected)) {
				t.Fatalf("step %d: the table has %d keys and differs from the map of %d", step, table.Len(), len(expected))
			}
		}
		if len(table.slots) > 4*minSlotCount {
			t.Errorf("a table of %d keys has kept %d slots", table.Len(), len(table.slots))
		}
	}
}
