// Package relocation is the front end's part of movable objects (rules P1 to P7): it remembers where objects
// were found, sends each operation of a commit there, and adds the writes that move objects.
package relocation

import (
	"github.com/dalmoor-freight/qgraph/internal/base/keyspace"
	"github.com/dalmoor-freight/qgraph/internal/base/recentmap"
)

// Cache remembers the shards of objects that are off their directory shards. Its entries are hints.
type Cache struct {
	shardCount uint32
	shards     recentmap.Map[uint64, uint32] // by key hash
}

// NewCache returns a cache that keeps at least the capacity most recently used locations.
func NewCache(shardCount uint32, capacity int) *Cache {
	return &Cache{shardCount: shardCount, shards: recentmap.Map[uint64, uint32]{Capacity: capacity}}
}

// IsEmpty reports whether no object is known to be off its directory shard.
func (c *Cache) IsEmpty() bool { return c.shards.Len() == 0 }

// FindShard returns the shard on which key was last found, unless that is its directory shard.
func (c *Cache) FindShard(key string) (shard uint32, found bool) {
	if c.IsEmpty() {
		return 0, false
	}
	hash := keyspace.HashKey(key)
	return c.shards.Get(hash, hash)
}

// Prefetch loads the memory that FindShard and RecordShard need for key.
func (c *Cache) Prefetch(key string) { c.shards.Prefetch(keyspace.HashKey(key)) }

// RecordShard remembers that key is on shard.
func (c *Cache) RecordShard(key string, shard uint32) {
	if hash := keyspace.HashKey(key); shard == keyspace.FindShard(key, c.shardCount) {
		c.shards.Delete(hash, hash)
	} else {
		c.shards.Set(hash, hash, shard)
	}
}
