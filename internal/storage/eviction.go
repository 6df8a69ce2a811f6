package storage

import (
	"bytes"

	"github.com/dalmoor-freight/qgraph/internal/base/keyspace"
)

// Evict does a bounded amount of work towards dropping the disposable items and bringing the cache under its limit.
func (c *Cache) Evict() {
	c.evictDisposableItems()
	const maxSteps = 8192
	for steps, turns := 0, 0; steps < maxSteps && turns <= len(c.partitions) && c.usedBytes.Load() > c.limitBytes; steps++ {
		p := c.partitions[c.evictedPartition%len(c.partitions)]
		if c.evictedSlot >= p.items.CountSlots() {
			c.evictedPartition, c.evictedSlot, turns = c.evictedPartition+1, 0, turns+1
			continue
		}
		// Visiting the slots in order would leave the rest of the table crowded. An odd stride visits all.
		const stride = 0x9e3779b1
		index := int(uint32(c.evictedSlot) * stride & uint32(p.items.CountSlots()-1))
		c.evictedSlot++
		if _, s := p.items.GetSlot(index); s.isReferenced {
			s.isReferenced = false
		} else {
			p.evictIfStored(index)
		}
	}
}

// evictIfStored empties the slot at index, if the Store has its item.
func (p *Partition) evictIfStored(index int) {
	if _, s := p.items.GetSlot(index); s.item != nil && s.epoch <= p.cache.durableEpoch && !p.isLoading(s.item) {
		p.cache.usedBytes.Add(-s.item.countBytes())
		p.mutex.Lock()
		p.items.DeleteSlot(index)
		p.mutex.Unlock()
	}
}

// disposableItem is a change that is evicted after its checkpoint, even if the cache has room.
type disposableItem struct {
	partition *Partition
	item      item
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
		family, key := next.item.getColumnFamily(), string(next.item.getKey())
		if index := next.partition.items.findIndex(family, key, keyspace.HashKey(key)); index >= 0 {
			next.partition.evictIfStored(index)
		}
	}
	if c.disposable = c.disposable[count:]; len(c.disposable) == 0 {
		c.disposable = nil
	}
}

func (p *Partition) isLoading(it item) bool {
	return len(p.loads) > 0 && p.loads[loadKey{it.getColumnFamily(), string(it.getKey())}] != nil
}
