package bulk

import (
	"math/rand/v2"
	"testing"
)

func TestBatcherKeepsOrderInBoundedMemory(t *testing.T) {
	const shardCount, itemCount, itemBytes = 1024, 200_000, 8 << 10
	random, lastItems, emittedCount := rand.New(rand.NewPCG(1, 2)), make([]int, shardCount), 0
	batcher := NewBatcher(shardCount, func(shard uint32, items []int) bool {
		for _, item := range items {
			if item <= lastItems[shard] {
				t.Fatalf("shard %d got item %d after %d", shard, item, lastItems[shard])
			}
			lastItems[shard] = item
		}
		emittedCount += len(items)
		return true
	})
	for item := 1; item <= itemCount; item++ {
		if batcher.Add(random.Uint32N(shardCount), item, itemBytes); (item-emittedCount)*itemBytes > 2*maxBufferedBytes {
			t.Fatalf("%d items of %d bytes are buffered", item-emittedCount, itemBytes)
		}
	}
	if batcher.Flush(); emittedCount != itemCount {
		t.Errorf("%d items were emitted, expected %d", emittedCount, itemCount)
	}
}
