// Package keyspace maps keys to shards and states the size limits.
package keyspace

import (
	"strings"
	"unicode/utf8"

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
	// MaxRewrittenBytes bounds the stored data that a transaction changes without sending it: the objects
	// whose references it edits, and all counters of the objects that it adds to.
	MaxRewrittenBytes = 16 << 20
	// CounterOverheadBytes is what a counter counts towards MaxRewrittenBytes, apart from its name.
	CounterOverheadBytes = 28
	MaxCounterSetBytes   = MaxCountersPerKey * (MaxCounterNameBytes + CounterOverheadBytes)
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

// FirstApplicationKey is the lowest key without SystemPrefix.
const FirstApplicationKey = "\x01"

// ConsumerTableKey is the key of the object that has the consumers of the change feed.
const ConsumerTableKey = SystemPrefix + "consumers"

// EntryPrefix starts the key of every index entry. That has up to MaxEntryKeyBytes, because it ends with its object's whole key.
const (
	EntryPrefix      = SystemPrefix + "index/"
	MaxEntryKeyBytes = 3 * MaxKeyBytes
)

// GetMaxKeyBytes returns the limit on the size of key.
func GetMaxKeyBytes(key string) int {
	if strings.HasPrefix(key, EntryPrefix) {
		return MaxEntryKeyBytes
	}
	return MaxKeyBytes
}

// FindTag returns the text between the first "{" and the next "}", if there is any.
func FindTag(key string) (tag string, found bool) {
	start := strings.IndexByte(key, '{')
	if start < 0 {
		return "", false
	}
	tag, _, found = strings.Cut(key[start+1:], "}")
	return tag, found && tag != ""
}

// HashKey returns the hash that names key in invalidations.
func HashKey(key string) uint64 { return xxhash.Sum64String(key) }

// DeletionBucketCount is the number of versions that a leader keeps for the absent keys of its shard (S7).
const DeletionBucketCount = 512

// GetDeletionBucket returns the index of the version that a key with the given HashKey has while it is absent.
func GetDeletionBucket(hash uint64) uint64 { return (hash >> 40) % DeletionBucketCount }

// IsMovable reports whether the object with key may leave its directory shard.
func IsMovable(key string) bool {
	_, isTagged := FindTag(key)
	return !isTagged && !strings.HasPrefix(key, SystemPrefix)
}

// HashGroup returns the hash that stands for a group's name. It is 0 only for the empty name.
func HashGroup(name string) uint64 {
	if name == "" {
		return 0
	}
	return max(HashKey(name), 1)
}

// FindGroupShard returns the shard of a group's objects. A group shares it with the {tag} of the same name.
func FindGroupShard(group uint64, shardCount uint32) uint32 {
	return uint32(group % uint64(shardCount))
}

// FindShard returns the directory shard of key. A {tag} hashes alone.
func FindShard(key string, shardCount uint32) uint32 {
	return FindGroupShard(GetImplicitGroup(key), shardCount)
}

// GetImplicitGroup returns the group that others take to join an object without one. It lies on key's directory shard.
func GetImplicitGroup(key string) uint64 {
	if tag, found := FindTag(key); found {
		key = tag
	}
	return HashKey(key)
}

// FindCommonPrefix returns the longest prefix of both first and second, which every key between them has too.
func FindCommonPrefix(first, second string) string {
	length := 0
	for length < min(len(first), len(second)) && first[length] == second[length] {
		length++
	}
	return first[:length]
}

// FindPrefixEnd returns the least valid UTF-8 string above all keys with prefix, or "" if there is none.
func FindPrefixEnd(prefix string) string {
	if prefix = strings.TrimRight(prefix, string(utf8.MaxRune)); prefix == "" {
		return ""
	}
	last, length := utf8.DecodeLastRuneInString(prefix)
	next := last + 1
	for !utf8.ValidRune(next) { // skips the surrogates
		next++
	}
	return prefix[:len(prefix)-length] + string(next)
}
