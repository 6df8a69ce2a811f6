package changeset

import (
	"github.com/dalmoor-freight/qgraph/internal/admin/bulk"
	"github.com/dalmoor-freight/qgraph/internal/base/keyspace"
	"github.com/dalmoor-freight/qgraph/internal/base/wire"
)

// backlog has one update per key for consecutive segments of the redo log. The zero value is empty.
type backlog struct {
	updates      []bulk.Update
	indexByKey   map[string]int
	segmentCount int
	byteCount    int // estimates the memory of all added updates
}

func (b *backlog) addSegment(updates []bulk.Update) {
	if len(updates) == 0 {
		return
	}
	if b.segmentCount++; b.indexByKey == nil {
		b.indexByKey = make(map[string]int, len(updates))
	}
	for _, update := range updates {
		b.byteCount += sumOverheadBytes + len(update.Key) + len(update.Content) + deltaOverheadBytes*len(update.Counters)
		if index, found := b.indexByKey[update.Key]; found {
			b.updates[index] = mergeUpdates(b.updates[index], update)
		} else {
			b.indexByKey[update.Key], b.updates = len(b.updates), append(b.updates, update)
		}
	}
}

// applyTo returns earlier, merged with the update of its key if b has one.
func (b *backlog) applyTo(earlier bulk.Update) bulk.Update {
	if index, found := b.indexByKey[earlier.Key]; found {
		return mergeUpdates(earlier, b.updates[index])
	}
	return earlier
}

// determinesCounters reports whether the counters of key after b are independent of the stored ones.
func (b *backlog) determinesCounters(key string) bool {
	index, found := b.indexByKey[key]
	return found && (b.updates[index].IsDeleted || b.updates[index].ReplacesCounters)
}

// mergeUpdates returns an update with the effect of earlier and then later. It modifies neither.
func mergeUpdates(earlier, later bulk.Update) bulk.Update {
	if later.IsDeleted {
		return later
	}
	object := &wire.SnapshotObject{Key: later.Key, Content: later.Content, Counters: later.Counters, Placement: later.Placement}
	if lacksContent(object) {
		object.Content = earlier.Content
	}
	if !later.ReplacesCounters {
		object.Counters = earlier.Counters
	}
	if object.Placement == nil {
		object.Placement = earlier.Placement
	}
	if earlier.IsDeleted {
		endGroup(object)
	}
	return bulk.Update{
		SnapshotObject: object, ReplacesCounters: earlier.IsDeleted || earlier.ReplacesCounters || later.ReplacesCounters,
		HasPlacement: !earlier.IsDeleted && (earlier.Placement == nil || earlier.HasPlacement) && (later.Placement == nil || later.HasPlacement),
	}
}

// endGroup is for an object that has been deleted and created again, and so has lost its group unless it names one.
func endGroup(object *wire.SnapshotObject) {
	if object.Placement == nil && keyspace.IsMovable(object.Key) {
		object.Placement = new(wire.Placement)
	}
}
