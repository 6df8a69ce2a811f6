package storage

import (
	"bytes"

	"github.com/dalmoor-freight/qgraph/internal/base/keyspace"
)

// evictionStepBytes is how much one call of Evict cleans, unless the cache is far above its limit.
const evictionStepBytes = 256 << 10

// Evict does a bounded amount of work towards dropping the disposable items and bringing the cache under its limit.
// It cleans the oldest segments, so eviction is first in, first out with a second chance.
func (c *Cache) Evict() {
	c.evictDisposableItems()
	budgetBytes := evictionStepBytes + max(int(c.usedBytes.Load()-c.limitBytes), 0)/4
	for budgetBytes = min(budgetBytes, 32*evictionStepBytes); budgetBytes > 0 && c.needsCleaning(); {
		p := c.segmentOwners[0]
		c.segmentOwners[0], c.segmentOwners = nil, c.segmentOwners[1:]
		// If a fifth of the limit is garbage, dropping that makes enough room.
		mayEvict := 5*(c.usedBytes.Load()-c.garbageBytes.Load()) > 4*c.limitBytes && c.usedBytes.Load() > c.limitBytes
		budgetBytes -= p.cleanOldestSegment(mayEvict)
	}
}

// needsCleaning is true if half of the memory is garbage, or if the cache is above its limit and an eighth of it can be freed.
func (c *Cache) needsCleaning() bool {
	usedBytes := c.usedBytes.Load()
	neededBytes := c.dirtyBytes.Load() + c.frozenBytes + c.cursorBytes.Load()
	return len(c.segmentOwners) > 0 && (2*c.garbageBytes.Load() > usedBytes || usedBytes > c.limitBytes && 8*neededBytes < 7*usedBytes)
}

// cleanOldestSegment moves the items that stay to the end of the arena, and returns the size of the segment.
func (p *Partition) cleanOldestSegment(mayEvict bool) (segmentBytes int) {
	p.detachCursors()
	p.mutex.Lock()
	defer p.mutex.Unlock()
	segmentBytes = p.items.removeOldestSegment(func(it item, l location) {
		switch {
		case it.hasFlag(removedFlag) && p.isFrozen(it):
			p.moveItem(it)
		case it.hasFlag(removedFlag):
			p.addGarbage(-it.getSize())
		case mayEvict && !it.hasFlag(referencedFlag) && p.isEvictable(it):
			p.deleteSlot(p.items.findSlot(it, l))
		default:
			if mayEvict {
				it.clearFlag(referencedFlag)
			}
			*p.items.getSlot(p.items.findSlot(it, l)) = p.moveItem(it)
		}
	})
	p.cache.usedBytes.Add(-int64(segmentBytes))
	return segmentBytes
}

// moveItem copies it to the end of the arena, and updates the list of changes that has it.
func (p *Partition) moveItem(it item) location {
	moved, l := p.allocate(len(it))
	copy(moved, it)
	if it.getEpoch() == p.cache.epoch {
		p.dirty[it.getField(changeIndexOffset)] = l
	} else if p.isFrozen(it) {
		p.frozen[it.getField(changeIndexOffset)] = l
	}
	return l
}

// isEvictable is true if the Store has it, and no load could replace it with an older value.
func (p *Partition) isEvictable(it item) bool {
	isLoading := len(p.loads) > 0 && p.loads[loadKey{it.getColumnFamily(), string(it.getKey())}] != nil
	return it.getEpoch() <= p.cache.durableEpoch && !isLoading
}

func (p *Partition) deleteSlot(slotIndex int) {
	p.items.slots.DeleteSlot(slotIndex)
	p.cache.usedBytes.Add(-itemOverheadBytes)
}

// disposableItem is a change that is evicted after its checkpoint, even if the cache has room.
type disposableItem struct {
	partition *Partition
	hash      uint64
}

// isDisposable is true of deletions, outcome records and system objects such as idempotency records. They are
// rarely read again, and would otherwise fill the cache of a server whose live data does not grow.
func (it item) isDisposable() bool {
	return it.getValue() == nil || it.getColumnFamily() == Records || bytes.HasPrefix(it.getKey(), []byte(keyspace.SystemPrefix))
}

func (c *Cache) evictDisposableItems() {
	const maxItemCount = 256
	count := min(len(c.disposable), maxItemCount)
	for _, next := range c.disposable[:count] {
		next.partition.evictIfDisposable(next.hash)
	}
	if c.disposable = c.disposable[count:]; len(c.disposable) == 0 {
		c.disposable = nil
	}
}

func (p *Partition) evictIfDisposable(hash uint64) {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	for index := p.items.slots.FindFirst(hash); index >= 0; index = p.items.slots.FindNext(index) {
		if it := p.items.getItem(*p.items.getSlot(index)); it.isDisposable() && p.isEvictable(it) {
			it.setFlag(removedFlag)
			p.addGarbage(it.getSize())
			p.deleteSlot(index)
			return
		}
	}
}
