package storage

import (
	"math/bits"

	"github.com/dalmoor-freight/qgraph/internal/base/prefetch"
)

// The limits of the size of a segment that several items share.
const minSegmentBytes, maxSegmentBytes = 256, 256 << 10

// arena is a log of items, in segments of plain bytes. The garbage collector neither scans a segment nor knows of its
// items. New items go to the end, and the cleaner removes the oldest segment after moving what it keeps. Free space thus
// serves items of any size.
//
// Memory is never reused: a removed segment lives as long as any slice refers to it. So only a write of its own key
// can change a value that the cache has returned.
type arena struct {
	segments     [][]byte // an item's size of 0 ends a segment
	firstSegment uint32   // the number of segments[0]
	segmentBytes int      // of all segments
	// The next small item goes to nextOffset of nextSegment, if it fits into freeBytes.
	nextSegment           uint32
	nextOffset, freeBytes int
}

// location is the address of an item in an arena. Segment numbers wrap around. extent has the item's offset, above its
// size in units of sizeUnitBytes. That saturates, and serves only prefetching.
type location struct{ segment, extent uint32 }

const sizeBits, sizeUnitBytes = 10, 4

func newLocation(segment uint32, offset, size int) location {
	return location{segment, uint32(offset<<sizeBits | min(size/sizeUnitBytes, 1<<sizeBits-1))}
}

func (a *arena) getItem(l location) item {
	return a.segments[l.segment-a.firstSegment][l.extent>>sizeBits:]
}

func (a *arena) prefetchItem(l location) {
	prefetch.All(a.getItem(l)[:l.extent%(1<<sizeBits)*sizeUnitBytes])
}

// allocate returns size zeroed bytes. addedBytes is the size of the segment that it has added, which is
// at most limitBytes unless the item has it to itself.
func (a *arena) allocate(size, limitBytes int) (allocated item, l location, addedBytes int) {
	if size > a.freeBytes {
		// A small arena has small segments, because a server has thousands.
		addedBytes = min(max(1<<bits.Len(uint(a.segmentBytes/4)), minSegmentBytes), limitBytes)
		if size > addedBytes/4 {
			allocated = make(item, size)
			return allocated, newLocation(a.addSegment(allocated), 0, size), size
		}
		a.nextSegment, a.nextOffset, a.freeBytes = a.addSegment(make([]byte, addedBytes)), 0, addedBytes
	}
	l = newLocation(a.nextSegment, a.nextOffset, size)
	a.nextOffset, a.freeBytes = a.nextOffset+size, a.freeBytes-size
	return a.getItem(l)[:size], l, addedBytes
}

func (a *arena) addSegment(segment []byte) (number uint32) {
	a.segments, a.segmentBytes = append(a.segments, segment), a.segmentBytes+len(segment)
	return a.firstSegment + uint32(len(a.segments)-1)
}

// removeOldestSegment first passes each of its items to visit, which may allocate. It returns the segment's size.
func (a *arena) removeOldestSegment(visit func(item, location)) (removedBytes int) {
	segment := a.segments[0]
	if a.nextSegment == a.firstSegment {
		a.freeBytes = 0
	}
	for offset := 0; offset+itemHeaderBytes <= len(segment) && item(segment[offset:]).getSize() > 0; {
		size := item(segment[offset:]).getSize()
		visit(segment[offset:offset+size], newLocation(a.firstSegment, offset, size))
		offset += size
	}
	a.segments[0] = nil
	a.segments, a.firstSegment, a.segmentBytes = a.segments[1:], a.firstSegment+1, a.segmentBytes-len(segment)
	return len(segment)
}

func (a *arena) appendItems(items []item, locations []location) []item {
	for _, l := range locations {
		items = append(items, a.getItem(l))
	}
	return items
}
