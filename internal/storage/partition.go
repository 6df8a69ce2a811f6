package storage

import (
	"encoding/binary"
	"slices"
	"sync"

	"github.com/dalmoor-freight/qgraph/internal/base/keyspace"
)

// ColumnFamily separates the kinds of items in a partition.
type ColumnFamily byte

// The spaces of a partition.
const (
	Bodies ColumnFamily = iota
	Counters
	Records
	spaceCount
)

const (
	itemKeyPrefix     = 'i'
	partitionKeyBytes = 13
)

// Partition is the items of one generation of one replica. Installing a checkpoint from another
// server starts a new generation.
type Partition struct {
	items itemTable
	cache *Cache
	// mutex is held to change items, frozen or sharingCursors. Other goroutines hold it to read them.
	mutex         sync.Mutex
	dirty, frozen []location
	// sharingCursors refer to items of the arena. While there is one, no item is overwritten in place.
	sharingCursors []*Cursor
	loads          map[loadKey]*load
	readAhead      readAhead
	prefix         []byte
	pageIndexes    [spaceCount]*pageIndex
	// garbageBytes is the partition's part of Cache.garbageBytes. supersededBytes, of the frozen items that have
	// been replaced, join it when their checkpoint ends.
	garbageBytes, supersededBytes int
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

// EncodePartitionPrefix returns the prefix of the store keys of a partition. A space byte and the
// item's key follow it.
func EncodePartitionPrefix(shard uint32, generation uint64) []byte {
	prefix := append(make([]byte, 0, partitionKeyBytes), itemKeyPrefix)
	return binary.BigEndian.AppendUint64(binary.BigEndian.AppendUint32(prefix, shard), generation)
}

// DecodePartitionPrefix is the inverse of EncodePartitionPrefix, for a key that starts with one.
func DecodePartitionPrefix(key []byte) (shard uint32, generation uint64) {
	return binary.BigEndian.Uint32(key[1:]), binary.BigEndian.Uint64(key[5:])
}

// Close discards the cached items, and the changes that no checkpoint has frozen.
func (p *Partition) Close() {
	c := p.cache
	c.usedBytes.Add(-int64(p.items.segmentBytes + p.items.slots.Len()*itemOverheadBytes))
	p.addGarbage(-p.garbageBytes)
	for index := range p.allPageIndexes {
		index.dirty.discard(c)
		index.frozen.discard(c)
	}
	isClosed := func(other *Partition) bool { return other == p }
	if c.partitions = slices.DeleteFunc(c.partitions, isClosed); len(p.items.segments) > 0 {
		c.segmentOwners = slices.DeleteFunc(c.segmentOwners, isClosed)
	}
	p.mutex.Lock()
	defer p.mutex.Unlock()
	var remaining itemTable
	if len(p.frozen) > 0 {
		remaining.arena = p.items.arena
	}
	p.items, p.dirty, p.loads, p.supersededBytes = remaining, nil, nil, 0
	p.readAhead.isEnd = true
}

func (p *Partition) appendStoreKey(buffer []byte, family ColumnFamily, key string) []byte {
	return append(append(append(buffer, p.prefix...), byte(family)), key...)
}

// Get returns the value of key, nil if it is absent, provided that it is cached. Only the next Put of key
// may overwrite the value's memory. Whoever keeps a value for long copies it, because it keeps its segment alive.
func (p *Partition) Get(family ColumnFamily, key string) (value []byte, isCached bool) {
	return p.GetHashed(family, key, keyspace.HashKey(key))
}

// GetHashed is Get for a key whose keyspace.HashKey is known.
func (p *Partition) GetHashed(family ColumnFamily, key string, keyHash uint64) (value []byte, isCached bool) {
	it, _ := p.items.find(family, key, keyHash)
	if it == nil {
		return nil, false
	}
	if !it.hasFlag(referencedFlag) { // a store would make the cache line dirty
		it.setFlag(referencedFlag)
	}
	return it.getValue(), true
}

// VisitConcurrently lends the value of key to visit, if it is cached and not absent. Any goroutine may call it at any time.
func (p *Partition) VisitConcurrently(family ColumnFamily, key string, keyHash uint64, visit func(value []byte)) {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	if it, _ := p.items.find(family, key, keyHash); it != nil && it.getValue() != nil {
		visit(it.getValue())
	}
}

// Prefetch loads the slot of the key with the given keyspace.HashKey.
func (p *Partition) Prefetch(family ColumnFamily, keyHash uint64) {
	p.items.slots.Prefetch(hashItem(family, keyHash))
}

// PrefetchItem follows Prefetch, and loads the item that is probably the key's.
func (p *Partition) PrefetchItem(family ColumnFamily, keyHash uint64) {
	if index := p.items.slots.FindFirst(hashItem(family, keyHash)); index >= 0 {
		p.items.prefetchItem(*p.items.getSlot(index))
	}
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
	storeKey := p.appendStoreKey(make([]byte, 0, partitionKeyBytes+1+len(key)), family, key)
	id.key = string(storeKey[partitionKeyBytes+1:]) // key may be in a buffer that is reused
	pending := &load{callbacks: []func([]byte, error){done}}
	p.loads[id] = pending
	var stored []byte
	p.cache.runAsync.Read(func() (err error) {
		stored, err = p.cache.store.Get(storeKey)
		return err
	}, func(err error) {
		if p.loads[id] != pending {
			return
		}
		delete(p.loads, id)
		keyHash := keyspace.HashKey(id.key)
		if err == nil {
			p.cacheStoredValue(family, id.key, keyHash, stored)
		}
		for _, callback := range pending.callbacks {
			// A callback may write the key.
			if it, _ := p.items.find(family, id.key, keyHash); it == nil {
				callback(nil, err)
			} else {
				callback(it.getValue(), nil)
			}
		}
	})
	if p.cache.readsAhead {
		p.readAhead.creditBytes += readAheadBytesPerLoad
		p.advanceReadAhead()
	}
}

// cacheStoredValue adds what the Store has for key, unless key has an item, which is then at least as new.
func (p *Partition) cacheStoredValue(family ColumnFamily, key string, keyHash uint64, stored []byte) {
	if it, _ := p.items.find(family, key, keyHash); it != nil {
		return
	}
	p.mutex.Lock()
	defer p.mutex.Unlock()
	it, _ := p.insertItem(family, key, keyHash, len(stored))
	copy(it.resizeValue(len(stored)), stored)
}

// Put sets the value of key to a copy of value, or deletes it if value is empty.
func (p *Partition) Put(family ColumnFamily, key string, value []byte) {
	p.Write(family, key, len(value), func(destination []byte) { copy(destination, value) })
}

// Write is Put for a value of length bytes that encode writes in place.
func (p *Partition) Write(family ColumnFamily, key string, length int, encode func(destination []byte)) {
	p.WriteHashed(family, key, keyspace.HashKey(key), length, encode)
}

// WriteHashed is Write for a key whose keyspace.HashKey is known.
func (p *Partition) WriteHashed(family ColumnFamily, key string, keyHash uint64, length int, encode func(destination []byte)) {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	var l location
	it, slotIndex := p.items.find(family, key, keyHash)
	if it == nil {
		it, l = p.insertItem(family, key, keyHash, length)
	} else {
		slot := p.items.getSlot(slotIndex)
		if !p.canOverwrite(it, length) {
			it, *slot = p.replaceItem(it, key, length)
		}
		l = *slot
		it.setFlag(referencedFlag)
	}
	if c := p.cache; it.getEpoch() != c.epoch {
		c.dirtyBytes.Add(int64(it.getSize() + itemOverheadBytes))
		it.setField(epochOffset, c.epoch)
		it.setField(changeIndexOffset, uint32(len(p.dirty)))
		p.dirty = append(p.dirty, l)
	}
	encode(it.resizeValue(length))
}

func (p *Partition) allocate(size int) (item, location) {
	it, l, addedBytes := p.items.allocate(size, p.cache.segmentLimitBytes)
	if addedBytes > 0 {
		p.cache.recordSegment(p, addedBytes)
	}
	return it, l
}

// insertItem adds an item with room for a value of length bytes, for a key that has none.
func (p *Partition) insertItem(family ColumnFamily, key string, keyHash uint64, length int) (item, location) {
	it, l := p.allocate(computeItemBytes(len(key), length))
	p.items.slots.Add(hashItem(family, keyHash), l)
	p.cache.usedBytes.Add(itemOverheadBytes)
	return it.initialize(family, key), l
}

// isFrozen reports whether the checkpoint in progress writes it.
func (p *Partition) isFrozen(it item) bool {
	return it.getEpoch() > p.cache.durableEpoch && it.getEpoch() != p.cache.epoch
}

// canOverwrite is false if a checkpoint or cursor may be reading it, or if its size is far off for a value of length bytes.
func (p *Partition) canOverwrite(it item, length int) bool {
	neededBytes := computeItemBytes(len(it.getKey()), length)
	return neededBytes <= it.getSize() && 2*neededBytes >= it.getSize() && !p.isFrozen(it) && len(p.sharingCursors) == 0
}

// replaceItem returns a successor of old with room for a value of length bytes. The caller updates the slot.
func (p *Partition) replaceItem(old item, key string, length int) (item, location) {
	c, size := p.cache, computeItemBytes(len(key), length)
	if size > old.getSize() && old.getValue() != nil {
		size += size / 8 // a value that has grown often grows again
	} else if 4*size >= 3*old.getSize() {
		size = max(size, old.getSize())
	}
	it, l := p.allocate(size)
	it.initialize(old.getColumnFamily(), key)
	if old.getEpoch() == c.epoch {
		copy(it[epochOffset:itemHeaderBytes], old[epochOffset:])
		p.dirty[old.getField(changeIndexOffset)] = l
		c.dirtyBytes.Add(int64(size - old.getSize()))
		old.setField(epochOffset, 0)
	}
	if old.setFlag(removedFlag); p.isFrozen(old) {
		p.supersededBytes += old.getSize()
	} else {
		p.addGarbage(old.getSize())
	}
	return it, l
}

func (p *Partition) addGarbage(byteCount int) {
	p.garbageBytes += byteCount
	p.cache.garbageBytes.Add(int64(byteCount))
}
