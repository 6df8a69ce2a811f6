package storage

import (
	"bytes"
	"slices"
	"sync/atomic"

	"github.com/dalmoor-freight/qgraph/internal/base/prefetch"
)

// prefetchDistance is how many items a checkpoint prefetches ahead of the one that it reads.
const prefetchDistance = 8

// FrozenChanges is the items that a checkpoint writes. Its methods may run on any goroutine.
type FrozenChanges struct {
	partitions  []*Partition
	changeCount int
	listedCount atomic.Int64
	disposable  []disposableItem
}

// Freeze starts a checkpoint of all changes so far, in time proportional to the partition count. One checkpoint
// runs at a time.
func (c *Cache) Freeze() *FrozenChanges {
	f := &FrozenChanges{}
	for _, p := range c.partitions {
		if len(p.dirty) > 0 {
			p.frozen, p.dirty, f.partitions = p.dirty, nil, append(f.partitions, p)
			f.changeCount += len(p.frozen)
			for index := range p.allPageIndexes {
				index.frozen, index.dirty = index.dirty, changeIndex{}
			}
		}
	}
	slices.SortFunc(f.partitions, func(a, b *Partition) int { return bytes.Compare(a.prefix, b.prefix) })
	c.frozen, c.frozenBytes = f, c.dirtyBytes.Swap(0)
	c.epoch++
	return f
}

// FinishCheckpoint reports that the Store has the frozen changes.
func (c *Cache) FinishCheckpoint() {
	for _, p := range c.frozen.partitions {
		p.addGarbage(p.supersededBytes)
		p.frozen, p.supersededBytes = nil, 0
		for index := range p.allPageIndexes {
			index.frozen.discard(c)
		}
	}
	c.disposable, c.frozen, c.frozenBytes, c.durableEpoch = c.frozen.disposable, nil, 0, c.epoch-1
}

// GetProgress returns the fraction of the changes that All has listed.
func (f *FrozenChanges) GetProgress() float64 {
	return float64(f.listedCount.Load()+1) / float64(f.changeCount+1)
}

// All lists the changes in key order, for Batch.Items. It needs memory for only one partition at a time.
func (f *FrozenChanges) All(yield func(Mutation) bool) {
	var sorter itemSorter
	var items []item
	var key []byte
	f.disposable = nil
	f.listedCount.Store(0)
	for _, p := range f.partitions {
		items = p.appendFrozenItems(items[:0])
		entries := sorter.sortItems(items)
		for position, entry := range entries {
			it := items[entry.index]
			prefetch.Head(items[entries[min(position+prefetchDistance, len(entries)-1)].index])
			if it.isDisposable() {
				f.disposable = append(f.disposable, disposableItem{p, it.computeHash()})
			}
			key = append(p.appendStoreKey(key[:0], it.getColumnFamily(), ""), it.getKey()...)
			if !yield(Mutation{Key: key, Value: it.getValue()}) {
				return
			}
			f.listedCount.Add(1)
		}
		clear(items)
	}
}

// appendFrozenItems holds the mutex in short turns, because the partition's writer waits for it.
func (p *Partition) appendFrozenItems(items []item) []item {
	const turnLength = 1024
	items = slices.Grow(items, len(p.frozen))
	for locations := range slices.Chunk(p.frozen, turnLength) {
		p.mutex.Lock()
		items = p.items.appendItems(items, locations)
		p.mutex.Unlock()
	}
	return items
}

// itemSorter orders items by family and key. It compares copies of the keys, which are adjacent in memory.
type itemSorter struct {
	keys    []byte
	entries []sortEntry
}

type sortEntry struct {
	index      int
	start, end int // of the family and key in itemSorter.keys
}

func (s *itemSorter) sortItems(items []item) []sortEntry {
	s.keys, s.entries = s.keys[:0], s.entries[:0]
	for index, it := range items {
		prefetch.Struct(&items[min(index+prefetchDistance, len(items)-1)][itemHeaderBytes-1])
		start := len(s.keys)
		s.keys = append(append(s.keys, byte(it.getColumnFamily())), it.getKey()...)
		s.entries = append(s.entries, sortEntry{index, start, len(s.keys)})
	}
	slices.SortFunc(s.entries, func(a, b sortEntry) int { return bytes.Compare(s.keys[a.start:a.end], s.keys[b.start:b.end]) })
	return s.entries
}
