package txn

import (
	"errors"
	"math/bits"
	"slices"
	"time"

	"github.com/dalmoor-freight/qgraph/internal/base/keyspace"
	"github.com/dalmoor-freight/qgraph/internal/base/wire"
)

// A cluster that is being upgraded has neither advisory locks nor refreshes. A starving transaction then starts its
// next run with a read that holds the last run's read set against younger writers.

const (
	conflictsBeforeHold = 3
	minHoldTime         = 10 * time.Millisecond
	maxHoldTime         = time.Second
)

// holdState is what a transaction keeps between its runs to hold its reads.
type holdState struct {
	names    []itemName // for the next run
	duration time.Duration
	count    int
	heldKeys []string
}

// planHold follows a conflict of a run, and decides whether the next one holds its reads.
func (t *Tx) planHold() {
	count := t.retries.conflictCount
	if !t.sessionServer.NeedsHolds || t.lock != nil || count == 0 || count < conflictsBeforeHold && t.readObjects < wideLockedReads {
		return
	}
	if !t.view.set.isEmpty() { // it has been refreshed, so the upgrade has finished
		return
	}
	t.hold.duration = min(max(2*(t.engine.runtime.GetMonotonicTime()-t.startedAt), minHoldTime), maxHoldTime)
	for i := range t.entries {
		e := &t.entries[i]
		// Small updates that all hold a key which they write only refuse each other.
		if e.hasBody() && (e.change.kind == changeNone || t.readObjects >= wideLockedReads) {
			t.hold.names = append(t.hold.names, itemName{key: e.key})
		}
		for _, item := range e.counters {
			t.hold.names = append(t.hold.names, itemName{e.key, item.Counter})
		}
	}
}

// holdReads begins a run with the planned read, if there is one. A refused hold costs only its benefit.
func (t *Tx) holdReads() error {
	names, runtime := t.hold.names, t.engine.runtime
	if t.hold.names = nil; len(names) == 0 {
		return nil
	}
	if t.hold.count++; t.hold.count > 1 && t.options.ReadOnly {
		// The repeated holds of all clients start together, and so leave writers the time in between.
		period := uint64(2) << bits.Len64(uint64(t.hold.duration.Microseconds()))
		if err := runtime.Sleep(t.ctx, time.Duration(period-runtime.GetClusterTime()%period)*time.Microsecond, nil); err != nil {
			return err
		}
		t.startedAt = runtime.GetMonotonicTime()
	}
	for _, name := range names {
		t.hold.heldKeys = append(t.hold.heldKeys, name.key)
	}
	var items []*wire.Item
	err := t.fetchItems(names, readOptions{holdTime: t.hold.duration}, func(item *wire.Item) { items = append(items, item) })
	if t.prefetched.addAll(items); errors.Is(err, errConflict) {
		return nil
	}
	return err
}

// releaseHolds ends the holds on shards that the transaction's last request did not reach.
func (t *Tx) releaseHolds() {
	slices.Sort(t.hold.heldKeys)
	for keys := range slices.Chunk(slices.Compact(t.hold.heldKeys), keyspace.MaxKeysPerRead) {
		t.engine.runtime.PostRelease(&wire.Release{Transaction: t.id, Keys: keys})
	}
}
