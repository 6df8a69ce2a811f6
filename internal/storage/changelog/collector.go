package changelog

import (
	"bytes"
	"cmp"
	"math"
	"math/bits"
	"slices"

	"github.com/dalmoor-freight/qgraph/internal/base/committime"
	"github.com/dalmoor-freight/qgraph/internal/base/wire"
	"github.com/dalmoor-freight/qgraph/internal/storage"
)

// A read that needs at most the last tailFraction-th of a segment's period does not load its runs.
const tailFraction = 16

// period is a range of commit times, with both ends.
type period struct{ first, last committime.Time }

var allTimes = period{0, math.MaxUint64}

// collector selects the earliest changes in (after, through] that pass a filter, in memory proportional to maxBytes.
type collector struct {
	after, through committime.Time
	filter         *wire.ChangeFilter // or nil
	maxBytes       int
	runs           *runCache

	changes        []collectedChange
	byteCount      int // an estimate of what the filter passes of changes
	truncatedBytes int // byteCount after the last truncation
	scannedBytes   int
	isTruncated    bool
	keyHashes      []uint32
}

type collectedChange struct {
	commitTime committime.Time
	byteCount  int
	encoded    []byte // not yet filtered
}

func (c *collector) lowerThrough(through committime.Time) {
	if through < c.through {
		c.through, c.isTruncated = through, true
	}
}

func (c *collector) isSegmentExcluded(s *segment) bool {
	return s.lowestTime > c.through || s.highestWallTimeUs != 0 && s.highestWallTimeUs < c.filter.GetSinceUs()
}

// collectSegments reads little more than maxScannedBytes.
func (c *collector) collectSegments(snapshot storage.Snapshot, segments []*segment, shards []uint32, maxScannedBytes int) error {
	if !c.filter.HasOneKey() && startsInOverlap(segments, c.after) {
		return c.mergeSegments(snapshot, segments, shards, maxScannedBytes)
	}
	for _, s := range segments {
		if c.scannedBytes > maxScannedBytes && s.lowestTime > c.after+1 {
			c.lowerThrough(s.lowestTime - 1)
		}
		if err := c.collectSegment(snapshot, s, shards); err != nil {
			return err
		}
	}
	return nil
}

func (c *collector) collectSegment(snapshot storage.Snapshot, s *segment, shards []uint32) error {
	switch {
	case c.isSegmentExcluded(s):
		return nil
	case s.hasKeyIndex && c.filter.HasOneKey():
		return c.collectKey(snapshot, s, shards)
	}
	isTail := c.after > s.highestTime-(s.highestTime-s.lowestTime)/tailFraction
	for _, shard := range shards {
		var err error
		switch {
		case s.shards.Bit(int(shard)) == 0:
		case isTail:
			err = c.collectShard(snapshot, s, shard, allTimes)
		default:
			err = c.collectRun(snapshot, s, shard)
		}
		if err != nil {
			return err
		}
	}
	if c.byteCount > c.maxBytes {
		c.truncate() // so that the next segment need not be loaded
	}
	return nil
}

func (c *collector) collectRun(snapshot storage.Snapshot, s *segment, shard uint32) error {
	changes, err := c.runs.getRun(snapshot, s, shard)
	buckets, areBucketsExact := c.filter.GetBuckets()
	for _, change := range changes {
		c.scannedBytes += len(change.encoded)
		if change.commitTime <= c.after || change.commitTime > c.through || c.filter != nil && change.buckets&buckets == 0 {
			continue
		}
		if !areBucketsExact {
			c.collectChange(change.commitTime, change.encoded, false)
			continue
		}
		passedCount, bucketCount := bits.OnesCount64(uint64(change.buckets&buckets)), bits.OnesCount64(uint64(change.buckets))
		c.addChange(collectedChange{change.commitTime, len(change.encoded) * max(passedCount, 1) / max(bucketCount, 1), change.encoded})
	}
	return err
}

func (c *collector) collectShard(snapshot storage.Snapshot, s *segment, shard uint32, limits period) error {
	if max(s.lowestTime, limits.first) > c.through || limits.last <= c.after {
		return nil
	}
	return s.scanBlocks(snapshot, shard, position{highestTime: max(c.after+1, limits.first)}, func(stored *wire.ChangeBlock) bool {
		if stored.LowestRemainingTime > min(c.through, limits.last) {
			return false
		}
		c.collectBlock(stored.Changes, limits, true)
		return true
	})
}

func (c *collector) collectBlock(changes []byte, limits period, mustCopy bool) {
	c.scannedBytes += len(changes)
	for commitTime, encoded := range wire.SplitChanges(changes) {
		if commitTime > c.after && commitTime <= c.through && commitTime >= limits.first && commitTime <= limits.last {
			c.collectChange(commitTime, encoded, mustCopy)
		}
	}
}

func (c *collector) collectChange(commitTime committime.Time, encoded []byte, mustCopy bool) {
	if c.filter != nil {
		keyHashes, wallTimeUs, isNeededByAll := wire.AppendKeyHashes(c.keyHashes[:0], encoded)
		if c.keyHashes = keyHashes; !c.filter.Matches(keyHashes, wallTimeUs, isNeededByAll) {
			return
		}
	}
	if mustCopy {
		encoded = bytes.Clone(encoded)
	}
	c.addChange(collectedChange{commitTime, len(encoded), encoded})
}

func (c *collector) addChange(added collectedChange) {
	c.changes = append(c.changes, added)
	if c.byteCount += added.byteCount; c.byteCount > max(c.maxBytes, c.truncatedBytes)*2 {
		c.truncate()
	}
}

// truncate sorts the changes, and lowers through to the first time at which they reach maxBytes.
func (c *collector) truncate() {
	slices.SortFunc(c.changes, func(a, b collectedChange) int { return cmp.Compare(a.commitTime, b.commitTime) })
	c.byteCount = 0
	for i, change := range c.changes {
		if c.endsBefore(i, c.byteCount) {
			clear(c.changes[i:])
			c.changes = c.changes[:i]
			break
		}
		c.byteCount += change.byteCount
	}
	c.truncatedBytes = c.byteCount
}

// endsBefore reports whether the response omits the sorted changes from index on, if the earlier ones have byteCount. It then lowers through.
func (c *collector) endsBefore(index, byteCount int) bool {
	commitTime := c.changes[index].commitTime
	if index > 0 && byteCount >= c.maxBytes && commitTime > c.changes[index-1].commitTime {
		c.lowerThrough(commitTime - 1)
	}
	return commitTime > c.through
}

func (c *collector) buildResponse() *wire.ShardChangesResponse {
	c.truncate()
	response := new(wire.ShardChangesResponse)
	output := make([]byte, 0, c.byteCount+c.byteCount/4)
	for i, change := range c.changes {
		if c.endsBefore(i, len(output)) {
			break
		} else if c.filter == nil {
			output = append(output, change.encoded...)
		} else {
			output = c.filter.AppendChange(output, change.encoded)
		}
	}
	if response.Through, response.IsTruncated = c.through, c.isTruncated; len(output) > 0 {
		response.Shards = []*wire.ShardChanges{{Changes: output}}
	}
	return response
}
