package storage

import (
	"bytes"
	"encoding/binary"
	"slices"
	"sync"
	"sync/atomic"

	"golang.org/x/sys/cpu"

	"github.com/dalmoor-freight/qgraph/internal/base/keyspace"
	"github.com/dalmoor-freight/qgraph/internal/base/prefetch"
)

// Space separates the kinds of items in a partition.
type ColumnFamily byte

// The spaces of a partition.
const (
	Bodies ColumnFamily = iota
	Counters
	Records
	spaceCount
)

const (
	itemOverheadBytes = 96 // its share of the table and of the list of changes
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
	// frozenDisposable belongs to the checkpoint in progress, and replaces disposable when that ends.
	frozenDisposable, disposable []disposableItem

	_                     cpu.CacheLinePad
	usedBytes, dirtyBytes atomic.Int64
}

// Partition is the items of one generation of one replica. Installing a checkpoint from another
// server starts a new generation.
type Partition struct {
	cache *Cache
	// mutex is held to change the table or an item, for the sake of CopyConcurrently.
	mutex         sync.Mutex
	items         itemTable
	dirty, frozen []item
	loads         map[loadKey]*load
	prefix        []byte
	// While openCursorCount is positive, no item is overwritten in place.
	openCursorCount atomic.Int32
	pageIndexes     [spaceCount]*pageIndex
}

type loadKey struct {
	family ColumnFamily
	key    string
}

// load is a read of the Store in progress. The key's item, if a Put creates one meanwhile, is newer
// than its result and is not evicted.
type load struct {
	callbacks []func(value []byte, err error)
}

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
	p := &Partition{cache: c, prefix: EncodePartitionPrefix(shard, generation)}
	c.partitions = append(c.partitions, p)
	return p
}

// Close discards the cached items, and the changes that no checkpoint has frozen.
func (p *Partition) Close() {
	c := p.cache
	for _, s := range p.items.All {
		c.usedBytes.Add(-s.item.countBytes())
	}
	for index := range p.allPageIndexes {
		index.dirty.discard(c)
		index.frozen.discard(c)
	}
	p.mutex.Lock()
	defer p.mutex.Unlock()
	p.items, p.dirty, p.loads = itemTable{}, nil, nil
	c.partitions = slices.DeleteFunc(c.partitions, func(other *Partition) bool { return other == p })
}

func (p *Partition) appendStoreKey(buffer []byte, family ColumnFamily, key string) []byte {
	return append(append(append(buffer, p.prefix...), byte(family)), key...)
}

// Get returns the value of key, nil if it is absent, provided that it is cached. The next Put of key
// may overwrite the value's memory.
func (p *Partition) Get(family ColumnFamily, key string) (value []byte, isCached bool) {
	s := p.items.find(family, key, keyspace.HashKey(key))
	if s == nil {
		return nil, false
	}
	s.isReferenced = true
	return s.item.getValue(), true
}

// CopyConcurrently returns a copy of the cached value of key, or nil. Any goroutine may call it at any time.
func (p *Partition) CopyConcurrently(family ColumnFamily, key string, keyHash uint64) []byte {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	if s := p.items.find(family, key, keyHash); s != nil {
		return bytes.Clone(s.item.getValue())
	}
	return nil
}

// Prefetch loads the slot of the key with the given keyspace.HashKey.
func (p *Partition) Prefetch(family ColumnFamily, keyHash uint64) {
	p.items.Prefetch(hashItem(family, keyHash))
}

// PrefetchItem follows Prefetch, and loads the item that is probably the key's.
func (p *Partition) PrefetchItem(family ColumnFamily, keyHash uint64) {
	prefetch.All(p.items.Peek(hashItem(family, keyHash)).item)
}

// Load reads a key for which Get has just failed, and later calls done with what Get would then
// return, unless the partition is closed by then. err is nil or wraps ErrUnreadable.
func (p *Partition) Load(family ColumnFamily, key string, done func(value []byte, err error)) {
	id := loadKey{family, key}
	if pending := p.loads[id]; pending != nil {
		pending.callbacks = append(pending.callbacks, done)
		return
	}
	if p.loads == nil {
		p.loads = map[loadKey]*load{}
	}
	pending := &load{callbacks: []func([]byte, error){done}}
	p.loads[id] = pending
	var loaded item
	p.cache.runAsync.Read(func() error {
		stored, err := p.cache.store.Get(p.appendStoreKey(nil, family, key))
		loaded = newItemWithValue(family, key, stored)
		return err
	}, func(err error) {
		if p.loads[id] != pending {
			return
		}
		delete(p.loads, id)
		if hash := keyspace.HashKey(key); p.items.find(family, key, hash) != nil {
			err = nil
		} else if err == nil {
			p.mutex.Lock()
			p.items.insert(loaded, hash)
			p.mutex.Unlock()
			p.cache.usedBytes.Add(loaded.countBytes())
		}
		for _, callback := range pending.callbacks {
			value, _ := p.Get(family, key)
			callback(value, err)
		}
	})
}

// Put sets the value of key to a copy of value, or deletes it if value is empty.
func (p *Partition) Put(family ColumnFamily, key string, value []byte) {
	p.Write(family, key, len(value), func(destination []byte) { copy(destination, value) })
}

// Write is Put for a value of length bytes that encode writes in place.
func (p *Partition) Write(family ColumnFamily, key string, length int, encode func(destination []byte)) {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	encode(p.reserve(family, key, length))
}

func (p *Partition) reserve(family ColumnFamily, key string, length int) []byte {
	c, hash := p.cache, keyspace.HashKey(key)
	s := p.items.find(family, key, hash)
	if s == nil {
		s = p.items.insert(newItem(family, key, length), hash)
		c.usedBytes.Add(s.item.countBytes())
	} else {
		p.replaceUnlessReusable(s, key, length)
	}
	if s.epoch != c.epoch {
		c.dirtyBytes.Add(s.item.countBytes())
		s.epoch, s.changeIndex, p.dirty = c.epoch, int32(len(p.dirty)), append(p.dirty, s.item)
	}
	return s.item.resizeValue(length)
}

// replaceUnlessReusable keeps the item of s for a value of length bytes, unless a checkpoint or cursor may be
// reading it or its size is far off.
func (p *Partition) replaceUnlessReusable(s *slot, key string, length int) {
	c, neededBytes := p.cache, itemHeaderBytes+len(key)+length
	isDirty := s.epoch == c.epoch
	isShared := !isDirty && s.epoch > c.durableEpoch || p.openCursorCount.Load() > 0
	if !isShared && neededBytes <= len(s.item) && 2*neededBytes >= len(s.item) {
		return
	}
	replacement := newItem(s.item.getColumnFamily(), key, length)
	growth := replacement.countBytes() - s.item.countBytes()
	s.item = replacement
	if c.usedBytes.Add(growth); isDirty {
		c.dirtyBytes.Add(growth)
		p.dirty[s.changeIndex] = replacement
	}
}

func (it item) countBytes() int64 { return int64(len(it)) + itemOverheadBytes }

// GetUsedBytes returns the estimated memory of the cached items.
func (c *Cache) GetUsedBytes() int { return int(c.usedBytes.Load()) }

// HasChanges reports whether the next checkpoint would write any item.
func (c *Cache) HasChanges() bool { return c.dirtyBytes.Load() > 0 }

// GetDirtyBytes returns the size of the changes that no checkpoint has frozen.
func (c *Cache) GetDirtyBytes() int { return int(c.dirtyBytes.Load()) }

// IsFull reports whether the changes that the Store lacks exceed the cache's limit.
func (c *Cache) IsFull() bool { return c.dirtyBytes.Load()+c.frozenBytes > c.limitBytes }

// Freeze starts a checkpoint of all changes so far, in time proportional to the partition count.
// The result lists them as sorted mutations and may run on any goroutine. One checkpoint runs at a time.
func (c *Cache) Freeze() (listMutations func() []Mutation) {
	var partitions []*Partition
	changeCount := 0
	for _, p := range c.partitions {
		if len(p.dirty) > 0 {
			p.frozen, p.dirty, partitions = p.dirty, nil, append(partitions, p)
			changeCount += len(p.frozen)
			for index := range p.allPageIndexes {
				index.frozen, index.dirty = index.dirty, changeIndex{}
			}
		}
	}
	c.frozenPartitions, c.frozenBytes = partitions, c.dirtyBytes.Swap(0)
	c.epoch++
	spareCount := 2 * (len(c.partitions) + 1) // for the checkpoint's records and their copies
	return func() []Mutation {
		mutations, ordered := make([]Mutation, 0, changeCount+spareCount), slices.Clone(partitions)
		var keys []byte
		slices.SortFunc(ordered, func(a, b *Partition) int { return bytes.Compare(a.prefix, b.prefix) })
		for _, p := range ordered {
			for _, it := range p.frozen {
				if keyBytes := partitionKeyBytes + 1 + len(it.getKey()); cap(keys)-len(keys) < keyBytes {
					keys = make([]byte, 0, max(keyBytes, min(64*changeCount, 64<<10)))
				}
				start := len(keys)
				keys = append(p.appendStoreKey(keys, it.getColumnFamily(), ""), it.getKey()...)
				mutations = append(mutations, Mutation{Key: keys[start:len(keys):len(keys)], Value: it.getValue()})
				if it.isDisposable() {
					c.frozenDisposable = append(c.frozenDisposable, disposableItem{p, it})
				}
			}
			// The keys of one partition are still in the processor's cache.
			slices.SortFunc(mutations[len(mutations)-len(p.frozen):], compareMutations)
		}
		return mutations
	}
}

// FinishCheckpoint reports that the Store has the frozen changes.
func (c *Cache) FinishCheckpoint() {
	for _, p := range c.frozenPartitions {
		p.frozen = nil
		for index := range p.allPageIndexes {
			index.frozen.discard(c)
		}
	}
	c.frozenPartitions, c.frozenBytes, c.durableEpoch = nil, 0, c.epoch-1
	c.disposable, c.frozenDisposable = c.frozenDisposable, nil
}

// DecodePartitionPrefix is the inverse of EncodePartitionPrefix, for a key that starts with one.
func DecodePartitionPrefix(key []byte) (shard uint32, generation uint64) {
	return binary.BigEndian.Uint32(key[1:]), binary.BigEndian.Uint64(key[5:])
}
