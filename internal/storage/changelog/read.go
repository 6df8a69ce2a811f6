package changelog

import (
	"errors"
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

// maxScannedSegmentCount bounds the duration of a read whose filter passes little.
const maxScannedSegmentCount = 2

// ReadChanges passes to done the changes of request.Shards that pass request.Filter, with a time in (request.After, through].
// It lowers through to stay within request.Through, request.MaxBytes and maxScannedSegmentCount.
// Each shard must have those changes (Shard.HasChangesAfter). err is nil or wraps storage.ErrUnreadable.
func (l *Log) ReadChanges(request *wire.ShardChangesRequest, through committime.Time, done func(*wire.ShardChangesResponse, error)) {
	v := l.openView(request.Shards, request.After+1)
	c := &collector{after: request.After, through: through, filter: request.Filter, maxBytes: int(request.MaxBytes), runs: &l.runs}
	if request.Through != 0 {
		c.lowerThrough(request.Through)
	}
	var response *wire.ShardChangesResponse
	l.runRead(v, func() error {
		if err := c.collectSegments(v.snapshot, v.segments, request.Shards, maxScannedSegmentCount*l.SegmentBytes); err != nil {
			return err
		}
		for _, s := range v.memory {
			for _, b := range s.blocks {
				if b.lowestTime <= c.through {
					c.collectBlock(b.changes, allTimes, false)
				}
			}
		}
		response = c.buildResponse()
		return nil
	}, func(err error) { done(response, err) })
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
