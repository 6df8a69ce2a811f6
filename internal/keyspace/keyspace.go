// Package keyspace maps keys to shards and states the size limits.
package keyspace

import (
	"strings"

	"github.com/cespare/xxhash/v2"
)

// Size limits. An object's size is that of its encoded value and references.
const (
	MaxKeyBytes         = 1 << 10
	MaxObjectBytes      = 1 << 20
	MaxWrittenObjects   = 10_000
	MaxWrittenBytes     = 16 << 20
	MaxReadObjects      = 100_000
	MaxCounterNameBytes = 256
	MaxCountersPerKey   = 256
	// MaxKeysPerRead bounds one ReadRequest and the result of one scan. Clients split larger reads.
	MaxKeysPerRead = 4096
	// MaxSubscribedWrites is the most writes on one shard whose later changes are pushed to the
	// writer. A bulk load would only fill the tables of who caches what.
	MaxSubscribedWrites = 32
)

// DefaultShardCount is the shard count of a new cluster.
const DefaultShardCount = 1024

// SystemPrefix starts the keys that the store uses for itself. Applications cannot name them.
const SystemPrefix = "\x00"

// FindTag returns the text between the first "{" and the next "}", if there is any.
func FindTag(key string) (tag string, found bool) {
	_, rest, found := strings.Cut(key, "{")
	if !found {
		return "", false
	}
	tag, _, found = strings.Cut(rest, "}")
	return tag, found && tag != ""
}

// HashKey returns the hash that names key in invalidations.
func HashKey(key string) uint64 { return xxhash.Sum64String(key) }

// FindShard returns the shard of key. A {tag} hashes alone.
func FindShard(key string, shardCount uint32) uint32 {
	if tag, found := FindTag(key); found {
		key = tag
	}
	return uint32(HashKey(key) % uint64(shardCount))
}
