package bulk

import (
	"context"
	"fmt"

	"github.com/dalmoor-freight/qgraph/internal/base/wire"
	"github.com/dalmoor-freight/qgraph/internal/client/session"
	"github.com/dalmoor-freight/qgraph/internal/client/txn"
)

// Update is the new state of one object. Writing it twice has the same result as writing it once.
type Update struct {
	// An object without Placement keeps its group. One whose Placement has group 0 loses it.
	*wire.SnapshotObject
	// If ReplacesCounters is set, Counters are all the object's counters. Otherwise it keeps those it has.
	ReplacesCounters bool
	// HasPlacement promises that the stored object has Placement already, which makes the write cheaper.
	HasPlacement bool
	// IsDeleted deletes the object, with its counters and its group. Only Key applies.
	IsDeleted bool
}

// RefusedError has the keys of the batches that a unique index has refused, or with an object whose old and new
// index entries are too large together. All other updates are committed.
type RefusedError struct {
	Keys      []string
	violation error
}

func (e *RefusedError) Error() string {
	return fmt.Sprintf("%d objects are not written: %v", len(e.Keys), e.violation)
}

func (e *RefusedError) Unwrap() error { return e.violation }

// WriteUpdates writes updates, whose keys are distinct, concurrently. It is fastest if most objects are on their groups'
// shards already. checkBatch is as in Loader. The cluster must have wire.Version3.
func WriteUpdates(ctx context.Context, connected *session.Session, options txn.Options, checkBatch func(*txn.Tx) error, updates []Update) error {
	l, err := NewLoader(ctx, connected, options, func(int) {})
	if err != nil {
		return err
	}
	defer l.Close()
	l.CheckBatch = checkBatch
	for index, update := range updates {
		row := l.describeRow(update.SnapshotObject, Object{ReplacesCounters: update.ReplacesCounters, IsDeleted: update.IsDeleted}.getKind())
		if row.update = &updates[index]; !l.batcher.AddAt(update.Key, row.shard, row, int(row.sizeBytes)) {
			break
		}
	}
	if err := l.waitForBatches(); err != nil || l.deferred.violation == nil {
		return err
	}
	refused := &RefusedError{violation: l.deferred.violation}
	for _, row := range l.deferred.takeAll() {
		refused.Keys = append(refused.Keys, row.update.Key)
	}
	return refused
}
