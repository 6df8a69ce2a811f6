package txn

import (
	"bytes"
	"context"
	"errors"
	"slices"
	"strings"
	"time"

	"github.com/dalmoor-freight/qgraph/internal/base/buffer"
	"github.com/dalmoor-freight/qgraph/internal/base/funcabi"
	"github.com/dalmoor-freight/qgraph/internal/base/keyspace"
	"github.com/dalmoor-freight/qgraph/internal/base/rwset"
	"github.com/dalmoor-freight/qgraph/internal/base/wire"
)

// A run with more keys or written bytes is not passed to a Sequence.
const (
	maxSequencedKeys  = 128
	maxSequencedBytes = 64 << 10
)

// EndRunAtRead applies to the first maxRestarts reads of up to maxRestartKeys. A longer chain would take quadratic time.
const (
	maxRestarts    = 4
	maxRestartKeys = 8
)

// MaxSequencedRunTime is how long a run may keep the next one of its Sequence waiting.
const MaxSequencedRunTime = 5 * time.Millisecond

// ErrSequenced is the result of Engine.Run once Options.Sequence has taken the run, or its deferred read.
var ErrSequenced = errors.New("qgraph: the transaction continues in its sequence")

var errReadDeferred = errors.New("qgraph: the transaction will be rerun after a read")

// Sequence serves the reads of a transaction's first run from a server's memory, and commits that run together
// with others (C3). It takes only runs that get, put and delete objects, and set their groups, and that
// have read no prepared value.
//
// It may show a write that has not committed yet, with a version from funcabi.MinProvisionalVersion on. No leader
// accepts such a version, so the Engine can neither commit nor validate a run that has read one.
type Sequence interface {
	// FindBody sets item if it has a copy of key. isStale is set if the key is known to have a later write. Its bytes
	// never change, or are in memory.
	FindBody(key string, keyHash uint64, memory *buffer.Arena, item *wire.Item) (found, isStale bool)
	// Yield reports that the run is about to wait. Any goroutine may call it, any number of times.
	Yield()
	// DefersReads reports whether a read that needs a request should end the run.
	DefersReads() bool
	// TakeRead takes such a read. After Engine.Run has returned, any goroutine must call fetch once. That reports
	// whether it has called KeepItems.
	TakeRead(fetch func(context.Context) bool)
	// KeepItems takes copies that spare the next run the requests of this one.
	KeepItems(fetched []*wire.Item)
	// TakeRun takes the accesses of a run whose function has returned result.
	TakeRun(accesses []Access, result error)
}

// Access is what a run does to one key. It shares no memory with the transaction, apart from immutable strings.
type Access = rwset.Access

// sequenceState is a transaction's use of Options.Sequence.
type sequenceState struct {
	hasReads        bool // these have no subscriptions
	hasRequests     bool
	isExcluded      bool
	usesVersions    bool
	isDetached      bool  // the transaction outlasts Engine.Run
	deferredIndexes []int // of the entries that a deferred read lacks
	// endsAtRead is set by EndRunAtRead. isRestarting is set if that, and not the Sequence, has deferred a read.
	endsAtRead, isRestarting bool
	restartCount             int
	excludedTime             time.Duration // see ExcludeFromRunTime
}

// getSequence returns nil after the first run, because the memory of a deposed leader would fail every rerun too.
func (t *Tx) getSequence() Sequence {
	if t.stats.Attempts > 1 {
		return nil
	}
	return t.options.Sequence
}

// YieldSequence lets the next transaction of the sequence start, if t has one. Any goroutine may call it.
func YieldSequence(t *Tx) {
	if t.yielded != nil {
		t.yielded.Yield()
	}
}

// LeaveSequence is YieldSequence for a run that is too slow to share an attempt.
func LeaveSequence(t *Tx) {
	t.sequence.isExcluded = true
	YieldSequence(t)
}

// EndRunAtRead asks that the current run of t end at a read that needs a request, and start again after that. So the function
// holds no resource while it waits. It has no effect on a run that is slow, or that has no Sequence.
func EndRunAtRead(t *Tx) { t.sequence.endsAtRead = true }

// RecordVersionUse reports that the function may depend on the version or the clock of an object. If it has read
// a provisional version, it is rerun.
func RecordVersionUse(t *Tx) { t.sequence.usesVersions = true }

// recordRequest precedes each request to a server.
func (t *Tx) recordRequest() {
	t.sequence.hasRequests = true
	YieldSequence(t)
}

// findSequencedBody returns the copy of key that the run should use. local and origin are those of its other sources.
func (t *Tx) findSequencedBody(key string, hash uint64, local body, origin source) (body, source) {
	item := &t.memory.sequencedItem
	found, isStale := t.options.Sequence.FindBody(key, hash, &t.memory.arena, item)
	switch {
	case found && !isStale:
		item.Hot, t.sequence.hasReads = item.Hot || local.hot, true
		return convertItem(item), sourceServer
	case isStale && origin == sourceCache:
		return body{hot: local.hot, location: local.location}, sourceNone
	}
	return local, origin
}

// deferRead reports whether the read of the entries with the given indexes has to wait for the end of the run.
func (t *Tx) deferRead(indexes []int) bool {
	s := &t.sequence
	if t.getSequence() == nil || s.deferredIndexes != nil {
		return false
	}
	if !t.options.Sequence.DefersReads() {
		if s.isRestarting = s.endsAtRead && !s.isExcluded && s.restartCount < maxRestarts && len(indexes) <= maxRestartKeys; !s.isRestarting {
			return false
		}
	}
	s.deferredIndexes = slices.Clone(indexes)
	return true
}

// prepareRestart makes the read that EndRunAtRead has deferred. The next run has all committed copies of this one, and counts
// as the first. Only that run may report a failure (C2), or keep large objects, which its ReadMeter must count.
func (t *Tx) prepareRestart() {
	s := &t.sequence
	err := t.fetchBodies(s.deferredIndexes)
	items, byteCount := t.exportItems(), 0
	for _, item := range items {
		byteCount += len(item.Content)
	}
	if s.restartCount++; err != nil || byteCount > maxSequencedBytes {
		s.restartCount = maxRestarts
	} else {
		t.refreshed = t.prefetched
		t.refreshed.addAll(items)
	}
	s.deferredIndexes, s.endsAtRead, s.isRestarting = nil, false, false
	t.stats.Attempts--
}

// detachDeferredRead returns ErrSequenced. The goroutine can then start the next run, while its caches are warm.
func (t *Tx) detachDeferredRead() error {
	t.sequence.isDetached = true
	t.options.Sequence.TakeRead(t.finishDeferredRead)
	return ErrSequenced
}

// finishDeferredRead returns no error. The keys may have come from a provisional copy, so only a rerun may report
// a failure (C2).
func (t *Tx) finishDeferredRead(ctx context.Context) (hasItems bool) {
	t.ctx, t.sequence.isDetached = ctx, false
	defer t.finish()
	if t.fetchBodies(t.sequence.deferredIndexes) != nil || t.hasSpeculativeRead() {
		return false
	}
	t.options.Sequence.KeepItems(t.exportItems())
	return true
}

// offerRun returns ErrSequenced if the sequence has taken the run, whose function has returned result. It returns
// nil if the Engine should end the run as usual.
func (t *Tx) offerRun(result error) error {
	if t.sequence.deferredIndexes != nil {
		return errReadDeferred
	}
	isSimple := t.runError == nil && len(t.ranges) == 0 && !t.sequence.isExcluded && !t.hasSpeculativeRead() &&
		len(t.entries) <= maxSequencedKeys && t.writtenBytes <= maxSequencedBytes
	hasProvisionalRead := false
	for i := range t.entries {
		e := &t.entries[i]
		isSimple = isSimple && len(e.counters)+len(e.change.adds) == 0 && e.change.kind != changeEdit
		hasProvisionalRead = hasProvisionalRead || e.hasBody() && e.body.version >= funcabi.MinProvisionalVersion
	}
	if isSimple && (!hasProvisionalRead || !t.sequence.usesVersions) {
		if t.sequence.hasRequests {
			t.options.Sequence.KeepItems(t.exportItems())
		}
		t.options.Sequence.TakeRun(t.exportAccesses(result == nil), result)
		return ErrSequenced
	}
	if YieldSequence(t); hasProvisionalRead {
		return errConflict
	}
	return nil
}

// exportAccesses returns the run's reads and, if withWrites, its writes. It drops the cached copies of the latter.
func (t *Tx) exportAccesses(withWrites bool) []Access {
	accesses, contents := make([]Access, 0, len(t.entries)), make([]byte, 0, t.writtenBytes)
	for i := range t.entries {
		e := &t.entries[i]
		access := Access{
			Key: e.key, KeyHash: e.hash, Shard: e.getShard(), Location: e.location,
			IsRead: e.needsRead(), Version: e.body.version, IsAbsent: e.body.absent, IsHot: e.body.hot,
		}
		if access.IsRead && t.engine.GetIndexedPrefixes().CoversKey(e.key) {
			access.Previous = &wire.Body{Content: bytes.Clone(e.body.content), Exists: !e.body.absent}
		}
		if c := &e.change; withWrites && !c.isEmpty() {
			contents = append(contents, c.content...)
			access.Content = contents[len(contents)-len(c.content) : len(contents) : len(contents)]
			access.IsPut, access.IsDelete = c.kind == changePut, c.kind == changeDelete
			access.ClearsCounters, access.GroupChange = c.clearsCounters, c.groupChange
			e.isStoreDeferred = false
			t.sessionServer.Cache.drop(e.hash)
		}
		if access.IsRead || access.HasChange() {
			accesses = append(accesses, access)
		}
	}
	return accesses
}

// exportItems returns copies of the committed bodies that the run has, referents last.
func (t *Tx) exportItems() (items []*wire.Item) {
	addItem := func(e *entry) {
		if e.body.version < funcabi.MinProvisionalVersion && e.body.speculativeBallot == 0 {
			item := e.buildItem()
			item.Key, item.Content, item.Clock = strings.Clone(item.Key), bytes.Clone(item.Content), bytes.Clone(item.Clock)
			items = append(items, item)
		}
	}
	for i := range t.entries {
		if e := &t.entries[i]; e.needsRead() {
			addItem(e)
		}
	}
	for _, referent := range t.referents {
		addItem(&entry{key: referent.key, body: referent.body, location: referent.body.location})
	}
	return items
}

// DropCopy removes the cached copy of key, if there is one.
func (c *Cache) DropCopy(key string) { c.drop(keyspace.HashKey(key)) }
