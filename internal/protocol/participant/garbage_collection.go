package participant

import (
	"bytes"
	"encoding/binary"
	"errors"
	"time"

	"github.com/dalmoor-freight/qgraph/internal/base/wire"
	"github.com/dalmoor-freight/qgraph/internal/protocol/participant/outcome"
	"github.com/dalmoor-freight/qgraph/internal/storage"
)

// maxExpiredRecords bounds one pass over the records in storage.
const maxExpiredRecords = 4096

// entryAppender is what a garbageCollector needs of its leader.
type entryAppender interface {
	isCurrent() bool
	appendEntry(kind byte, message wire.Marshaler, v *vote) uint64
	scheduleTicks()
}

// garbageCollector is the part of a leader that raises the low watermark and drops outcome records (S5, S6).
type garbageCollector struct {
	shard  *Shard
	leader entryAppender
	// unacknowledged has the outcomes that this shard must retain for their clients or, see vote.needsConfirmation, their coordinators.
	unacknowledged attemptTable[bool]
	// abortedRuns has the run of each abort that awaits a confirmation, because its record has none.
	abortedRuns attemptTable[uint64]

	loggedLowWatermark uint64        // at the end of the log
	lowWatermarkIndex  uint64        // of the entry that set it
	isCollecting       bool          // a Low watermark entry is being built or is not chosen yet
	forgetAt, expireAt time.Duration // of the next pass over the records in memory, and in storage
	hasJustCollected   bool          // the last pass was over memory
}

// newGarbageCollector presumes that nobody has acknowledged a record, because acknowledgements are not logged.
func newGarbageCollector(s *Shard, leader entryAppender) garbageCollector {
	f := garbageCollector{shard: s, leader: leader, loggedLowWatermark: s.lowWatermark}
	f.forgetAt = s.executor.Process.Now + s.executor.Process.AddJitter(s.host.LowWatermarkLag/2)
	for _, id := range s.records.AllIDs() {
		f.awaitAcknowledgement(id)
	}
	return f
}

// awaitAcknowledgement makes the record of id move to storage, unless acknowledge is called first.
func (f *garbageCollector) awaitAcknowledgement(id wire.AttemptID) { f.unacknowledged.set(id, true) }

func (f *garbageCollector) acknowledge(id wire.AttemptID) {
	if f.unacknowledged.delete(id); f.abortedRuns.Len() > 0 {
		f.abortedRuns.delete(id)
	}
}

// subtractTime returns the cluster time that lies duration before now, or 0.
func subtractTime(now uint64, duration time.Duration) uint64 {
	return now - min(now, uint64(duration.Microseconds()))
}

func (f *garbageCollector) tick() {
	state := f.shard.executor.Process
	switch {
	case f.isCollecting:
	case state.Now >= f.forgetAt && (!f.hasJustCollected || !f.isExpiryDue()): // both kinds of pass take turns
		f.forgetAt = state.Now + state.AddJitter(f.shard.host.LowWatermarkLag/3)
		f.hasJustCollected = true
		f.forgetRecords()
	case f.isExpiryDue():
		f.expireAt = state.Now + state.AddJitter(f.shard.host.LowWatermarkLag/3)
		f.hasJustCollected, f.isCollecting = false, true
		f.expireRetainedRecords()
	}
}

func (f *garbageCollector) getRetentionLowWatermark() uint64 {
	return min(subtractTime(f.shard.executor.Process.GetClusterTime(), f.shard.host.OutcomeRetention), f.shard.lowWatermark)
}

func (f *garbageCollector) isExpiryDue() bool {
	return f.shard.executor.Process.Now >= f.expireAt && f.shard.oldestRetainedTime != 0 && f.shard.oldestRetainedTime <= f.getRetentionLowWatermark()
}

// isResolved reports whether every participant has durably logged r's outcome (S5), and otherwise
// asks for the watermarks that would tell.
func (f *garbageCollector) isResolved(r outcome.Record) bool {
	isResolved := true
	for entry := range r.OwnClock.All() {
		if entry.Index > f.shard.executor.watermarks[entry.Shard] {
			f.shard.host.neededWatermarks[entry.Shard], isResolved = true, false
		}
	}
	return isResolved
}

// forgetRecords logs a low watermark below which records leave memory. A record moves to storage if
// a participant may still need it, or if it is unacknowledged.
func (f *garbageCollector) forgetRecords() {
	now := f.shard.executor.Process.GetClusterTime()
	entry := &wire.LowWatermark{LowWatermark: max(f.shard.lowWatermark, subtractTime(now, f.shard.host.LowWatermarkLag))}
	nextLowWatermark := subtractTime(now, f.shard.host.LowWatermarkLag/2)
	for offset, id := range f.shard.records.AllIDs() {
		if id.Time > nextLowWatermark {
			continue
		}
		r, end := f.shard.records.GetRecord(offset)
		isResolved := f.isResolved(r)
		if r.ID.Time > entry.LowWatermark {
			continue
		}
		entry.RecordBytes = uint64(end)
		if !isResolved || f.unacknowledged.get(r.ID) {
			entry.RetainedOffsets = append(entry.RetainedOffsets, uint64(offset))
		}
	}
	if entry.RecordBytes > 0 {
		f.isCollecting, f.loggedLowWatermark = true, entry.LowWatermark
		f.shard.host.leaderViews[f.shard.number].loggedLowWatermark.Store(entry.LowWatermark)
		f.lowWatermarkIndex = f.leader.appendEntry(lowWatermarkEntry, entry, nil)
	}
}

// expireRetainedRecords drops one page of the records in storage whose retention period has ended.
func (f *garbageCollector) expireRetainedRecords() {
	if !f.leader.isCurrent() || !f.shard.partition.PreparePage(storage.Records, f.expireRetainedRecords) {
		return
	}
	retentionLowWatermark := f.getRetentionLowWatermark()
	page := &storage.Page{
		ColumnFamily: storage.Records, Start: string(outcome.AppendKey(nil, wire.AttemptID{Time: f.shard.oldestRetainedTime})),
		MaxItems: maxExpiredRecords, MaxBytes: maxResponseBytes,
	}
	cursor := f.shard.partition.OpenPage(page)
	var oldest []outcome.Record
	f.shard.host.RunAsync.Read(func() error {
		_, err := cursor.Read(func(_ storage.ColumnFamily, _, value []byte) bool {
			r, _ := outcome.MustDecodeRecord(bytes.Clone(value))
			oldest = append(oldest, r)
			return r.ID.Time <= retentionLowWatermark && len(oldest) <= maxExpiredRecords
		})
		return errors.Join(err, cursor.Close())
	}, func(err error) {
		f.isCollecting = false
		if err == nil && f.leader.isCurrent() {
			f.logExpiry(oldest, page.End, retentionLowWatermark)
		}
	})
}

// logExpiry takes a page of the oldest records, and the key at which it ends, if any. After a page with a
// backlog behind it the next pass follows at once, so that records expire as fast as they arrive.
func (f *garbageCollector) logExpiry(oldest []outcome.Record, pageEnd string, retentionLowWatermark uint64) {
	entry := &wire.LowWatermark{RetentionLowWatermark: retentionLowWatermark}
	for i, r := range oldest {
		if r.ID.Time <= retentionLowWatermark && i < maxExpiredRecords && f.isResolved(r) {
			entry.ExpiredKeys = append(entry.ExpiredKeys, outcome.AppendKey(nil, r.ID))
		} else if entry.OldestRetainedTime == 0 {
			entry.OldestRetainedTime = r.ID.Time
		}
	}
	if entry.OldestRetainedTime == 0 && pageEnd != "" {
		entry.OldestRetainedTime = binary.BigEndian.Uint64([]byte(pageEnd))
	}
	if len(entry.ExpiredKeys) == 0 && entry.OldestRetainedTime == f.shard.oldestRetainedTime {
		return
	}
	f.isCollecting = true
	f.leader.appendEntry(lowWatermarkEntry, entry, nil)
	if entry.OldestRetainedTime != 0 && entry.OldestRetainedTime <= retentionLowWatermark {
		f.expireAt = 0
		f.shard.replica.Expedite()
		f.leader.scheduleTicks()
	}
}
