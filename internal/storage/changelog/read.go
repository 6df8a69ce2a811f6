package changelog

import (
	"cmp"
	"errors"
	"math"
	"slices"
	"sort"

	"github.com/dalmoor-freight/qgraph/internal/base/committime"
	"github.com/dalmoor-freight/qgraph/internal/base/wire"
	"github.com/dalmoor-freight/qgraph/internal/storage"
)

type shardBlocks struct {
	shard  uint32
	blocks []block
}

// view is the state of a Log at one instant, for one read on another goroutine.
type view struct {
	memory   []shardBlocks
	segments []*segment
	snapshot storage.Snapshot // nil without segments
}

// openView omits the blocks and segments that end below minTime.
func (l *Log) openView(shards []uint32, minTime committime.Time) *view {
	first := sort.Search(len(l.segments), func(i int) bool { return l.segments[i].highestTime >= minTime })
	v := &view{segments: l.segments[first:]}
	if len(v.segments) > 0 {
		v.snapshot = l.Store.OpenSnapshot()
	}
	for _, shard := range shards {
		var blocks []block
		for b := range l.shards[shard].allBlocks {
			if b.end.highestTime >= minTime {
				blocks = append(blocks, b)
			}
		}
		if len(blocks) > 0 {
			v.memory = append(v.memory, shardBlocks{shard, blocks})
		}
	}
	return v
}

// runRead calls read concurrently, unless v is empty, and then done. err is nil or wraps storage.ErrUnreadable.
func (l *Log) runRead(v *view, read func() error, done func(err error)) {
	switch {
	case v.snapshot != nil:
		l.RunAsync.Read(func() error { return errors.Join(read(), v.snapshot.Close()) }, done)
	case len(v.memory) > 0:
		l.RunAsync.Read(read, done)
	default:
		done(read())
	}
}

// ReadChanges passes to done the changes of request.Shards that pass request.Filter, with a time in (request.After, through].
// It lowers through to stay within request.Through, request.MaxBytes and maxScannedSegmentCount. Each shard must have those changes (Shard.HasChangesAfter), and lists them
// by ascending time. err is nil or wraps storage.ErrUnreadable.
func (l *Log) ReadChanges(request *wire.ShardChangesRequest, through committime.Time, done func(*wire.ShardChangesResponse, error)) {
	v := l.openView(request.Shards, request.After+1)
	c := &collector{after: request.After, through: through, filter: request.Filter, maxBytes: int(request.MaxBytes)}
	if request.Through != 0 {
		c.lowerThrough(request.Through)
	}
	var response *wire.ShardChangesResponse
	l.runRead(v, func() error {
		for _, s := range v.segments {
			if c.scannedBytes > maxScannedSegmentCount*l.SegmentBytes && s.lowestTime > c.after+1 {
				c.lowerThrough(s.lowestTime - 1)
			}
			if err := c.collectSegment(v.snapshot, s, request.Shards); err != nil {
				return err
			}
		}
		for _, s := range v.memory {
			for _, b := range s.blocks {
				if b.lowestTime <= c.through {
					c.collectChanges(s.shard, b.changes, allTimes, false)
				}
			}
		}
		response = c.buildResponse()
		return nil
	}, func(err error) { done(response, err) })
}

// collector selects the earliest changes in (after, through], in memory proportional to maxBytes.
type collector struct {
	after, through      committime.Time
	filter              *wire.ChangeFilter // or nil
	maxBytes, byteCount int
	changes             []collectedChange
	isTruncated         bool
	truncatedBytes      int // byteCount after the last truncation
	scannedBytes        int
	buffer              []byte // has the latest copies
	keyHashes           []uint32
}

const (
	// maxScannedSegmentCount bounds the duration of a read whose filter passes little.
	maxScannedSegmentCount = 2
	copyBufferBytes        = 64 << 10
)

func (c *collector) lowerThrough(through committime.Time) {
	if through < c.through {
		c.through, c.isTruncated = through, true
	}
}

type collectedChange struct {
	commitTime committime.Time
	shard      uint32
	encoded    []byte
}

// period is a range of commit times, with both ends.
type period struct{ first, last committime.Time }

var allTimes = period{0, math.MaxUint64}

func (c *collector) collectSegment(snapshot storage.Snapshot, s *segment, shards []uint32) error {
	switch {
	case s.lowestTime > c.through, s.highestWallTimeUs != 0 && s.highestWallTimeUs < c.filter.GetSinceUs():
		return nil
	case s.hasKeyIndex && c.filter.HasOneKey():
		return c.collectKey(snapshot, s, shards)
	}
	for _, shard := range shards {
		if err := c.collectShard(snapshot, s, shard, allTimes); err != nil {
			return err
		}
	}
	return nil
}

func (c *collector) collectShard(snapshot storage.Snapshot, s *segment, shard uint32, limits period) error {
	if max(s.lowestTime, limits.first) > c.through || limits.last <= c.after {
		return nil
	}
	return s.scanBlocks(snapshot, shard, position{highestTime: max(c.after+1, limits.first)}, func(stored *wire.ChangeBlock) bool {
		if stored.LowestRemainingTime > min(c.through, limits.last) {
			return false
		}
		c.collectChanges(shard, stored.Changes, limits, true)
		return true
	})
}

func (c *collector) collectChanges(shard uint32, changes []byte, limits period, mustCopy bool) {
	c.scannedBytes += len(changes)
	for commitTime, encoded := range wire.SplitChanges(changes) {
		if commitTime <= c.after || commitTime > c.through || commitTime < limits.first || commitTime > limits.last {
			continue
		}
		if c.filter != nil && !c.matchesFilter(encoded) {
			continue
		}
		if mustCopy || c.filter != nil {
			encoded = c.copyChange(encoded)
		}
		c.changes = append(c.changes, collectedChange{commitTime, shard, encoded})
		if c.byteCount += len(encoded); c.byteCount > max(c.maxBytes, c.truncatedBytes)*3/2 {
			c.truncate()
		}
	}
}

func (c *collector) matchesFilter(encoded []byte) bool {
	keyHashes, wallTimeUs, isNeededByAll := wire.AppendKeyHashes(c.keyHashes[:0], encoded)
	c.keyHashes = keyHashes
	return c.filter.Matches(keyHashes, wallTimeUs, isNeededByAll)
}

// copyChange returns what the filter passes of encoded.
func (c *collector) copyChange(encoded []byte) []byte {
	if cap(c.buffer)-len(c.buffer) < len(encoded) {
		c.buffer = make([]byte, 0, max(len(encoded), min(2*cap(c.buffer), copyBufferBytes)))
	}
	start := len(c.buffer)
	if c.filter == nil {
		c.buffer = append(c.buffer, encoded...)
	} else {
		c.buffer = c.filter.AppendChange(c.buffer, encoded)
	}
	return c.buffer[start:]
}

// truncate lowers through to the first time at which the changes reach maxBytes.
func (c *collector) truncate() {
	slices.SortFunc(c.changes, func(a, b collectedChange) int { return cmp.Compare(a.commitTime, b.commitTime) })
	c.byteCount = 0
	for i, change := range c.changes {
		if i > 0 && c.byteCount >= c.maxBytes && change.commitTime > c.changes[i-1].commitTime {
			clear(c.changes[i:])
			c.changes = c.changes[:i]
			c.lowerThrough(change.commitTime - 1)
			break
		}
		c.byteCount += len(change.encoded)
	}
	c.truncatedBytes = c.byteCount
}

func (c *collector) buildResponse() *wire.ShardChangesResponse {
	c.changes = slices.DeleteFunc(c.changes, func(change collectedChange) bool { return change.commitTime > c.through })
	if c.byteCount > c.maxBytes {
		c.truncate()
	}
	slices.SortFunc(c.changes, func(a, b collectedChange) int {
		return cmp.Or(cmp.Compare(a.shard, b.shard), cmp.Compare(a.commitTime, b.commitTime))
	})
	response := &wire.ShardChangesResponse{Through: c.through, IsTruncated: c.isTruncated}
	buffer := make([]byte, 0, c.byteCount)
	for i, change := range c.changes {
		if buffer = append(buffer, change.encoded...); i+1 == len(c.changes) || c.changes[i+1].shard != change.shard {
			response.Shards = append(response.Shards, &wire.ShardChanges{Shard: change.shard, Changes: slices.Clip(buffer)})
			buffer = buffer[len(buffer):]
		}
	}
	return response
}

// ReadRange passes to done about maxBytes of the changes that the server has within requested, for Shard.AddCopies
// on another server. It prefers recent ones. err is nil or wraps storage.ErrUnreadable.
func (l *Log) ReadRange(requested *wire.ChangeRange, maxBytes int, done func([]*wire.ChangeBlock, error)) {
	limits := decodeInterval(requested)
	v := l.openView([]uint32{requested.Shard}, limits.start.highestTime)
	var blocks []*wire.ChangeBlock
	addBlock := func(start position, changes []byte) (needsMore bool) {
		if maxBytes <= 0 || start.count >= limits.end.count {
			return false
		}
		if b := selectChanges(start, changes, limits); len(b.changes) > 0 {
			blocks = append(blocks, &wire.ChangeBlock{Start: b.start.encode(), Changes: b.changes})
			maxBytes -= len(b.changes)
		}
		return true
	}
	l.runRead(v, func() error {
		for _, s := range v.memory {
			for _, b := range slices.Backward(s.blocks) {
				addBlock(b.start, b.changes)
			}
		}
		for _, s := range slices.Backward(v.segments) {
			if maxBytes <= 0 || s.lowestTime > limits.end.highestTime {
				continue
			}
			err := s.scanBlocks(v.snapshot, requested.Shard, limits.start, func(stored *wire.ChangeBlock) bool {
				return addBlock(decodePosition(stored.Start), stored.Changes)
			})
			if err != nil {
				return err
			}
		}
		return nil
	}, func(err error) { done(blocks, err) })
}
