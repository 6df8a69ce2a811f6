package changelog

import (
	"cmp"
	"slices"
	"sort"

	"github.com/dalmoor-freight/qgraph/internal/base/committime"
	"github.com/dalmoor-freight/qgraph/internal/base/wire"
)

// A segment is deleted only once its last change has expired, and counts towards the size limit only if all its changes
// are retained. So wide segments make a log exceed its limits, but never expire a change early. These bound that excess.
const (
	// minSegmentCount segments of applied changes fit the size limit.
	minSegmentCount = 8
	// Copies of all ages arrive together. They are divided into copySegmentCount segments, unless that would make more
	// than maxCopySegmentCount fit the size limit. No such segment spans more than a copySpanCount-th of the age limit.
	copySegmentCount    = 16
	maxCopySegmentCount = 4096
	copySpanCount       = 100
)

// GetExpiredTime returns the time through which changes have expired.
func (l *Log) GetExpiredTime() committime.Time { return l.expiredTime }

// FindExpiredApplicationTime returns a time before which the cursor of an application has expired on one of the server's shards.
func (l *Log) FindExpiredApplicationTime() (expiredTime committime.Time) {
	for number := range l.shards {
		expiredTime = max(expiredTime, l.shards[number].GetUnretainedTime(true))
	}
	return expiredTime
}

// ExpireThrough makes the server treat all changes through commitTime as expired. StartWrites deletes them.
func (l *Log) ExpireThrough(commitTime committime.Time) {
	l.expiredTime = max(l.expiredTime, commitTime)
}

// FindExpiryTime returns the time of the last change that retention lets expire at clusterTime, or else GetExpiredTime.
// That change is older than the maximum age, or the log has the maximum size of changes between it and clusterTime.
// gaps are those that the server is filling. A nil retention retains nothing.
func (l *Log) FindExpiryTime(retention *wire.ChangeRetention, layout *wire.Layout, clusterTime uint64, gaps []*wire.ChangeRange) committime.Time {
	now := committime.FromMicroseconds(layout.ToCommitClockBase(clusterTime))
	oldestTime := committime.FromMicroseconds(layout.ToCommitClockBase(clusterTime - min(clusterTime, uint64(retention.GetMaxAge().Microseconds()))))
	isRetained := func(commitTime committime.Time) bool {
		return commitTime >= oldestTime &&
			(retention == nil || l.storedBytes < retention.MaxBytes || l.countBytesBetween(commitTime, now) < retention.MaxBytes)
	}
	expiryTime := l.expiredTime
	if len(l.segments) > 0 && !isRetained(l.segments[0].highestTime) {
		expiredCount := sort.Search(len(l.segments), func(i int) bool { return isRetained(l.segments[i].highestTime) })
		expiryTime = max(expiryTime, l.segments[expiredCount-1].highestTime)
	}
	for _, gap := range gaps {
		if gap.End.HighestTime < oldestTime {
			expiryTime = max(expiryTime, gap.End.HighestTime)
		}
	}
	return expiryTime
}

// countBytesBetween returns the size of the segments whose changes all have a time in (after, through].
func (l *Log) countBytesBetween(after, through committime.Time) (byteCount uint64) {
	for _, s := range l.segments {
		if s.lowestTime > after && s.highestTime <= through {
			byteCount += s.byteCount
		}
	}
	return byteCount
}

func (l *Log) dropExpiredSegments() {
	for len(l.segments) > 0 && l.segments[0].highestTime <= l.expiredTime && !l.isRepairing {
		oldest := l.segments[0]
		l.segments, l.storedBytes = l.segments[1:], l.storedBytes-oldest.byteCount
		l.expiredKeys = append(l.expiredKeys, getSegmentKeys(oldest.number))
	}
	if len(l.segments) == 0 {
		l.segments = nil
	}
}

// getSegmentBytes returns the size at which the buffered changes are written.
func (l *Log) getSegmentBytes() int {
	return int(max(min(uint64(l.SegmentBytes), l.Retention.GetMaxBytes()/minSegmentCount), 1))
}

// splitCopies sorts blocks by time, and divides them into those of each segment.
func (l *Log) splitCopies(blocks []shardBlock) (segments [][]shardBlock) {
	slices.SortStableFunc(blocks, func(a, b shardBlock) int { return cmp.Compare(a.end.highestTime, b.end.highestTime) })
	maxBytes := max(uint64(l.bufferedBytes[copied].Load())/copySegmentCount, l.Retention.GetMaxBytes()/maxCopySegmentCount)
	maxSpan := committime.Add(0, l.Retention.GetMaxAge()/copySpanCount)
	for len(blocks) > 0 {
		count, byteCount := 1, uint64(len(blocks[0].changes))
		for count < len(blocks) && byteCount < maxBytes && blocks[count].end.highestTime-blocks[0].end.highestTime <= maxSpan {
			count, byteCount = count+1, byteCount+uint64(len(blocks[count].changes))
		}
		segments, blocks = append(segments, blocks[:count]), blocks[count:]
	}
	return segments
}
