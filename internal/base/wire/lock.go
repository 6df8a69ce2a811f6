package wire

import (
	"cmp"
	"slices"
)

// NewLockQueueFailure refuses a request for the advisory lock on key, which has aheadCount others ahead of it.
func NewLockQueueFailure(key string, aheadCount int, isQueueFull bool) *Failure {
	failure := NewFailure(Code_CODE_OVERLOADED,
		"%d requests wait for the hot object %.100q, which is too many to admit this one; "+
			"use fewer clients, a counter or a server-side function", aheadCount, key)
	if key == "" {
		failure.Message = "the transaction has conflicted, and cannot get a lock on its objects in time"
	}
	failure.IsQueueFull = isQueueFull
	return failure
}

// The limits of a LockRequest.
const (
	MaxLockedScans   = 16
	MaxContendedKeys = 64
	MaxFollowedRefs  = 64
)

func (c *checker) checkLock(lock *LockRequest) {
	c.checkParts(lock.Parts)
	c.checkLimit("count of contended keys", len(lock.ContendedKeys), MaxContendedKeys)
	c.checkLimit("count of followed references", len(lock.FollowedRefs), MaxFollowedRefs)
	c.checkLimit("count of scans", len(lock.Scans), MaxLockedScans)
	for _, scan := range lock.Scans {
		c.checkScan(scan)
	}
	for i := 0; i < len(lock.ContendedKeys) && c.failure == nil; i++ {
		hasKey := func(write *Write) bool { return write.Key == lock.ContendedKeys[i] }
		writesKey := func(part *Part) bool { return slices.ContainsFunc(part.Writes, hasKey) }
		c.require(slices.ContainsFunc(lock.Parts, writesKey), "a contended key is not among the written keys")
	}
}

// FindPart searches parts, which are in ascending order of shards.
func FindPart(parts []*Part, shard uint32) (index int, found bool) {
	return slices.BinarySearchFunc(parts, shard, func(part *Part, shard uint32) int { return cmp.Compare(part.Shard, shard) })
}

// OpenPart returns the element of parts for shard, and inserts it if there is none.
func OpenPart(parts *[]*Part, shard uint32) *Part {
	index, found := FindPart(*parts, shard)
	if !found {
		*parts = slices.Insert(*parts, index, &Part{Shard: shard})
	}
	return (*parts)[index]
}

// NewQueuePriority returns the wait-die priority of an attempt that leaves the queue of a contended object at clusterTime.
// It is negative as an int64, so the attempt is older than any from no queue, and than the batches before it. It thus
// waits for the votes that its lock has not prevented, in the same direction as for those whose writes it has read.
func NewQueuePriority(clusterTime uint64) uint64 { return -clusterTime }

// IsQueuePriority reports whether priority is a result of NewQueuePriority.
func IsQueuePriority(priority uint64) bool { return int64(priority) < 0 }
