package storage

import (
	"bytes"
	"errors"

	"github.com/dalmoor-freight/qgraph/internal/base/keyspace"
	"github.com/dalmoor-freight/qgraph/internal/base/wire"
)

const (
	// readAheadBytesPerLoad take about as long to scan as one key takes to load. So a read-ahead that turns out to be
	// useless at most doubles the cost of the loads (journal/replay-time.md).
	readAheadBytesPerLoad = 16 << 10
	readAheadChunkBytes   = 256 << 10
)

// readAhead is a partition's progress in caching its bodies in key order.
type readAhead struct {
	next             []byte // a store key; nil before the first chunk
	creditBytes      int
	isReading, isEnd bool
}

// SetReadAhead makes loads also cache other bodies of their partition, while the cache has room. That suits a cold
// cache that is about to need most of the Store. While it is enabled, Partition.Load needs exclusive access to c.
func (c *Cache) SetReadAhead(isEnabled bool) { c.readsAhead = isEnabled }

// hasRoomForReadAhead bounds the chunks in progress, and leaves a quarter of the limit for changes.
func (c *Cache) hasRoomForReadAhead() bool {
	pendingBytes := int64(c.readAheadCount+1) * readAheadChunkBytes
	return pendingBytes <= c.limitBytes/32 && c.usedBytes.Load()+pendingBytes <= c.limitBytes/4*3
}

// advanceReadAhead starts to read the next chunk, if the loads have paid for it.
func (p *Partition) advanceReadAhead() {
	c, state := p.cache, &p.readAhead
	if !c.readsAhead || state.isReading || state.isEnd || state.creditBytes < readAheadChunkBytes || !c.hasRoomForReadAhead() {
		return
	}
	if state.next == nil {
		state.next = p.appendStoreKey(nil, Bodies, "")
	}
	state.isReading, state.creditBytes = true, state.creditBytes-readAheadChunkBytes
	c.readAheadCount++
	start, durableEpoch := state.next, c.durableEpoch
	var chunk, next []byte
	c.runAsync.Read(func() (err error) {
		chunk, next, err = p.scanChunk(start)
		return err
	}, func(err error) {
		c.readAheadCount--
		// A change that is newer than the chunk stays cached until a checkpoint ends.
		state.isReading, state.isEnd = false, state.isEnd || err != nil || c.durableEpoch != durableEpoch
		if state.isEnd {
			return
		}
		p.insertUncached(chunk)
		state.next, state.isEnd = next, next == nil
		p.advanceReadAhead()
	})
}

// scanChunk returns consecutive items with the bodies from the store key start on. next is nil if none remains.
func (p *Partition) scanChunk(start []byte) (chunk, next []byte, err error) {
	chunk = make([]byte, 0, readAheadChunkBytes)
	snapshot := p.cache.store.OpenSnapshot()
	err = snapshot.Scan(start, p.appendStoreKey(nil, Bodies+1, ""), func(storeKey, value []byte) bool {
		key := storeKey[partitionKeyBytes+1:]
		size := computeItemBytes(len(key), len(value))
		if len(chunk) > 0 && len(chunk)+size > readAheadChunkBytes {
			next = bytes.Clone(storeKey)
			return false
		}
		chunk = append(chunk, make([]byte, size)...)
		copy(item(chunk[len(chunk)-size:]).initialize(Bodies, wire.ViewString(key)).resizeValue(len(value)), value)
		return true
	})
	return chunk, next, errors.Join(err, snapshot.Close())
}

func (p *Partition) insertUncached(chunk item) {
	for ; len(chunk) > 0; chunk = chunk[chunk.getSize():] {
		key := wire.ViewString(chunk.getKey())
		p.cacheStoredValue(Bodies, key, keyspace.HashKey(key), chunk.getValue())
	}
}
