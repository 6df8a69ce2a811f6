package feedcursor

import (
	"math"

	"github.com/dalmoor-freight/qgraph/internal/base/keyspace"
)

// A partition of the feed is one of several equal ranges of HashKey. So it depends on neither shards nor moves.

// HashKey returns the hash by which the feed partitions and finds the changes of key. Change logs store it.
func HashKey(key string) uint32 { return uint32(keyspace.HashKey(key) >> 32) }

// FindPartition returns the index of the partition that has key, among count of them.
func FindPartition(key string, count uint32) uint32 {
	return uint32(uint64(HashKey(key)) * uint64(count) >> 32)
}

// GetHashRange returns the first and last HashKey of a partition. A count of 0 means 1.
func GetHashRange(index, count uint32) (first, last uint32) {
	if count == 0 {
		return 0, math.MaxUint32
	}
	getStart := func(index uint32) uint64 { return (uint64(index)<<32 + uint64(count) - 1) / uint64(count) }
	return uint32(getStart(index)), uint32(getStart(index+1) - 1)
}
