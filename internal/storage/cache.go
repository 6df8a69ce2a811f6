package storage

import (
	"math/bits"
	"sync"
	"sync/atomic"

	"golang.org/x/sys/cpu"
)

// RunAsync runs work concurrently, then done on the caller's goroutine. If work fails, the server
// stops and done is not called.
type RunAsync func(work func() error, done func())

// itemOverheadBytes is an item's share of the table and of the lists of changes.
const itemOverheadBytes = 32

// Cache is a write-back cache over a Store. Changes reach the Store only in checkpoints, so repeated
// writes of an object cost one store write. Different partitions may be read and written concurrently; the
// methods of the Cache, and Partition.Close, need exclusive access.
type Cache struct {
	store             Store
	runAsync          RunAsync
	limitBytes        int64
	segmentLimitBytes int
	partitions        []*Partition

	// Changes belong to the current epoch until a checkpoint freezes them.
	epoch, durableEpoch uint32
	frozenBytes         int64
	frozen              *FrozenChanges // nil between checkpoints
	disposable          []disposableItem

	readsAhead     bool
	readAheadCount int // chunks in progress

	_ cpu.CacheLinePad
	// usedBytes is all memory. Of it, garbageBytes are removed items that no checkpoint needs, dirtyBytes are the
	// changes of the current epoch, and cursorBytes are the cursors' copies.
	usedBytes, garbageBytes, dirtyBytes, cursorBytes atomic.Int64

	mutex         sync.Mutex
	segmentOwners []*Partition // the partition of each segment, oldest first
}

// NewCache returns an empty cache of about limitBytes.
func NewCache(store Store, limitBytes int, runAsync RunAsync) *Cache {
	c := &Cache{store: store, runAsync: runAsync, epoch: 1}
	c.SetLimitBytes(limitBytes)
	return c
}

// OpenPartition returns the partition of a shard's generation.
func (c *Cache) OpenPartition(shard uint32, generation uint64) *Partition {
	p := &Partition{cache: c, prefix: EncodePartitionPrefix(shard, generation)}
	c.partitions = append(c.partitions, p)
	return p
}

func (c *Cache) recordSegment(owner *Partition, segmentBytes int) {
	c.usedBytes.Add(int64(segmentBytes))
	c.mutex.Lock()
	defer c.mutex.Unlock()
	c.segmentOwners = append(c.segmentOwners, owner)
}

// SetLimitBytes changes the limit. Evict then brings the cache under it.
func (c *Cache) SetLimitBytes(limitBytes int) {
	c.limitBytes = int64(limitBytes)
	// The unused ends of the newest segments of 1,024 partitions then take about 3% of limitBytes.
	c.segmentLimitBytes = min(max(1<<bits.Len(uint(limitBytes>>15)), minSegmentBytes), maxSegmentBytes)
}

// GetLimitBytes returns the current limit.
func (c *Cache) GetLimitBytes() int { return int(c.limitBytes) }

// GetUsedBytes returns the memory of the cache.
func (c *Cache) GetUsedBytes() int { return int(c.usedBytes.Load()) }

// HasChanges reports whether the next checkpoint would write any item.
func (c *Cache) HasChanges() bool { return c.dirtyBytes.Load() > 0 }

// GetDirtyBytes returns the size of the changes that no checkpoint has frozen.
func (c *Cache) GetDirtyBytes() int { return int(c.dirtyBytes.Load()) }

// GetFilledFraction returns the part of the room beside the frozen changes that later changes take. It exceeds 1 if IsFull.
func (c *Cache) GetFilledFraction() float64 {
	return float64(c.dirtyBytes.Load()+1) / max(float64(c.limitBytes-c.frozenBytes+1), 0.5)
}

// IsFull reports whether the changes that the Store lacks exceed the cache's limit.
func (c *Cache) IsFull() bool { return c.dirtyBytes.Load()+c.frozenBytes > c.limitBytes }
