package bulk

import (
	"fmt"
	"math/rand/v2"
	"testing"

	"github.com/dalmoor-freight/qgraph/internal/base/keyspace"
)

const testShardCount = 1024

func TestBatcherKeepsOrderInBoundedMemory(t *testing.T) {
	const itemCount, keyCount, itemBytes = 200_000, 3000, 8 << 10
	type item struct{ key, number int }
	random, lastNumbers, emittedCount := rand.New(rand.NewPCG(1, 2)), make([]int, keyCount), 0
	batcher := NewBatcher(testShardCount, func(_ int, batches [][]item) bool {
		batchIndexes := map[int]int{} // by key
		for index, batch := range batches {
			for _, next := range batch {
				if other, found := batchIndexes[next.key]; found && other != index || next.number <= lastNumbers[next.key] {
					t.Fatalf("item %v follows item %d of its key, or is in a concurrent batch", next, lastNumbers[next.key])
				}
				lastNumbers[next.key], batchIndexes[next.key] = next.number, index
			}
			emittedCount += len(batch)
		}
		return true
	})
	for number := 1; number <= itemCount; number++ {
		key := random.IntN(keyCount)
		batcher.Add(fmt.Sprint(key), random.Uint64N(3), item{key, number}, itemBytes)
		if (number-emittedCount)*itemBytes > 2*maxBufferedBytes {
			t.Fatalf("%d items of %d bytes are buffered", number-emittedCount, itemBytes)
		}
	}
	if batcher.Flush(); emittedCount != itemCount {
		t.Errorf("%d items were emitted, expected %d", emittedCount, itemCount)
	}
}

func TestBatchesWriteManyObjectsPerShard(t *testing.T) {
	const itemCount = 500_000
	for groupCount, minObjectsPerShard := range map[int]float64{0: 150, 20_000: 6} {
		participantCount := 0
		batcher := NewBatcher(testShardCount, func(_ int, batches [][][2]uint32) bool {
			for _, batch := range batches {
				shards := map[uint32]bool{}
				for _, written := range batch {
					shards[written[0]], shards[written[1]] = true, true
				}
				if participantCount += len(shards); groupCount == 0 && len(shards) > 1 {
					t.Fatalf("a batch without groups writes %d shards", len(shards))
				}
			}
			return true
		})
		for index := range itemCount {
			key := fmt.Sprint("truck/", index)
			directory := keyspace.FindShard(key, testShardCount)
			group, shard := uint64(0), directory
			if groupCount > 0 {
				group = keyspace.HashGroup(fmt.Sprint(index % groupCount))
				shard = keyspace.FindGroupShard(group, testShardCount)
			}
			batcher.Add(key, group, [2]uint32{directory, shard}, 100)
		}
		batcher.Flush()
		ratio := float64(itemCount) / float64(participantCount)
		if t.Logf("%d groups: %.1f objects per participant", groupCount, ratio); ratio < minObjectsPerShard {
			t.Errorf("expected at least %.0f", minObjectsPerShard)
		}
	}
}
