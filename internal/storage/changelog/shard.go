package changelog

import (
	"encoding/binary"
	"slices"
	"strings"

	"github.com/dalmoor-freight/qgraph/internal/base/committime"
	"github.com/dalmoor-freight/qgraph/internal/base/keyspace"
	"github.com/dalmoor-freight/qgraph/internal/base/wire"
)

// Shard is one shard's part of a Log. It outlives the server's replica, whose successor may need its changes.
// The methods of different shards may run concurrently with each other.
type Shard struct {
	log    *Log
	number uint32

	// The replica's chosen log determines the next five fields.
	position        position
	unretainedTime  committime.Time
	excludedTime    committime.Time
	omissions       []*wire.Omission
	applicationTime committime.Time // at least that of each change with a key outside keyspace.SystemPrefix
	isRetired       bool            // the server has deleted its replica

	// Each change in present is in a block or segment, unless Log.expiredTime covers it.
	present  intervalSet
	buffered [sourceCount][]block
	writing  []block // of the segments that are being written
	// A repair is a copy of a change that the replica had already applied.
	hasBufferedRepair, isWritingRepair bool
}

// CaptureState adds the replicated state of s to state.
func (s *Shard) CaptureState(state *wire.ShardState) {
	state.ExcludedTime, state.Omissions = s.excludedTime, slices.Clone(s.omissions)
	if state.UnretainedTime = s.unretainedTime; s.position.count > 0 {
		state.ChangePosition, state.ApplicationTime = s.position.encode(), new(s.applicationTime)
	}
}

// RestoreState follows a change of the replica to state, which may be nil.
func (s *Shard) RestoreState(state *wire.ShardState) {
	s.position, s.unretainedTime = decodePosition(state.GetChangePosition()), state.GetUnretainedTime()
	s.isRetired, s.applicationTime, s.excludedTime = state == nil, s.position.highestTime, state.GetExcludedTime()
	s.omissions = wire.MergeOmissions(nil, state.GetOmissions()...)
	if state != nil && state.ApplicationTime != nil {
		s.applicationTime = *state.ApplicationTime
	}
	s.log.mayHaveGaps.Store(true)
}

// SkipCommit records that the replica has applied a commit that is not retained.
func (s *Shard) SkipCommit(commitTime committime.Time) {
	s.unretainedTime = max(s.unretainedTime, commitTime)
}

// ExcludeCommit records that the replica has applied a commit that the retention excludes.
func (s *Shard) ExcludeCommit(commitTime committime.Time, encodedOrigin []byte) {
	var origin wire.ChangeOrigin
	wire.MustDecode(encodedOrigin, &origin)
	for _, omission := range origin.Omissions {
		omission.CommitTime = commitTime
	}
	s.excludedTime, s.omissions = max(s.excludedTime, commitTime), wire.MergeOmissions(s.omissions, origin.Omissions...)
}

// GetOmissions returns the times of the last such commits, by prefix. The slice is valid until the next one.
func (s *Shard) GetOmissions() []*wire.Omission { return s.omissions }

// GetExcludedTime returns the time of the last excluded commit. A backup cannot continue from before it.
func (s *Shard) GetExcludedTime() committime.Time { return s.excludedTime }

// Append adds the next change that the replica has applied. It does not keep change.
func (s *Shard) Append(change *wire.LoggedChange) {
	if hasApplicationKey(change) {
		s.applicationTime = max(s.applicationTime, change.CommitTime)
	}
	added := interval{s.position, s.position.addChange(change.CommitTime)}
	if s.position = added.end; s.present.overlaps(added) {
		return // the replica repeats its log after a restart or a repair
	}
	if s.present.add(added); added.end.highestTime <= s.log.initialExpiredTime {
		return // its segment has been deleted
	}
	size := change.SizeVT()
	b := s.openBlock(added.start, size+binary.MaxVarintLen32)
	b.countChange(change.CommitTime)
	previousLength := len(b.changes)
	prefixed := slices.Grow(binary.AppendUvarint(b.changes, uint64(size)), size)
	b.changes = prefixed[:len(prefixed)+size]
	wire.MustEncode(change.MarshalToSizedBufferVT(b.changes[len(prefixed):]))
	s.log.bufferedBytes[applied].Add(int64(len(b.changes) - previousLength))
}

func hasApplicationKey(change *wire.LoggedChange) bool {
	return slices.ContainsFunc(change.Writes, func(write *wire.Write) bool { return !strings.HasPrefix(write.Key, keyspace.SystemPrefix) }) ||
		slices.ContainsFunc(change.Adds, func(add *wire.Add) bool { return !strings.HasPrefix(add.Key, keyspace.SystemPrefix) })
}

// openBlock returns the block to which size bytes can be appended at start.
func (s *Shard) openBlock(start position, size int) *block {
	blocks, next := s.buffered[applied], newBlock(start)
	if len(blocks) > 0 {
		if last := &blocks[len(blocks)-1]; last.end == start && len(last.changes)+size <= s.log.BlockBytes {
			return last
		}
		next.changes = make([]byte, 0, max(size, s.log.BlockBytes)) // the shard is busy, so this one will fill too
	}
	s.buffered[applied] = append(blocks, next)
	return &s.buffered[applied][len(blocks)]
}

// RequestFlush is Log.RequestFlush, but starts no write unless this shard has a change that needs one.
func (s *Shard) RequestFlush() (flushCount uint64) {
	if len(s.buffered[applied])+len(s.buffered[copied]) > 0 {
		return s.log.RequestFlush()
	}
	return s.log.requestedFlushCount
}

// GetUnretainedTime returns a time that no commit exceeds that this server cannot ever return. With mayOmitSystemKeys, the
// expiry of the cluster's own changes does not count, so a cursor after the last change of an application stays valid.
func (s *Shard) GetUnretainedTime(mayOmitSystemKeys bool) committime.Time {
	if mayOmitSystemKeys {
		return max(s.unretainedTime, min(s.log.expiredTime, s.applicationTime))
	}
	return max(s.unretainedTime, min(s.log.expiredTime, s.position.highestTime))
}

// HasApplied reports whether the replica has reached end.
func (s *Shard) HasApplied(end *wire.ChangePosition) bool { return s.position.count >= end.GetCount() }

// HasChangesAfter reports whether the server has every change of the replica with a time above after, apart
// from expired ones.
func (s *Shard) HasChangesAfter(after committime.Time) bool {
	return !s.log.isRepairing && !s.isRetired && s.findRetainedGap(s.position, after) == nil
}

// CaptureEnd returns the replica's end, or nil if it has no retained change.
func (s *Shard) CaptureEnd() *wire.ChangeLogEnd {
	if s.position.highestTime <= s.GetUnretainedTime(false) {
		return nil
	}
	return &wire.ChangeLogEnd{Position: s.position.encode(), UnretainedTime: s.GetUnretainedTime(false)}
}

// FindGapBefore returns the last range of retained changes before end that the server lacks, or nil. end may be nil.
func (s *Shard) FindGapBefore(end *wire.ChangeLogEnd) *wire.ChangeRange {
	return s.findRetainedGap(decodePosition(end.GetPosition()), end.GetUnretainedTime())
}

// LacksChanges reports whether the replica has a gap, or would have one after a restart.
func (s *Shard) LacksChanges() bool {
	return s.findRetainedGap(s.position, s.unretainedTime) != nil || s.log.isRepairing || s.hasBufferedRepair || s.isWritingRepair
}

func (s *Shard) findRetainedGap(end position, unretainedTime committime.Time) *wire.ChangeRange {
	gap := s.findLastGap(end)
	if gap.end.highestTime <= max(unretainedTime, s.log.expiredTime) {
		return nil
	}
	return gap.encode(s.number)
}

// findLastGap returns the last interval before end that is not present, or an empty one.
func (s *Shard) findLastGap(end position) interval {
	gap := interval{end: end}
	for _, present := range slices.Backward(s.present) {
		if present.end.count < gap.end.count {
			gap.start = present.end
			break
		}
		if present.start.count < gap.end.count {
			gap.end = present.start
		}
	}
	return gap
}

// AddCopies takes the blocks that another server has sent for gap, and returns the size of those that were missing.
func (s *Shard) AddCopies(gap *wire.ChangeRange, blocks []*wire.ChangeBlock) (addedBytes int) {
	for _, received := range blocks {
		b := selectChanges(decodePosition(received.Start), received.Changes, decodeInterval(gap))
		if len(b.changes) > 0 && !s.present.overlaps(b.interval) {
			s.present.add(b.interval)
			s.buffered[copied] = append(s.buffered[copied], b)
			addedBytes += len(b.changes)
			s.hasBufferedRepair = s.hasBufferedRepair || b.start.count < s.position.count
		}
	}
	s.log.bufferedBytes[copied].Add(int64(addedBytes))
	return addedBytes
}

// allBlocks iterates over the blocks in memory.
func (s *Shard) allBlocks(yield func(block) bool) {
	for _, blocks := range [...][]block{s.writing, s.buffered[copied], s.buffered[applied]} {
		for _, b := range blocks {
			if !yield(b) {
				return
			}
		}
	}
}
