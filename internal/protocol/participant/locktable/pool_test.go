package locktable

import (
	"fmt"
	"maps"
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/dalmoor-freight/qgraph/internal/base/wire"
)

// The tables open the same keys, and enough of them to resize the pool both ways.
func TestTablesThatShareAPoolHaveTheirOwnEntries(t *testing.T) {
	const tableCount, keyCount, ownerCount, keysPerOwner = 3, 10_000, 200, 200
	random, pool := rand.New(rand.NewPCG(1, 2)), new(Pool[*wire.Part, struct{}])
	var tables [tableCount]testTable
	var owners [tableCount][]*testOwner
	checkTable := func(index int) {
		t.Helper()
		expected := map[string]*Entry[*wire.Part, struct{}]{}
		for _, owner := range owners[index] {
			for _, entry := range owner.Entries {
				expected[entry.Key] = entry
			}
		}
		if !maps.Equal(maps.Collect(tables[index].All), expected) || tables[index].Len() != len(expected) {
			t.Fatalf("table %d has %d entries, which differ from the %d of its owners", index, tables[index].Len(), len(expected))
		}
		for number := range keyCount {
			if key := fmt.Sprint(number); tables[index].Find(key) != expected[key] {
				t.Fatalf("table %d finds %p for key %s, expected %p", index, tables[index].Find(key), key, expected[key])
			}
		}
	}
	for index := range tables {
		tables[index] = NewTable(pool)
		for range ownerCount {
			owner := tables[index].NewOwner(0, 0)
			for range keysPerOwner {
				tables[index].Open(owner, fmt.Sprint(random.IntN(keyCount)))
			}
			owners[index] = append(owners[index], owner)
		}
	}
	discarded, peakBucketCount := owners[0][0].Entries[0], len(pool.buckets)
	if tables[0].Discard(); discarded.Key != "" {
		t.Errorf("a discarded entry has the key %q, expected it to be erased", discarded.Key)
	}
	for index := 1; index < tableCount; index++ {
		checkTable(index)
		for len(owners[index]) > 1 {
			position := random.IntN(len(owners[index]))
			tables[index].Close(owners[index][position])
			owners[index] = slices.Delete(owners[index], position, position+1)
		}
	}
	if pool.Trim(); len(pool.buckets) >= peakBucketCount {
		t.Errorf("the pool has %d buckets for %d entries, expected fewer than its peak", len(pool.buckets), pool.openCount)
	}
	checkTable(1)
	checkTable(2)
}
