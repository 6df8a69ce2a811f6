// Package changelog is a server's change log (H7): the commits that its replicas have applied, by shard.
//
// A shard's changes are numbered in the order of its chosen log, so all replicas agree on them. They collect in blocks
// in memory. The blocks of all shards are then written as one immutable segment, and expire with it.
//
// Invariants:
//   - A checkpoint is written only after the changes that it covers (RequestFlush). Replay repeats the later ones.
//   - A shard knows which changes it has. After a transfer or damage it has a gap, which is reported and never skipped.
//   - No change is in two blocks.
package changelog

import (
	"cmp"
	"slices"
	"sync/atomic"

	"github.com/dalmoor-freight/qgraph/internal/base/committime"
	"github.com/dalmoor-freight/qgraph/internal/base/wire"
	"github.com/dalmoor-freight/qgraph/internal/storage"
)

// source tells how a server got a change. Copies get segments of their own, because they expire earlier.
type source int

const (
	applied source = iota
	copied
	sourceCount
)

// minSegmentCount is how many segments fit the retention's size limit, so that expiry drops only a fraction of it.
const minSegmentCount = 8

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
	storedBytes uint64
	lastNumber  uint64 // of a segment
	// expiredTime is at least the time of every change that the server has dropped or given up on.
	expiredTime      committime.Time
	savedExpiredTime committime.Time    // in the expiry header
	expiredKeys      []storage.KeyRange // still to be deleted
	retentionBytes   uint64
	// CopySpan, unless 0, divides time into the intervals whose copies may share a segment, and so expire together.
	CopySpan committime.Time

	isWriting, isRepairing, isWritingCopies bool
	requestedFlushCount, flushCount         uint64
}

// Open returns the log that config.Store has.
func Open(config Config) (*Log, error) {
	l := &Log{Config: config, shards: make([]Shard, config.ShardCount)}
	for number := range l.shards {
		l.shards[number] = Shard{log: l, number: uint32(number)}
	}
	stored, err := loadSegments(config.Store, config.ShardCount)
	if err != nil {
		return nil, err
	}
	l.replaceSegments(stored)
	return l, nil
}

// GetShard returns the part of the shard with the given number.
func (l *Log) GetShard(number uint32) *Shard { return &l.shards[number] }

// GetStoredBytes returns the size of the changes in segments, before compression.
func (l *Log) GetStoredBytes() uint64 { return l.storedBytes }

// GetExpiredTime returns a time that no dropped change exceeds.
func (l *Log) GetExpiredTime() committime.Time { return l.expiredTime }

// GetBufferedBytes returns the size of the changes that wait in memory for a segment.
func (l *Log) GetBufferedBytes() int {
	return int(l.bufferedBytes[applied].Load() + l.bufferedBytes[copied].Load())
}

// IsFull reports whether replicas should pause until a segment is written. Any goroutine may call it.
func (l *Log) IsFull() bool { return l.bufferedBytes[applied].Load() > 2*int64(l.SegmentBytes) }

// HasRoomForCopies reports whether Shard.AddCopies may be called.
func (l *Log) HasRoomForCopies() bool { return l.bufferedBytes[copied].Load() < int64(l.SegmentBytes) }

// HasUnsavedCopies reports whether a restart would find a gap that Shard.AddCopies has filled.
func (l *Log) HasUnsavedCopies() bool {
	return l.isWritingCopies || l.isRepairing || l.bufferedBytes[copied].Load() > 0
}

// ListGaps returns each shard's last range of retained changes that the server lacks, the newest first.
func (l *Log) ListGaps() (gaps []*wire.ChangeRange) {
	if !l.mayHaveGaps.Load() {
		return nil
	}
	for number := range l.shards {
		if s := &l.shards[number]; s.hasRetainedGap() {
			gaps = append(gaps, s.findLastGap().encode(s.number))
		}
	}
	l.mayHaveGaps.Store(len(gaps) > 0)
	slices.SortStableFunc(gaps, func(a, b *wire.ChangeRange) int { return cmp.Compare(b.End.HighestTime, a.End.HighestTime) })
	return gaps
}

// ExpireThrough makes the server treat all changes through commitTime as expired.
func (l *Log) ExpireThrough(commitTime committime.Time) {
	l.expiredTime = max(l.expiredTime, commitTime)
}

// EnforceRetention drops the segments whose changes are all below oldestTime, and if limitsSize, the oldest of those
// beyond maxBytes. In any case maxBytes bounds the size of new segments.
func (l *Log) EnforceRetention(oldestTime committime.Time, maxBytes uint64, limitsSize bool) {
	l.retentionBytes = maxBytes
	for len(l.segments) > 0 && (l.segments[0].highestTime < oldestTime || limitsSize && l.storedBytes > maxBytes) && !l.isRepairing {
		oldest := l.segments[0]
		l.segments, l.storedBytes = l.segments[1:], l.storedBytes-oldest.byteCount
		l.ExpireThrough(oldest.highestTime)
		l.expiredKeys = append(l.expiredKeys, getSegmentKeys(oldest.number))
	}
	if len(l.segments) == 0 {
		l.segments = nil
	}
}

// RequestFlush starts to write the changes that the replicas have applied so far. Its result is for IsFlushed.
func (l *Log) RequestFlush() (flushCount uint64) {
	if l.bufferedBytes[applied].Load() > 0 {
		l.requestedFlushCount++
		l.StartWrites()
	}
	return l.requestedFlushCount
}

// IsFlushed reports whether the changes before a call of RequestFlush are durable.
func (l *Log) IsFlushed(flushCount uint64) bool { return l.flushCount >= flushCount }

// StartWrites starts the next write of the Store that is due, unless one is in progress.
func (l *Log) StartWrites() {
	segmentBytes := int64(max(min(uint64(l.SegmentBytes), l.retentionBytes/minSegmentCount), 1))
	switch copiedBytes := l.bufferedBytes[copied].Load(); {
	case l.isWriting:
	case l.Store.GetUnreadableRanges().Overlaps(allKeys):
		l.repair()
	case l.flushCount < l.requestedFlushCount:
		l.writeSegment(applied)
	case l.savedExpiredTime < l.expiredTime: // before the deletion, which a restart would otherwise take for a gap
		l.savedExpiredTime = l.expiredTime
		header := segmentBuilder{number: expiryHeaderNumber, expiredTime: l.expiredTime}
		l.runWrite(func() error {
			_, err := header.write(l.Store)
			return err
		}, func() {})
	case len(l.expiredKeys) > 0:
		batch := &storage.Batch{DeletedRanges: l.expiredKeys}
		l.expiredKeys = nil
		l.runWrite(func() error { return l.Store.Write(batch) }, func() {})
	case l.bufferedBytes[applied].Load() >= segmentBytes:
		l.requestedFlushCount++
		l.writeSegment(applied)
	case copiedBytes >= segmentBytes || copiedBytes > 0 && !l.mayHaveGaps.Load():
		l.writeSegment(copied)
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

func (l *Log) writeSegment(from source) {
	l.lastNumber++
	builder, flushCount := segmentBuilder{number: l.lastNumber, expiredTime: l.expiredTime}, l.requestedFlushCount
	isDeferred := func(block) bool { return false }
	if from == copied && l.CopySpan > 0 {
		span := l.findLargestCopySpan()
		isDeferred = func(b block) bool { return b.end.highestTime/l.CopySpan != span }
	}
	deferredBytes := 0
	for number := range l.shards {
		s := &l.shards[number]
		blocks := s.buffered[from]
		s.buffered[from] = nil
		for _, b := range blocks {
			if isDeferred(b) {
				s.buffered[from], deferredBytes = append(s.buffered[from], b), deferredBytes+len(b.changes)
			} else {
				s.writing = append(s.writing, b)
			}
		}
		if len(s.writing) > 0 {
			builder.shards = append(builder.shards, shardBlocks{s.number, slices.Clone(s.writing)})
		}
	}
	l.bufferedBytes[from].Store(int64(deferredBytes))
	l.isWritingCopies = from == copied
	var written *segment
	l.runWrite(func() (err error) {
		written, err = builder.write(l.Store)
		return err
	}, func() {
		for _, s := range builder.shards {
			l.shards[s.shard].writing = nil
		}
		index, _ := slices.BinarySearchFunc(l.segments, written, compareSegments)
		l.segments, l.storedBytes = slices.Insert(slices.Clip(l.segments), index, written), l.storedBytes+written.byteCount
		l.flushCount, l.isWritingCopies = flushCount, false
		l.HandleFlush()
	})
}

// findLargestCopySpan returns the number of the CopySpan with the most buffered copies.
func (l *Log) findLargestCopySpan() (largest committime.Time) {
	byteCounts := map[committime.Time]int{}
	for number := range l.shards {
		for _, b := range l.shards[number].buffered[copied] {
			span := b.end.highestTime / l.CopySpan
			if byteCounts[span] += len(b.changes); byteCounts[span] > byteCounts[largest] {
				largest = span
			}
		}
	}
	return largest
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
