package hashtable

import (
	"math/rand/v2"
	"testing"
)

func TestIncrementalFindsEveryValueWhileItGrowsInSmallSteps(t *testing.T) {
	var table Incremental[uint64]
	// Three values share each hash.
	find := func(value uint64) int {
		index := table.FindFirst(value / 3)
		for index >= 0 && *table.GetValue(index) != value {
			index = table.FindNext(index)
		}
		return index
	}
	random, expected, migratingCount := rand.New(rand.NewPCG(1, 2)), map[uint64]bool{}, 0
	for range 200_000 {
		value, currentCount := random.Uint64N(100_000), table.current.count
		index := find(value)
		if index >= 0 != expected[value] || table.Len() != len(expected) {
			t.Fatalf("value %d has index %d among %d, expected present = %t among %d", value, index, table.Len(), expected[value], len(expected))
		}
		if index >= 0 {
			table.DeleteSlot(index)
			delete(expected, value)
		} else {
			table.Add(value/3, value)
			expected[value] = true
		}
		if table.previous.count > 0 {
			migratingCount++
		}
		if table.current.count > currentCount+migrationStepCount+1 {
			t.Fatalf("one call moved %d values", table.current.count-currentCount)
		}
	}
	if migratingCount < 1000 || table.previous.slots != nil {
		t.Errorf("%d calls found a migration, and %d slots remain, expected thousands and 0", migratingCount, len(table.previous.slots))
	}
}
