package changeset

import (
	"context"
	"errors"
	"fmt"
	"slices"

	"golang.org/x/sync/errgroup"

	"github.com/dalmoor-freight/qgraph/internal/admin/bulk"
	"github.com/dalmoor-freight/qgraph/internal/base/keyspace"
	"github.com/dalmoor-freight/qgraph/internal/base/wire"
	"github.com/dalmoor-freight/qgraph/internal/client/session"
	"github.com/dalmoor-freight/qgraph/internal/client/txn"
)

const (
	// A read has up to maxReadKeyCount keys, and is halved if its objects have over maxReadBytes.
	maxReadKeyCount = 512
	maxReadBytes    = 8 << 20
	// maxConcurrency bounds the reads, and the transactions of the redo log.
	maxConcurrency = 32
)

var systemOptions = txn.Options{AllowSystemKeys: true}

// Applier takes a cluster from one cut of another cluster's feed to the next, in parallel transactions. Nothing else may
// write the objects, and applications must not read them meanwhile.
//
// It first stores the updates in the cluster as a redo log, so the cut can be completed without its source. Updates have the
// values of counters instead of deltas, so repeating them is harmless. Servers maintain the indexes.
//
// An Applier is not safe for concurrent use. The cluster must have wire.Version3.
type Applier struct {
	// Session needs the admin right.
	Session *session.Session
	// Check, unless it is nil, runs in each transaction that changes the Applier's state, and so before any object is written.
	Check func(*txn.Tx) error

	// state is the stored one. It is nil until Recover, and after an error.
	state *applierState
}

// Recover makes every earlier Applier fail with ErrTakenOver, and completes an interrupted Apply if that has stored its cursor.
// The objects are then the cut of the returned cursor, which is empty before the first Apply.
func (a *Applier) Recover(ctx context.Context) (cursor string, err error) {
	defer a.forgetStateAfter(&err)
	if err := a.claimState(ctx); err != nil {
		return "", err
	}
	updates, err := a.readLog(ctx)
	if err == nil {
		err = a.completeUpdates(ctx, updates)
	}
	return a.state.Cursor, err
}

// Apply applies set, which has the changes from the previous cursor through cursor. It follows Recover, also after an error.
func (a *Applier) Apply(ctx context.Context, set *Set, cursor string) (err error) {
	if a.state == nil {
		return errors.New("Applier.Apply needs a call of Recover first")
	}
	defer a.forgetStateAfter(&err)
	var sums []*wire.FeedChange
	for partition := range PartitionCount {
		sums = slices.AppendSeq(sums, set.ListPartition(partition))
	}
	updates, err := a.buildUpdates(ctx, sums)
	if err == nil {
		err = a.replaceLog(ctx, updates, cursor)
	}
	if err != nil {
		return err
	}
	return a.completeUpdates(ctx, updates)
}

func (a *Applier) forgetStateAfter(err *error) {
	if *err != nil {
		a.state = nil
	}
}

// buildUpdates reads the objects whose sums depend on their stored content or counters.
func (a *Applier) buildUpdates(ctx context.Context, sums []*wire.FeedChange) ([]bulk.Update, error) {
	needsRead := func(sum *wire.FeedChange) bool { return !sum.IsDeleted && (!sum.IsWritten || len(sum.Adds) > 0) }
	var keys []string
	for _, sum := range sums {
		if needsRead(sum) {
			keys = append(keys, sum.Key)
		}
	}
	stored, err := a.readObjects(ctx, keys)
	if err != nil {
		return nil, err
	}
	updates := make([]bulk.Update, len(sums))
	for i, sum := range sums {
		object, err := ApplySum(stored[sum.Key], sum)
		if err != nil {
			return nil, err
		} else if object == nil {
			updates[i] = bulk.Update{SnapshotObject: &wire.SnapshotObject{Key: sum.Key}, IsDeleted: true}
			continue
		}
		if sum.IsDeleted && object.Placement == nil && keyspace.IsMovable(sum.Key) { // the deletion has ended its group
			object.Placement = new(wire.Placement)
		}
		updates[i] = bulk.Update{SnapshotObject: object, ReplacesCounters: sum.IsDeleted || needsRead(sum), HasPlacement: sum.KeepsPlacement || !sum.IsMoved}
	}
	return updates, nil
}

// completeUpdates writes the updates of the redo log, and deletes that.
func (a *Applier) completeUpdates(ctx context.Context, updates []bulk.Update) error {
	err := bulk.WriteUpdates(ctx, a.Session, systemOptions, a.checkState, updates)
	if refused, isRefused := errors.AsType[*bulk.RefusedError](err); isRefused {
		err = a.recreateObjects(ctx, updates, refused.Keys)
	}
	if err != nil {
		return fmt.Errorf("apply the changes through the cursor %s: %w", a.state.Cursor, err)
	}
	return a.replaceLog(ctx, nil, a.state.Cursor)
}

// recreateObjects writes the updates with refusedKeys, some of which take unique values that others release. No order need
// work, because values can be swapped. But once all of them are deleted, every object that exists has its final state.
func (a *Applier) recreateObjects(ctx context.Context, updates []bulk.Update, refusedKeys []string) error {
	stored, err := a.readObjects(ctx, refusedKeys)
	if err != nil {
		return err
	}
	var deletions, creations []bulk.Update
	slices.Sort(refusedKeys)
	for _, update := range updates {
		if _, isRefused := slices.BinarySearch(refusedKeys, update.Key); !isRefused {
			continue
		}
		if !update.ReplacesCounters {
			update.Counters, update.ReplacesCounters = stored[update.Key].GetCounters(), true
		}
		update.HasPlacement = false
		creations = append(creations, update)
		deletions = append(deletions, bulk.Update{SnapshotObject: &wire.SnapshotObject{Key: update.Key}, IsDeleted: true})
	}
	if err := a.replaceLog(ctx, creations, a.state.Cursor); err != nil {
		return err
	}
	if err := bulk.WriteUpdates(ctx, a.Session, systemOptions, a.checkState, deletions); err != nil {
		return err
	}
	return bulk.WriteUpdates(ctx, a.Session, systemOptions, a.checkState, creations)
}

// readObjects returns the content and counters of those of keys that exist.
func (a *Applier) readObjects(ctx context.Context, keys []string) (map[string]*wire.SnapshotObject, error) {
	objects := make([]*wire.SnapshotObject, len(keys))
	err := runConcurrently(ctx, (len(keys)+maxReadKeyCount-1)/maxReadKeyCount, func(ctx context.Context, number int) error {
		start := number * maxReadKeyCount
		end := min(start+maxReadKeyCount, len(keys))
		return a.readBatch(ctx, keys[start:end], objects[start:end])
	})
	byKey := make(map[string]*wire.SnapshotObject, len(keys))
	for i, key := range keys {
		byKey[key] = objects[i]
	}
	return byKey, err
}

// readBatch fills objects, which is parallel to keys.
func (a *Applier) readBatch(ctx context.Context, keys []string, objects []*wire.SnapshotObject) error {
	err := bulk.Retry(func() error {
		return a.Session.Engine.Run(ctx, txn.Options{AllowSystemKeys: true, ReadOnly: true, MaxFetchedBytes: maxReadBytes}, func(tx *txn.Tx) error {
			read, err := txn.ReadWholeObjects(tx, keys)
			copy(objects, read)
			return err
		})
	})
	if middle := len(keys) / 2; errors.Is(err, txn.ErrFetchLimit) && middle > 0 {
		return errors.Join(a.readBatch(ctx, keys[:middle], objects[:middle]), a.readBatch(ctx, keys[middle:], objects[middle:]))
	}
	return err
}

func runConcurrently(ctx context.Context, count int, run func(ctx context.Context, number int) error) error {
	group, ctx := errgroup.WithContext(ctx)
	group.SetLimit(maxConcurrency)
	for number := range count {
		group.Go(func() error { return run(ctx, number) })
	}
	return group.Wait()
}
