package changelog

import (
	"container/heap"
	"math"

	"github.com/dalmoor-freight/qgraph/internal/base/committime"
	"github.com/dalmoor-freight/qgraph/internal/base/wire"
	"github.com/dalmoor-freight/qgraph/internal/storage"
)

// A server that copies its replicas or catches up gets the changes of a few shards at a time. Its segments then have long periods that
// overlap, and a page needs a small part of many. Their runs would not fit the cache, so they are merged block by block instead.

// runCursor is a read's position in the run of one shard, or before all runs of a segment.
type runCursor struct {
	runKey
	isWholeSegment bool
	lowestTime     committime.Time // no unread change has a lower one
	next           position        // the unread blocks end at or after it
	readBytes      int
}

// cursorHeap implements heap.Interface, by lowestTime.
type cursorHeap []*runCursor

func (h cursorHeap) Len() int           { return len(h) }
func (h cursorHeap) Less(i, j int) bool { return h[i].lowestTime < h[j].lowestTime }
func (h cursorHeap) Swap(i, j int)      { h[i], h[j] = h[j], h[i] }
func (h *cursorHeap) Push(cursor any)   { *h = append(*h, cursor.(*runCursor)) }

func (h *cursorHeap) Pop() any {
	last := (*h)[len(*h)-1]
	*h = (*h)[:len(*h)-1]
	return last
}

// startsInOverlap reports whether more than one of segments contains the first time after the given one that any does. They must end after it.
func startsInOverlap(segments []*segment, after committime.Time) bool {
	firstTime, count := committime.Time(math.MaxUint64), 0
	for _, s := range segments {
		if startTime := max(s.lowestTime, after+1); startTime < firstTime {
			firstTime, count = startTime, 1
		} else if startTime == firstTime {
			count++
		}
	}
	return count > 1
}

// mergeSegments collects the blocks of all runs in the order of their times, until the response is full or maxScannedBytes are read.
func (c *collector) mergeSegments(snapshot storage.Snapshot, segments []*segment, shards []uint32, maxScannedBytes int) error {
	var cursors cursorHeap
	for _, s := range segments {
		if !c.isSegmentExcluded(s) {
			cursors = append(cursors, &runCursor{runKey: runKey{segment: s}, isWholeSegment: true, lowestTime: s.lowestTime})
		}
	}
	heap.Init(&cursors)
	for len(cursors) > 0 && cursors[0].lowestTime <= c.through {
		first := heap.Pop(&cursors).(*runCursor)
		switch {
		case c.scannedBytes > maxScannedBytes && first.lowestTime > c.after+1:
			c.lowerThrough(first.lowestTime - 1)
		case first.isWholeSegment:
			c.openRuns(&cursors, first.segment, shards)
		default:
			if err := c.advanceCursor(snapshot, &cursors, first, c.maxBytes/len(shards)); err != nil {
				return err
			}
		}
	}
	return nil
}

func (c *collector) openRuns(cursors *cursorHeap, s *segment, shards []uint32) {
	for _, shard := range shards {
		if key := (runKey{s, shard}); s.shards.Bit(int(shard)) != 0 {
			lowestTime := max(s.lowestTime, c.runs.findLowestTime(key, c.after))
			heap.Push(cursors, &runCursor{runKey: key, lowestTime: lowestTime, next: position{highestTime: c.after + 1}})
		}
	}
}

// advanceCursor collects the blocks that precede those of the other cursors, and returns cursor to them unless its run has ended. Each
// seek is costly, so it also collects as many bytes as cursor has so far, and at least minBytes.
func (c *collector) advanceCursor(snapshot storage.Snapshot, others *cursorHeap, cursor *runCursor, minBytes int) error {
	neededTime, maxReadBytes, isFirst := c.through, cursor.readBytes+max(cursor.readBytes, minBytes), cursor.readBytes == 0
	if len(*others) > 0 {
		neededTime = (*others)[0].lowestTime
	}
	return cursor.segment.scanBlocks(snapshot, cursor.shard, cursor.next, func(stored *wire.ChangeBlock) bool {
		if cursor.lowestTime = stored.LowestRemainingTime; isFirst {
			c.runs.recordLowestTime(cursor.runKey, c.after, cursor.lowestTime)
			isFirst = false
		}
		if cursor.lowestTime > c.through || cursor.lowestTime > neededTime && cursor.readBytes+len(stored.Changes) > maxReadBytes {
			heap.Push(others, cursor)
			return false
		}
		c.collectBlock(stored.Changes, allTimes, true)
		cursor.next, cursor.readBytes = decodePosition(stored.Start), cursor.readBytes+len(stored.Changes)
		for commitTime := range wire.SplitChanges(stored.Changes) {
			cursor.next = cursor.next.addChange(commitTime)
		}
		cursor.next.count++
		return true
	})
}
