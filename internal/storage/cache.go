package storage

import (
	"encoding/binary"
	"slices"
	"sync/atomic"

	"golang.org/x/sys/cpu"

	"github.com/dalmoor-freight/qgraph/internal/prefetch"
)

// Space separates the kinds of items in a partition.
type Space byte

// The spaces of a partition.
const (
	Bodies Space = iota
	Counters
	Records
	spaceCount
)

const (
	itemOverheadBytes = 96 // its share of the table and of the list of changes
	minSlotCount      = 8
	itemKeyPrefix     = 'i'
	partitionKeyBytes = 13
)

// RunAsync runs work concurrently, then done on the caller's goroutine. If work fails, the server
// stops and done is not called.
type RunAsync func(work func() error, done func())

// Cache is a write-back cache over a Store. Changes reach the Store only in checkpoints, so repeated
// writes of an object cost one store write. Different partitions may be read and written concurrently; the
// methods of the Cache, and Partition.Close, need exclusive access.
type Cache struct {
	store      Store
	runAsync   RunAsync
	limitBytes int64
	partitions []*Partition
	// The clock hand of second-chance eviction.
	evictedPartition, evictedSlot int

	// Changes belong to the current epoch until a checkpoint freezes them.
	epoch, durableEpoch uint32
	frozenBytes         int64
	frozenPartitions    []*Partition

	_                     cpu.CacheLinePad
	usedBytes, dirtyBytes atomic.Int64
}

// Partition is the items of one generation of one replica. Installing a checkpoint from another
// server starts a new generation.
type Partition struct {
	cache *Cache
	table
	dirty, frozen []item
	loads         map[loadKey]*load
	prefix        []byte
}

type loadKey struct {
	space Space
	key   string
}

// load is a read of the Store in progress. The key's item, if a Put creates one meanwhile, is newer
// than its result and is not evicted.
type load struct{ callbacks []func(value []byte) }

// NewCache returns an empty cache of about limitBytes.
func NewCache(store Store, limitBytes int, runAsync RunAsync) *Cache {
	return &Cache{store: store, runAsync: runAsync, limitBytes: int64(limitBytes), epoch: 1}
}

// EncodePartitionPrefix returns the prefix of the store keys of a partition. A space byte and the
// item's key follow it.
func EncodePartitionPrefix(shard uint32, generation uint64) []byte {
	prefix := append(make([]byte, 0, partitionKeyBytes), itemKeyPrefix)
	return binary.BigEndian.AppendUint64(binary.BigEndian.AppendUint32(prefix, shard), generation)
}

// OpenPartition returns the partition of a shard's generation.
func (c *Cache) OpenPartition(shard uint32, generation uint64) *Partition {
	p := &Partition{cache: c, prefix: EncodePartitionPrefix(shard, generation), table: table{slots: make([]slot, minSlotCount)}}
	c.partitions = append(c.partitions, p)
	return p
}

// Close discards the cached items, and the changes that no checkpoint has frozen.
func (p *Partition) Close() {
	c := p.cache
	for i := range p.slots {
		if it := p.slots[i].item; it != nil {
			c.usedBytes.Add(-it.countBytes())
		}
	}
	p.table, p.dirty, p.loads = table{slots: make([]slot, minSlotCount)}, nil, nil
	c.partitions = slices.DeleteFunc(c.partitions, func(other *Partition) bool { return other == p })
}

func (p *Partition) appendStoreKey(buffer []byte, space Space, key string) []byte {
	return append(append(append(buffer, p.prefix...), byte(space)), key...)
}

// Get returns the value of key, nil if it is absent, provided that it is cached. The next Put of key
// may overwrite the value's memory.
func (p *Partition) Get(space Space, key string) (value []byte, isCached bool) {
	s := p.find(space, key, hashKey(space, key))
	if s.item == nil {
		return nil, false
	}
	s.isReferenced = true
	return s.item.getValue(), true
}

// Prefetch loads the slot of the key with the given keyspace.HashKey.
func (p *Partition) Prefetch(space Space, keyHash uint64) {
	prefetch.Head(p.slots[reduceHash(space, keyHash)&uint32(len(p.slots)-1):], 64)
}

// PrefetchItem follows Prefetch, and loads the item that is probably the key's.
func (p *Partition) PrefetchItem(space Space, keyHash uint64) {
	hash, mask := reduceHash(space, keyHash), uint32(len(p.slots)-1)
	index := hash & mask
	for p.slots[index].item != nil && p.slots[index].hash != hash {
		index = (index + 1) & mask
	}
	prefetch.Head(p.slots[index].item, 384)
}

// Load reads a key for which Get has just failed, and later calls done with what Get would then
// return, unless the partition is closed by then.
func (p *Partition) Load(space Space, key string, done func(value []byte)) {
	id := loadKey{space, key}
	if pending := p.loads[id]; pending != nil {
		pending.callbacks = append(pending.callbacks, done)
		return
	}
	if p.loads == nil {
		p.loads = map[loadKey]*load{}
	}
	pending := &load{callbacks: []func([]byte){done}}
	p.loads[id] = pending
	var loaded item
	p.cache.runAsync(func() error {
		stored, err := p.cache.store.Get(p.appendStoreKey(nil, space, key))
		loaded = newItem(space, key, len(stored))
		copy(loaded.resizeValue(len(stored)), stored)
		return err
	}, func() {
		if p.loads[id] != pending {
			return
		}
		delete(p.loads, id)
		if hash := hashKey(space, key); p.find(space, key, hash).item == nil {
			p.insert(slot{item: loaded, hash: hash})
			p.cache.usedBytes.Add(loaded.countBytes())
		}
		for _, callback := range pending.callbacks {
			value, _ := p.Get(space, key)
			callback(value)
		}
	})
}

// Put sets the value of key to a copy of value, or deletes it if value is empty.
func (p *Partition) Put(space Space, key string, value []byte) {
	copy(p.Reserve(space, key, len(value)), value)
}

// Reserve is Put for a caller that writes the value, of length bytes, into the result.
func (p *Partition) Reserve(space Space, key string, length int) []byte {
	c, hash := p.cache, hashKey(space, key)
	s := p.find(space, key, hash)
	isDirty, isFrozen := s.epoch == c.epoch, s.epoch > c.durableEpoch && s.epoch != c.epoch
	// An item is overwritten in place, unless a checkpoint is reading it or the size is far off.
	if neededBytes := itemHeaderBytes + len(key) + length; isFrozen || neededBytes > len(s.item) || 2*neededBytes < len(s.item) {
		replacement := newItem(space, key, length)
		growth := replacement.countBytes()
		if s.item == nil {
			s = p.insert(slot{item: replacement, hash: hash})
		} else {
			growth -= s.item.countBytes()
			s.item = replacement
		}
		if c.usedBytes.Add(growth); isDirty {
			c.dirtyBytes.Add(growth)
			p.dirty[s.changeIndex] = replacement
		}
	}
	if !isDirty {
		c.dirtyBytes.Add(s.item.countBytes())
		s.epoch, s.changeIndex, p.dirty = c.epoch, int32(len(p.dirty)), append(p.dirty, s.item)
	}
	return s.item.resizeValue(length)
}

func (it item) countBytes() int64 { return int64(len(it)) + itemOverheadBytes }

// Evict does a bounded amount of work towards bringing the cache under its limit.
func (c *Cache) Evict() {
	const maxSteps = 8192
	for steps, turns := 0, 0; steps < maxSteps && turns <= len(c.partitions) && c.usedBytes.Load() > c.limitBytes; steps++ {
		p := c.partitions[c.evictedPartition%len(c.partitions)]
		if c.evictedSlot >= len(p.slots) {
			if len(p.slots) > minSlotCount && 8*p.count < len(p.slots) {
				p.resize(len(p.slots) / 2)
			}
			c.evictedPartition, c.evictedSlot, turns = c.evictedPartition+1, 0, turns+1
			continue
		}
		// Visiting the slots in order would leave the rest of the table crowded. An odd stride visits all.
		const stride = 0x9e3779b1
		index := uint32(c.evictedSlot) * stride & uint32(len(p.slots)-1)
		c.evictedSlot++
		if s := &p.slots[index]; s.isReferenced {
			s.isReferenced = false
		} else if s.item != nil && s.epoch <= c.durableEpoch && !p.isLoading(s.item) {
			c.usedBytes.Add(-s.item.countBytes())
			p.remove(index)
		}
	}
}

func (p *Partition) isLoading(it item) bool {
	return len(p.loads) > 0 && p.loads[loadKey{it.getSpace(), string(it.getKey())}] != nil
}

// GetUsedBytes returns the estimated memory of the cached items.
func (c *Cache) GetUsedBytes() int { return int(c.usedBytes.Load()) }

// HasChanges reports whether the next checkpoint would write any item.
func (c *Cache) HasChanges() bool { return c.dirtyBytes.Load() > 0 }

// GetDirtyBytes returns the size of the changes that no checkpoint has frozen.
func (c *Cache) GetDirtyBytes() int { return int(c.dirtyBytes.Load()) }

// IsFull reports whether writers should pause until the checkpoint in progress ends.
func (c *Cache) IsFull() bool {
	return c.frozenBytes > 0 && c.dirtyBytes.Load()+c.frozenBytes > c.limitBytes
}

// Freeze starts a checkpoint of all changes so far, in time proportional to the partition count.
// The result lists them as mutations and may run on any goroutine. One checkpoint runs at a time.
func (c *Cache) Freeze() (listMutations func() []Mutation) {
	var partitions []*Partition
	changeCount := 0
	for _, p := range c.partitions {
		if len(p.dirty) > 0 {
			p.frozen, p.dirty, partitions = p.dirty, nil, append(partitions, p)
			changeCount += len(p.frozen)
		}
	}
	c.frozenPartitions, c.frozenBytes = partitions, c.dirtyBytes.Swap(0)
	c.epoch++
	return func() []Mutation {
		mutations := make([]Mutation, 0, changeCount)
		var keys []byte
		for _, p := range partitions {
			for _, it := range p.frozen {
				if keyBytes := partitionKeyBytes + 1 + len(it.getKey()); cap(keys)-len(keys) < keyBytes {
					keys = make([]byte, 0, max(keyBytes, min(64*changeCount, 64<<10)))
				}
				start := len(keys)
				keys = append(p.appendStoreKey(keys, it.getSpace(), ""), it.getKey()...)
				mutations = append(mutations, Mutation{Key: keys[start:len(keys):len(keys)], Value: it.getValue()})
			}
		}
		return mutations
	}
}

// FinishCheckpoint reports that the Store has the frozen changes.
func (c *Cache) FinishCheckpoint() {
	for _, p := range c.frozenPartitions {
		p.frozen = nil
	}
	c.frozenPartitions, c.frozenBytes, c.durableEpoch = nil, 0, c.epoch-1
}

// DecodePartitionPrefix is the inverse of EncodePartitionPrefix, for a key that starts with one.
func DecodePartitionPrefix(key []byte) (shard uint32, generation uint64) {
	return binary.BigEndian.Uint32(key[1:]), binary.BigEndian.Uint64(key[5:])
}
