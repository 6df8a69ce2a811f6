package txn

import (
	"math/bits"
	"slices"
	"time"

	"github.com/dalmoor-freight/qgraph/internal/keyspace"
	"github.com/dalmoor-freight/qgraph/internal/wire"
)

const (
	// A transaction holds its read set after conflictsBeforeHold conflicts, or after one if it read
	// at least wideReadObjects, because then an optimistic rerun is likely to fail too.
	conflictsBeforeHold = 3
	wideReadObjects     = 32

	minHold = 10 * time.Millisecond
	maxHold = time.Second
)

// holdPlan is the read with which a starving transaction starts its next run.
type holdPlan struct {
	names    []itemName
	duration time.Duration
}

// planHold returns nil unless the next run should hold the read set of the run that just ended.
func (t *Tx) planHold() *holdPlan {
	conflictCount := t.retries.conflictCount
	if conflictCount == 0 || (conflictCount < conflictsBeforeHold && t.readObjects < wideReadObjects) {
		return nil
	}
	plan := &holdPlan{duration: min(max(2*(t.engine.runtime.GetMonotonicTime()-t.startedAt), minHold), maxHold)}
	for i := range t.entries {
		e := &t.entries[i]
		// A hot key has its own queue.
		isHot := e.body.hot || t.refreshed[itemName{key: e.key}].GetHot()
		if e.hasBody() && (t.options.ReadOnly || !isHot) {
			plan.names = append(plan.names, itemName{key: e.key})
		}
		for _, item := range e.counters {
			plan.names = append(plan.names, itemName{e.key, item.Counter})
		}
	}
	return plan
}

// waitForHoldWindow sleeps until the cluster time is a multiple of a power of two that is 2 to 4
// times duration. The repeated holds of all clients then overlap, and leave writers the time in
// between. Otherwise refused writers become older than the holders, and defeat each new hold.
func (t *Tx) waitForHoldWindow(duration time.Duration) error {
	runtime := t.engine.runtime
	period := uint64(2) << bits.Len64(uint64(duration.Microseconds()))
	err := runtime.Sleep(t.ctx, time.Duration(period-runtime.GetClusterTime()%period)*time.Microsecond, nil)
	t.startedAt = runtime.GetMonotonicTime()
	return err
}

func (t *Tx) holdReads(plan *holdPlan) error {
	if t.retries.holdCount++; t.retries.holdCount > 1 && t.options.ReadOnly {
		if err := t.waitForHoldWindow(plan.duration); err != nil {
			return err
		}
	}
	for _, name := range plan.names {
		t.reservedKeys = append(t.reservedKeys, name.key)
	}
	items := make([]*wire.Item, 0, len(plan.names))
	err := t.fetchItems(plan.names, readOptions{mode: wire.ReadMode_READ_MODE_HOLD, holdMilliseconds: uint32(plan.duration.Milliseconds())},
		func(item *wire.Item) { items = append(items, item) })
	t.prefetched.addAll(items)
	return err
}

// forgetEndedReservations is called when a commit or a final validation is sent, which ends the
// reservations of the keys that it reads.
func (t *Tx) forgetEndedReservations() {
	t.reservedKeys = slices.DeleteFunc(t.reservedKeys, func(key string) bool {
		index, found := t.findEntry(key)
		return found && (t.entries[index].needsRead() || len(t.entries[index].counters) > 0)
	})
}

func (t *Tx) releaseReservations() {
	slices.Sort(t.reservedKeys)
	for keys := range slices.Chunk(slices.Compact(t.reservedKeys), keyspace.MaxKeysPerRead) {
		t.engine.runtime.PostRelease(&wire.Release{Transaction: t.id, Keys: keys})
	}
	t.reservedKeys = nil
}
