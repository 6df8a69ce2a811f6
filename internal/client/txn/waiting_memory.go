package txn

import (
	"bytes"
	"fmt"
	"strings"
	"unsafe"

	"github.com/dalmoor-freight/qgraph/internal/base/buffer"
	"github.com/dalmoor-freight/qgraph/internal/base/wire"
)

// WaitingMemory accounts for what a transaction holds between two runs, while it has no admission slot.
type WaitingMemory interface {
	// Reserve reports whether the transaction may hold byteCount until Release. With isRequired, it cannot wait with less.
	Reserve(byteCount int, isRequired bool) bool
	// Release ends the reservation, if there is one.
	Release()
}

var errWaitingMemory = fmt.Errorf("%w: the waiting calls of this function have their share of the server's memory", ErrOverloaded)

// waitForLock is requestLock within Options.WaitingMemory.
func (t *Tx) waitForLock() error {
	memory := t.options.WaitingMemory
	if memory == nil {
		return t.requestLock()
	}
	defer memory.Release()
	if memory.Reserve(t.measureHeldBytes(), false) {
		return t.requestLock()
	}
	t.saveRun()
	if !memory.Reserve(t.discardRun(), true) {
		return errWaitingMemory
	}
	if err := t.requestLock(); err != nil {
		return err
	}
	t.isRepeatingRun = true
	return errGranted
}

// LimitWaitingMemory precedes a wait of t for the means to run its function, and ReleaseWaitingMemory follows it. A run whose
// copies do not fit in Options.WaitingMemory reads them again. One with an advisory lock keeps them, because others wait for it.
func LimitWaitingMemory(t *Tx) {
	if memory := t.options.WaitingMemory; memory != nil && t.lock == nil && !memory.Reserve(t.measureHeldBytes(), false) {
		t.prefetched, t.referents = nil, nil
		t.locking.discardContents()
		t.memory.abandonBuffers()
	}
}

// ReleaseWaitingMemory ends LimitWaitingMemory.
func ReleaseWaitingMemory(t *Tx) {
	if memory := t.options.WaitingMemory; memory != nil {
		memory.Release()
	}
}

// measureHeldBytes estimates the memory of the current run and of the saved one.
func (t *Tx) measureHeldBytes() int {
	byteCount := measureEntries(t.entries) + measureEntries(t.locking.entries)
	for _, items := range [...]itemSet{t.prefetched, t.refreshed} {
		for _, item := range items {
			byteCount += len(item.Content)
		}
	}
	for i := range t.referents {
		byteCount += len(t.referents[i].body.content)
	}
	return max(byteCount, t.memory.arena.CountBytes())
}

func measureEntries(entries []entry) (byteCount int) {
	for i := range entries {
		e := &entries[i]
		byteCount += int(unsafe.Sizeof(*e)) + len(e.key) + len(e.body.content) + len(e.change.content) + int(e.change.operationBytes) +
			len(e.counters)*int(unsafe.Sizeof(wire.Item{}))
	}
	return byteCount
}

// discardRun keeps only what the next lock request needs of the saved run, and returns its size.
func (t *Tx) discardRun() (heldBytes int) {
	t.copies.storeDeferredBodies()
	t.locking.discardContents()
	t.replaceRun(run{})
	return measureEntries(t.locking.entries)
}

// discardContents marks the saved reads as stale, so that a grant has their objects and no run uses them.
func (s *lockState) discardContents() {
	stripEntries(s.entries)
	for i := range s.entries {
		if e := &s.entries[i]; e.needsRead() && !e.body.absent {
			e.source, e.body = sourceRequested, body{hot: e.body.hot}
		}
	}
	s.ranges, s.scans, s.followedRefs = copyRanges(s.ranges), copyMessages(s.scans), copyMessages(s.followedRefs)
}

// stripRun keeps only what a validation of the run needs, and returns its size.
func (t *Tx) stripRun() (heldBytes int) {
	t.copies.storeDeferredBodies()
	entries := append([]entry(nil), t.entries...)
	stripEntries(entries)
	t.replaceRun(run{
		accessSet: accessSet{entries: entries, ranges: copyRanges(t.ranges), readObjects: t.readObjects},
		startedAt: t.startedAt, result: t.result, runError: t.runError,
	})
	if len(entries) > maxLinearEntries {
		t.entryIndexes = make(map[string]int, len(entries))
		for i := range entries {
			t.entryIndexes[entries[i].key] = i
		}
	}
	return measureEntries(entries)
}

// replaceRun leaves the memory of the current run to the garbage collector. next must not point into it.
func (t *Tx) replaceRun(next run) {
	if t.run = next; !t.memory.isShared {
		t.memory.entries = [inlineCount]entry{}
	}
	t.memory.abandonBuffers()
}

// stripEntries drops the contents of entries, and copies the rest, which may point into a large response.
func stripEntries(entries []entry) {
	for i := range entries {
		e := &entries[i]
		e.key, e.counters, e.inherited = strings.Clone(e.key), copyMessages(e.counters), nil
		e.body.content, e.body.clock, e.change.content, e.change.edits = nil, bytes.Clone(e.body.clock), nil, nil
	}
}

func copyRanges(ranges []shardRange) (copies []shardRange) {
	for _, scanned := range ranges {
		copies = append(copies, shardRange{scanned.shard, wire.Copy(scanned.read)})
	}
	return copies
}

func copyMessages[Message any, Pointer wire.Copyable[Message]](messages []Pointer) (copies []Pointer) {
	for _, message := range messages {
		copies = append(copies, wire.Copy(message))
	}
	return copies
}

// abandonBuffers leaves the bytes of earlier runs to the garbage collector, so whatever still points into them stays valid.
func (m *txMemory) abandonBuffers() {
	m.releaseMessage()
	m.arena, m.sequencedItem = buffer.Arena{}, wire.Item{}
	m.reads, m.writes, m.keys = slab[wire.Read]{}, slab[wire.Write]{}, [inlineCount]string{}
	m.parts, m.commit, m.read = slab[wire.Part]{}, wire.Commit{}, wire.ReadRequest{}
	if !m.isShared {
		m.referents = [inlineCount]referent{}
	}
}
