package storage

import (
	"math/rand/v2"
	"slices"
	"testing"
)

func TestSortMutationsOrdersABatchWithASortedPrefixOfAnyLength(t *testing.T) {
	const keyCount = 20
	for sortedCount := range keyCount + 1 {
		keys := rand.New(rand.NewPCG(1, uint64(sortedCount))).Perm(keyCount)
		slices.Sort(keys[:sortedCount])
		var batch Batch
		for _, key := range keys {
			batch.Mutations = append(batch.Mutations, Mutation{Key: []byte{byte(key)}})
		}
		batch.SortMutations()
		for index, mutation := range batch.Mutations {
			if int(mutation.Key[0]) != index {
				t.Fatalf("sorting the keys %v gave %v", keys, batch.Mutations)
			}
		}
	}
}
