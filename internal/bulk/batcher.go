// Package bulk writes many objects in one-shard transactions, each of which is a single log entry.
package bulk

import "math/rand/v2"

const (
	// meanBatchSize is the mean number of items in a full batch.
	meanBatchSize    = 256
	maxBatchBytes    = 1 << 20
	maxBufferedBytes = 64 << 20
)

// Batcher groups items by shard, in bounded memory. It keeps the order of each shard's items.
type Batcher[Item any] struct {
	batches       []batch[Item] // by shard
	bufferedBytes int
	emit          func(shard uint32, items []Item) bool
}

type batch[Item any] struct {
	items []Item
	bytes int
}

// NewBatcher returns a Batcher that passes each batch to emit, which returns false to stop.
func NewBatcher[Item any](shardCount uint32, emit func(shard uint32, items []Item) bool) *Batcher[Item] {
	return &Batcher[Item]{batches: make([]batch[Item], shardCount), emit: emit}
}

// Add buffers item, and returns false if emit has.
func (b *Batcher[Item]) Add(shard uint32, item Item, sizeBytes int) bool {
	current := &b.batches[shard]
	if current.items == nil { // random sizes keep the shards from filling at the same time
		current.items = make([]Item, 0, meanBatchSize/2+rand.IntN(meanBatchSize))
	}
	current.items, current.bytes = append(current.items, item), current.bytes+sizeBytes
	b.bufferedBytes += sizeBytes
	// Past the limit a shard emits once it has its share, so the total stays below twice the limit.
	isOverLimit := b.bufferedBytes > maxBufferedBytes && current.bytes*len(b.batches) >= maxBufferedBytes
	if len(current.items) == cap(current.items) || current.bytes >= maxBatchBytes || isOverLimit {
		return b.flushShard(shard)
	}
	return true
}

// Flush emits every buffered item, and returns false if emit has.
func (b *Batcher[Item]) Flush() bool {
	for shard := range b.batches {
		if b.batches[shard].items != nil && !b.flushShard(uint32(shard)) {
			return false
		}
	}
	return true
}

func (b *Batcher[Item]) flushShard(shard uint32) bool {
	full := b.batches[shard]
	b.batches[shard], b.bufferedBytes = batch[Item]{}, b.bufferedBytes-full.bytes
	return b.emit(shard, full.items)
}
