package affinity

import (
	"cmp"
	"math"
	"time"

	"github.com/dalmoor-freight/qgraph/internal/base/hashtable"
	"github.com/dalmoor-freight/qgraph/internal/base/keyspace"
	"github.com/dalmoor-freight/qgraph/internal/base/wire"
)

const (
	// A Meter halves its event count once that exceeds meterEventCount, over more than meterWindow.
	meterEventCount = 32
	meterWindow     = 2 * time.Second
	// meterBias keeps a few close events from looking like a high rate.
	meterBias = 50 * time.Millisecond
	// generationLifetime is the least time for which a UsageTable with free space keeps an entry.
	generationLifetime = 30 * time.Minute
)

// Meter estimates the recent rate of events.
type Meter struct {
	eventCount uint64
	startedAt  time.Duration
}

// AddEvents counts count events.
func (m *Meter) AddEvents(count int) { m.eventCount += uint64(count) }

// EstimateRate returns events per second.
func (m *Meter) EstimateRate(now time.Duration) float32 {
	rate := float64(max(m.eventCount, 1)-1) / (now - m.startedAt + meterBias).Seconds()
	for m.eventCount > meterEventCount && now-m.startedAt > meterWindow {
		m.eventCount /= 2
		m.startedAt += (now - m.startedAt) / 2
	}
	return float32(rate)
}

type usage struct {
	meter                   Meter
	candidates              candidateSet
	queuedUntil             time.Duration // see RecordBatch
	accessCount, localCount uint32        // since the last report
}

type usageGeneration = hashtable.Table[uint64, usage]

// UsageTable has the leaders' statistics of the objects that front ends have asked about.
type UsageTable struct {
	// Both are by key hash. When recent is full or old, it replaces older.
	recent, older usageGeneration
	capacity      int
	rotatedAt     time.Duration
}

// NewUsageTable returns a table of at most entryCount objects.
func NewUsageTable(entryCount int) *UsageTable {
	return &UsageTable{capacity: max(entryCount/2, 1)}
}

// RecordPart counts one access to each object of part. isLocal: its transaction has no other part.
func (t *UsageTable) RecordPart(part *wire.Part, isLocal bool) {
	if t.recent.Len()+t.older.Len() == 0 || part.CountOperations() > maxSampleOperations {
		return
	}
	for key := range allAccesses(part) {
		t.RecordAccess(key, isLocal)
	}
}

// RecordBatch takes the part of an attempt from the queue of a contended object. The objects that it writes count as
// contended for a second, although the queue prevents their conflicts.
func (t *UsageTable) RecordBatch(part *wire.Part, now time.Duration) {
	for _, write := range part.Writes[:min(len(part.Writes), maxSampleOperations)] {
		t.openEntry(keyspace.HashKey(write.Key), now).queuedUntil = now + time.Second
	}
}

// Prefetch loads the memory that RecordAccess needs for the key with keyHash.
func (t *UsageTable) Prefetch(keyHash uint64) {
	t.recent.Prefetch(keyHash)
	t.older.Prefetch(keyHash)
}

// RecordAccess counts one transaction on key, if the table has that object.
func (t *UsageTable) RecordAccess(key string, isLocal bool) {
	hash := keyspace.HashKey(key)
	entry := cmp.Or(t.recent.Find(hash, hash), t.older.Find(hash, hash))
	if entry == nil {
		return
	}
	entry.meter.AddEvents(1)
	entry.accessCount = min(entry.accessCount+1, math.MaxInt32)
	if isLocal {
		entry.localCount = min(entry.localCount+1, math.MaxInt32)
	}
}

// openEntry returns the entry of hash in the recent generation, and adds one if there is none.
func (t *UsageTable) openEntry(hash uint64, now time.Duration) *usage {
	if entry := t.recent.Find(hash, hash); entry != nil {
		return entry
	}
	entry := *cmp.Or(t.older.Find(hash, hash), &usage{meter: Meter{startedAt: now}})
	if t.recent.Len() >= t.capacity || now-t.rotatedAt > generationLifetime {
		t.older, t.recent, t.rotatedAt = t.recent, usageGeneration{}, now
	}
	t.recent.Set(hash, hash, entry)
	return t.recent.Find(hash, hash)
}

// FillUsage sets the statistics of key in report, and adds the object to the table.
func (t *UsageTable) FillUsage(report *wire.Usage, key string, now time.Duration) {
	entry := t.openEntry(keyspace.HashKey(key), now)
	report.Rate, report.Candidates = entry.meter.EstimateRate(now), uint64(entry.candidates)
	report.IsContended = report.IsContended || now < entry.queuedUntil
	report.AccessCount, report.LocalCount = entry.accessCount, entry.localCount
	entry.accessCount, entry.localCount = 0, 0
}

// StoreCandidates applies a request that has candidates.
func (t *UsageTable) StoreCandidates(request *wire.UsageRequest) {
	for index, candidates := range request.Candidates {
		hash := keyspace.HashKey(request.Keys[index])
		if entry := t.recent.Find(hash, hash); entry != nil {
			entry.candidates = candidateSet(candidates)
		}
	}
}
