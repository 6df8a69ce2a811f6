// Package changelog is a server's change log (H7): the commits that its replicas have applied, by shard.
//
// A shard's changes are numbered in the order of its chosen log, so all replicas agree on them. They collect in blocks
// in memory. The blocks of all shards are then written as one immutable segment, which is deleted once all its
// changes have expired.
//
// Invariants:
//   - A checkpoint is written only after the changes that it covers (RequestFlush). Replay repeats the later ones.
//   - A shard knows which changes it has. After damage it has a gap, which is reported and never skipped.
//   - No change is in two blocks.
package changelog

import (
	"slices"
	"sync/atomic"

	"github.com/dalmoor-freight/qgraph/internal/base/committime"
	"github.com/dalmoor-freight/qgraph/internal/base/wire"
	"github.com/dalmoor-freight/qgraph/internal/storage"
)

// source tells how a server got a change. Copies get segments of their own, because they are older.
type source int

const (
	applied source = iota
	copied
	sourceCount
)

// Config configures a Log.
type Config struct {
	Store      storage.Store
	RunAsync   storage.RunAsync
	ShardCount int
	// SegmentBytes is the size of the blocks in memory at which they are written.
	SegmentBytes int
	// BlockBytes is the unit in which a shard's changes are read.
	BlockBytes int
	// HandleFlush is called when IsFlushed may have become true.
	HandleFlush func()
}

// Log has the changes of all shards of one server. Its methods need exclusive access, and only Open blocks.
type Log struct {
	Config
	shards        []Shard
	bufferedBytes [sourceCount]atomic.Int64
	mayHaveGaps   atomic.Bool

	segments    []*segment // by ascending highestTime; readers share the array, so no element is overwritten
	runs        runCache
	storedBytes uint64
	lastNumber  uint64 // of a segment
	// expiredTime is the cluster's expiry time, as far as this server knows it. It never falls.
	expiredTime      committime.Time
	savedExpiredTime committime.Time    // in the expiry header
	expiredKeys      []storage.KeyRange // still to be deleted
	// initialExpiredTime is the expiry time that Open has read. It is durable, so a change that it covers need not be stored.
	initialExpiredTime committime.Time
	// Retention sets the granularity of new segments. It expires nothing, so it may be outdated or nil.
	Retention *wire.ChangeRetention

	isWriting, isRepairing          bool
	requestedFlushCount, flushCount uint64
}

// Open returns the log that config.Store has.
func Open(config Config) (*Log, error) {
	l := &Log{Config: config, shards: make([]Shard, config.ShardCount)}
	l.runs.generationBytes = config.SegmentBytes
	for number := range l.shards {
		l.shards[number] = Shard{log: l, number: uint32(number)}
	}
	stored, err := loadSegments(config.Store, config.ShardCount)
	if err != nil {
		return nil, err
	}
	l.replaceSegments(stored)
	l.initialExpiredTime = stored.expiredTime
	return l, nil
}

// GetShard returns the part of the shard with the given number.
func (l *Log) GetShard(number uint32) *Shard { return &l.shards[number] }

// GetStoredBytes returns the size of the changes in segments, before compression.
func (l *Log) GetStoredBytes() uint64 { return l.storedBytes }

// GetBufferedBytes returns the size of the changes that wait in memory for a segment.
func (l *Log) GetBufferedBytes() int {
	return int(l.bufferedBytes[applied].Load() + l.bufferedBytes[copied].Load())
}

// IsFull reports whether replicas should pause until a segment is written. Any goroutine may call it.
func (l *Log) IsFull() bool { return l.bufferedBytes[applied].Load() > 2*int64(l.SegmentBytes) }

// HasRoomForCopies reports whether Shard.AddCopies may be called.
func (l *Log) HasRoomForCopies() bool { return l.bufferedBytes[copied].Load() < int64(l.SegmentBytes) }

// HasBufferedCopies reports whether Shard.AddCopies has added changes since the last write began.
func (l *Log) HasBufferedCopies() bool { return l.bufferedBytes[copied].Load() > 0 }

// ListGaps returns, for each replica that lacks retained changes, the last range of those.
func (l *Log) ListGaps() (gaps []*wire.ChangeRange) {
	if !l.mayHaveGaps.Load() {
		return nil
	}
	for number := range l.shards {
		s := &l.shards[number]
		if gap := s.findRetainedGap(s.position, s.unretainedTime); gap != nil {
			gaps = append(gaps, gap)
		}
	}
	l.mayHaveGaps.Store(len(gaps) > 0)
	return gaps
}

// RequestFlush starts to write the changes that are in memory. Its result is for IsFlushed.
func (l *Log) RequestFlush() (flushCount uint64) {
	if l.GetBufferedBytes() > 0 {
		l.requestedFlushCount++
		l.StartWrites()
	}
	return l.requestedFlushCount
}

// IsFlushed reports whether the changes before a call of RequestFlush are durable.
func (l *Log) IsFlushed(flushCount uint64) bool { return l.flushCount >= flushCount }

// StartWrites starts the next write of the Store that is due, unless one is in progress.
func (l *Log) StartWrites() {
	l.dropExpiredSegments()
	switch {
	case l.isWriting:
	case l.Store.GetUnreadableRanges().Overlaps(allKeys):
		l.repair()
	case l.flushCount < l.requestedFlushCount:
		l.writeSegments()
	case l.savedExpiredTime < l.expiredTime: // before the deletion, which a restart would otherwise take for a gap
		l.savedExpiredTime = l.expiredTime
		header := segmentBuilder{number: expiryHeaderNumber}
		expiredTime := l.expiredTime
		l.runWrite(func() error {
			_, err := writeSegments(l.Store, []segmentBuilder{header}, expiredTime)
			return err
		}, func() {})
	case len(l.expiredKeys) > 0:
		batch := &storage.Batch{DeletedRanges: l.expiredKeys}
		l.expiredKeys = nil
		l.runWrite(func() error { return l.Store.Write(batch) }, func() {})
	case l.GetBufferedBytes() >= l.getSegmentBytes():
		l.requestedFlushCount++
		l.writeSegments()
	}
}

func (l *Log) runWrite(work func() error, done func()) {
	l.isWriting = true
	l.RunAsync(work, func() {
		l.isWriting = false
		done()
		l.StartWrites()
	})
}

// writeSegments writes all buffered blocks in one batch: one segment of applied changes, and several of copies.
func (l *Log) writeSegments() {
	var blocks [sourceCount][]shardBlock
	for number := range l.shards {
		s := &l.shards[number]
		s.isWritingRepair, s.hasBufferedRepair = s.hasBufferedRepair, false
		for from, buffered := range s.buffered {
			for _, b := range buffered {
				blocks[from] = append(blocks[from], shardBlock{s.number, b})
			}
			s.writing, s.buffered[from] = append(s.writing, buffered...), nil
		}
	}
	var builders []segmentBuilder
	for _, segmentBlocks := range append(l.splitCopies(blocks[copied]), blocks[applied]) {
		if len(segmentBlocks) > 0 {
			l.lastNumber++
			builders = append(builders, segmentBuilder{l.lastNumber, segmentBlocks})
		}
	}
	l.bufferedBytes[applied].Store(0)
	l.bufferedBytes[copied].Store(0)
	flushCount, expiredTime := l.requestedFlushCount, l.expiredTime
	var written []*segment
	l.runWrite(func() (err error) {
		written, err = writeSegments(l.Store, builders, expiredTime)
		return err
	}, func() {
		for number := range l.shards {
			l.shards[number].writing, l.shards[number].isWritingRepair = nil, false
		}
		l.segments = slices.Clone(l.segments)
		for _, added := range written {
			index, _ := slices.BinarySearchFunc(l.segments, added, compareSegments)
			l.segments, l.storedBytes = slices.Insert(l.segments, index, added), l.storedBytes+added.byteCount
		}
		l.flushCount = flushCount
		l.HandleFlush()
	})
}

// repair deletes the segments that have unreadable keys, which leaves gaps.
func (l *Log) repair() {
	expired := &storage.Batch{DeletedRanges: l.expiredKeys}
	l.isRepairing, l.expiredKeys = true, nil
	var stored *storedSegments
	l.runWrite(func() (err error) {
		if err = l.Store.Write(expired); err == nil {
			stored, err = loadSegments(l.Store, len(l.shards))
		}
		return err
	}, func() {
		l.isRepairing = false
		l.replaceSegments(stored)
	})
}

func (l *Log) replaceSegments(stored *storedSegments) {
	l.segments, l.storedBytes = stored.segments, 0
	for _, s := range l.segments {
		l.storedBytes, l.lastNumber = l.storedBytes+s.byteCount, max(l.lastNumber, s.number)
	}
	l.ExpireThrough(stored.expiredTime)
	l.savedExpiredTime = stored.savedExpiredTime
	for number := range l.shards {
		s := &l.shards[number]
		s.present = stored.present[number]
		for b := range s.allBlocks {
			s.present.add(b.interval)
		}
	}
	l.mayHaveGaps.Store(true)
}
