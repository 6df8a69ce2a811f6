// Package bulk writes many objects in transactions that each touch few shards.
package bulk

import (
	"math/rand/v2"
	"slices"

	"github.com/dalmoor-freight/qgraph/internal/base/keyspace"
)

// Objects without a group go into one-shard batches, each of which is a single log entry. An object with a group
// writes its directory shard and the group's, and few objects share both. So the directory shards are divided into
// blocks, and a batch has objects of one block whose groups are on adjacent shards (journal/movable-objects.md).
const (
	// BlockCount is the most blocks that a Batcher has.
	BlockCount = 16
	// A full block has meanItemsPerShard items for each of its directory shards.
	meanItemsPerShard = 256
	maxBatchSize      = 1024
	maxBatchBytes     = 1 << 20
	maxBufferedBytes  = 64 << 20
)

// Batcher groups items into batches, in bounded memory.
type Batcher[Item any] struct {
	shardCount    uint32
	blocks        []block[Item]
	bufferedBytes int
	emit          func(blockIndex int, batches [][]Item) bool
}

type block[Item any] struct {
	entries []entry[Item]
	bytes   int
}

type entry[Item any] struct {
	item    Item
	keyHash uint64
	// destination is the directory shard of an item without a group, or else the shard count plus the group's shard.
	destination uint32
	sizeBytes   int32
}

// NewBatcher returns a Batcher that passes batches to emit, which returns false to stop. The batches of one call
// have distinct keys. Those of a later call with the same blockIndex may repeat them.
func NewBatcher[Item any](shardCount uint32, emit func(blockIndex int, batches [][]Item) bool) *Batcher[Item] {
	return &Batcher[Item]{shardCount: shardCount, blocks: make([]block[Item], min(shardCount, BlockCount)), emit: emit}
}

// Add buffers the item of key, and returns false if emit has. group is a keyspace.HashGroup.
func (b *Batcher[Item]) Add(key string, group uint64, item Item, sizeBytes int) bool {
	directory := keyspace.FindShard(key, b.shardCount)
	if group == 0 {
		return b.addEntry(directory, entry[Item]{item, keyspace.HashKey(key), directory, int32(sizeBytes)})
	}
	return b.addEntry(directory, entry[Item]{item, keyspace.HashKey(key), b.shardCount + keyspace.FindGroupShard(group, b.shardCount), int32(sizeBytes)})
}

// AddAt is Add for an object that is expected to exist on shard, so that its directory needs no write. Its key must not repeat.
func (b *Batcher[Item]) AddAt(key string, shard uint32, item Item, sizeBytes int) bool {
	return b.addEntry(shard, entry[Item]{item, keyspace.HashKey(key), shard, int32(sizeBytes)})
}

// addEntry adds to the block of shard.
func (b *Batcher[Item]) addEntry(shard uint32, added entry[Item]) bool {
	index, sizeBytes := int(shard)%len(b.blocks), int(added.sizeBytes)
	current := &b.blocks[index]
	if current.entries == nil { // random sizes keep the blocks from filling at the same time
		meanSize := meanItemsPerShard * int(b.shardCount) / len(b.blocks)
		current.entries = make([]entry[Item], 0, meanSize/2+rand.IntN(meanSize))
	}
	current.entries = append(current.entries, added)
	current.bytes, b.bufferedBytes = current.bytes+sizeBytes, b.bufferedBytes+sizeBytes
	// Past the limit a block emits once it has its share, so the total stays below twice the limit.
	isOverLimit := b.bufferedBytes > maxBufferedBytes && current.bytes*len(b.blocks) >= maxBufferedBytes
	if len(current.entries) == cap(current.entries) || isOverLimit {
		return b.flushBlock(index)
	}
	return true
}

// Flush emits every buffered item, and returns false if emit has.
func (b *Batcher[Item]) Flush() bool {
	for index := range b.blocks {
		if b.blocks[index].entries != nil && !b.flushBlock(index) {
			return false
		}
	}
	return true
}

func (b *Batcher[Item]) flushBlock(index int) bool {
	entries := b.blocks[index].entries
	b.blocks[index], b.bufferedBytes = block[Item]{}, b.bufferedBytes-b.blocks[index].bytes
	var batches [][]Item
	batchBytes, isShared := 0, false // of the last batch, which is shared if it has objects with groups
	isFull := func() bool { return len(batches[len(batches)-1]) >= maxBatchSize || batchBytes >= maxBatchBytes }
	for destination, bucket := range b.splitByDestination(entries) {
		if len(bucket.entries) == 0 {
			continue
		}
		if !isShared || len(batches[len(batches)-1])+len(bucket.entries) > maxBatchSize || batchBytes+bucket.bytes > maxBatchBytes {
			batches, batchBytes = append(batches, nil), 0
		}
		isShared = uint32(destination) >= b.shardCount
		for _, e := range bucket.entries {
			if isFull() { // the rest of the bucket may repeat keys
				if !b.emit(index, batches) {
					return false
				}
				batches, batchBytes = [][]Item{nil}, 0
			}
			batches[len(batches)-1] = append(batches[len(batches)-1], e.item)
			batchBytes += int(e.sizeBytes)
		}
	}
	return b.emit(index, batches)
}

// splitByDestination keeps the entries of each key in order, at the destination of the first.
func (b *Batcher[Item]) splitByDestination(entries []entry[Item]) []block[Item] {
	buckets := make([]block[Item], 2*b.shardCount)
	var destinations map[uint64]uint32 // by key hash; without groups a key has only one destination
	if slices.ContainsFunc(entries, func(e entry[Item]) bool { return e.destination >= b.shardCount }) {
		destinations = make(map[uint64]uint32, len(entries))
	}
	for _, e := range entries {
		if first, found := destinations[e.keyHash]; found {
			e.destination = first
		} else if destinations != nil {
			destinations[e.keyHash] = e.destination
		}
		bucket := &buckets[e.destination]
		bucket.entries, bucket.bytes = append(bucket.entries, e), bucket.bytes+int(e.sizeBytes)
	}
	return buckets
}
