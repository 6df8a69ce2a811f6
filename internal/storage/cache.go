package storage

import (
	"encoding/binary"
	"strings"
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
	itemOverheadBytes = 160 // the item, its map slot and its queue slot
	itemKeyPrefix     = 'i'
	partitionKeyBytes = 13
)

// RunAsync runs work concurrently, then done on the caller's goroutine. If work fails, the server
// stops and done is not called.
type RunAsync func(work func() error, done func())

// Cache is a write-back cache over a Store. Changes reach the Store only in checkpoints, so repeated
// writes of an object cost one store write. It is not safe for concurrent use.
type Cache struct {
	store      Store
	runAsync   RunAsync
	limitBytes int
	usedBytes  int
	// evictionQueue holds every item in second-chance order.
	evictionQueue []*item

	// Changes belong to the current epoch until a checkpoint freezes them.
	epoch, durableEpoch     uint32
	dirtyBytes, frozenBytes int
	dirtyPartitions         []*Partition
	frozenPartitions        []*Partition
}

type item struct {
	partition    *Partition
	key          string
	value        []byte // nil if absent
	load         *load  // set until the store has answered
	changeIndex  int32  // in partition.dirty, if epoch is current
	epoch        uint32 // of the last change; 0 if there was none
	space        Space
	isKnown      bool
	isReferenced bool
}

type load struct{ callbacks []func(value []byte) }

// Change is a value that the Store may not have yet. A nil Value is a deletion.
type Change struct {
	Space Space
	Key   string
	Value []byte
}

// Partition is the items of one generation of one replica. Installing a checkpoint from another
// server starts a new generation.
type Partition struct {
	cache         *Cache
	prefix        []byte
	items         [spaceCount]map[string]*item
	dirty, frozen []Change
}

// NewCache returns an empty cache of about limitBytes.
func NewCache(store Store, limitBytes int, runAsync RunAsync) *Cache {
	return &Cache{store: store, runAsync: runAsync, limitBytes: limitBytes, epoch: 1}
}

// EncodePartitionPrefix returns the prefix of the store keys of a partition. A space byte and the
// item's key follow it.
func EncodePartitionPrefix(shard uint32, generation uint64) []byte {
	prefix := append(make([]byte, 0, partitionKeyBytes), itemKeyPrefix)
	return binary.BigEndian.AppendUint64(binary.BigEndian.AppendUint32(prefix, shard), generation)
}

// OpenPartition returns the partition of a shard's generation.
func (c *Cache) OpenPartition(shard uint32, generation uint64) *Partition {
	p := &Partition{cache: c, prefix: EncodePartitionPrefix(shard, generation)}
	for space := range p.items {
		p.items[space] = map[string]*item{}
	}
	return p
}

// Close discards the changes that no checkpoint has frozen. The cached items age out.
func (p *Partition) Close() { p.dirty = nil }

func (p *Partition) appendStoreKey(buffer []byte, space Space, key string) []byte {
	return append(append(append(buffer, p.prefix...), byte(space)), key...)
}

// Get returns the value of key, nil if it is absent, provided that it is cached.
func (p *Partition) Get(space Space, key string) (value []byte, isCached bool) {
	it := p.items[space][key]
	if it == nil || !it.isKnown {
		return nil, false
	}
	it.isReferenced = true
	return it.value, true
}

// Load reads a key for which Get has just failed, and later calls done with its value at that time.
func (p *Partition) Load(space Space, key string, done func(value []byte)) {
	it := p.findOrInsert(space, key)
	if it.load != nil {
		it.load.callbacks = append(it.load.callbacks, done)
		return
	}
	it.load = &load{callbacks: []func([]byte){done}}
	var stored []byte
	storeKey := p.appendStoreKey(nil, space, key)
	p.cache.runAsync(func() (err error) {
		stored, err = p.cache.store.Get(storeKey)
		return err
	}, func() {
		if !it.isKnown { // otherwise a Put has overtaken the read
			it.value, it.isKnown = stored, true
			p.cache.usedBytes += len(stored)
		}
		callbacks := it.load.callbacks
		it.load = nil
		for _, callback := range callbacks {
			callback(it.value)
		}
	})
}

// Put sets the value of key, or deletes it if value is nil. The cache keeps value.
func (p *Partition) Put(space Space, key string, value []byte) {
	c, it := p.cache, p.findOrInsert(space, key)
	growth := len(value) - len(it.value)
	c.usedBytes += growth
	it.value, it.isKnown = value, true
	if it.epoch == c.epoch {
		c.dirtyBytes += growth
		p.dirty[it.changeIndex].Value = value
		return
	}
	if len(p.dirty) == 0 {
		c.dirtyPartitions = append(c.dirtyPartitions, p)
	}
	c.dirtyBytes += it.countBytes()
	it.epoch, it.changeIndex = c.epoch, int32(len(p.dirty))
	p.dirty = append(p.dirty, Change{space, it.key, value})
}

func (it *item) countBytes() int { return len(it.key) + len(it.value) + itemOverheadBytes }

func (p *Partition) findOrInsert(space Space, key string) *item {
	it := p.items[space][key]
	if it == nil {
		// The caller's key may be part of a large network buffer.
		it = &item{partition: p, space: space, key: strings.Clone(key)}
		p.items[space][it.key] = it
		p.cache.usedBytes += it.countBytes()
		p.cache.evictionQueue = append(p.cache.evictionQueue, it)
	}
	return it
}

// Evict does a bounded amount of work towards bringing the cache under its limit.
func (c *Cache) Evict() {
	const maxSteps = 4096
	for steps := min(len(c.evictionQueue), maxSteps); steps > 0 && c.usedBytes > c.limitBytes; steps-- {
		it := c.evictionQueue[0]
		c.evictionQueue[0] = nil
		c.evictionQueue = c.evictionQueue[1:]
		if it.isReferenced || it.load != nil || it.epoch > c.durableEpoch {
			it.isReferenced = false
			c.evictionQueue = append(c.evictionQueue, it)
			continue
		}
		delete(it.partition.items[it.space], it.key)
		c.usedBytes -= it.countBytes()
	}
}

// GetUsedBytes returns the estimated memory of the cached items.
func (c *Cache) GetUsedBytes() int { return c.usedBytes }

// HasChanges reports whether the next checkpoint would write any item.
func (c *Cache) HasChanges() bool { return len(c.dirtyPartitions) > 0 }

// NeedsCheckpoint reports whether changes fill a third of the cache.
func (c *Cache) NeedsCheckpoint() bool { return c.dirtyBytes > c.limitBytes/3 }

// IsFull reports whether writers should pause until the checkpoint in progress ends.
func (c *Cache) IsFull() bool { return c.frozenBytes > 0 && c.dirtyBytes+c.frozenBytes > c.limitBytes }

// Freeze starts a checkpoint of all changes so far, in time proportional to the partition count.
// The result lists them as mutations and may run on any goroutine. One checkpoint runs at a time.
func (c *Cache) Freeze() (listMutations func() []Mutation) {
	partitions := c.dirtyPartitions
	changeCount := 0
	for _, p := range partitions {
		p.frozen, p.dirty = p.dirty, nil
		changeCount += len(p.frozen)
	}
	c.frozenPartitions, c.dirtyPartitions = partitions, nil
	c.frozenBytes, c.dirtyBytes = c.dirtyBytes, 0
	c.epoch++
	return func() []Mutation {
		mutations := make([]Mutation, 0, changeCount)
		var keys []byte
		for _, p := range partitions {
			for _, change := range p.frozen {
				if keyBytes := partitionKeyBytes + 1 + len(change.Key); cap(keys)-len(keys) < keyBytes {
					keys = make([]byte, 0, max(keyBytes, min(64*changeCount, 64<<10)))
				}
				start := len(keys)
				keys = p.appendStoreKey(keys, change.Space, change.Key)
				mutations = append(mutations, Mutation{Key: keys[start:len(keys):len(keys)], Value: change.Value})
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
