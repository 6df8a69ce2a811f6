package changeset

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"slices"
	"sync"

	"golang.org/x/sync/errgroup"

	"github.com/dalmoor-freight/qgraph/internal/admin/bulk"
	"github.com/dalmoor-freight/qgraph/internal/base/wire"
	"github.com/dalmoor-freight/qgraph/internal/client/session"
	"github.com/dalmoor-freight/qgraph/internal/client/txn"
)

const (
	// maxConcurrency bounds the reads, and the transactions of the redo log.
	maxConcurrency = 32
	// These bound the queued backlog, and so the work that is left for Recover.
	maxBacklogBytes        = 128 << 20
	maxBacklogSegmentCount = 64
)

var (
	systemOptions    = txn.Options{AllowSystemKeys: true}
	errNeedsRecovery = errors.New("the Applier needs a call of Recover first")
)

// Applier takes a cluster from one cut of another cluster's feed to the next, in parallel transactions. Nothing else may
// write the objects, and applications must not read them meanwhile.
//
// Append stores updates in the cluster's redo log, so their cut can be completed without its source. WriteBacklog writes the
// objects, once for all the segments that have accumulated. Updates have the values of counters instead of deltas, so repeating
// them is harmless. Servers maintain the indexes.
//
// An Applier is safe for concurrent use. After an error it needs Recover. The cluster must have wire.Version3.
type Applier struct {
	// Session needs the admin right.
	Session *session.Session
	// Check, unless it is nil, runs in each transaction that changes the Applier's state, and so before any object is written.
	Check func(*txn.Tx) error

	writeMutex sync.Mutex // is held while objects are written, and locked before mutex

	mutex sync.Mutex
	// state is the stored one, and is replaced instead of modified. It is nil until Recover, and after an error.
	state *applierState
	// writing has the first segments of state during WriteBacklog, and queued the others.
	writing, queued backlog
}

// Recover makes every earlier Applier fail with ErrTakenOver, and completes the redo log. The objects are then the cut of
// the returned cursor, which is empty before the first Append.
func (a *Applier) Recover(ctx context.Context) (cursor string, _ error) {
	a.writeMutex.Lock()
	defer a.writeMutex.Unlock()
	if err := a.loadBacklog(ctx); err != nil {
		return "", err
	}
	return a.writeQueued(ctx)
}

// BeginDirectWrites is Recover for a caller that writes objects itself. A transaction that calls check cannot commit after the
// next Recover of any Applier, however late it reaches a server.
func (a *Applier) BeginDirectWrites(ctx context.Context) (check func(*txn.Tx) error, _ error) {
	if _, err := a.Recover(ctx); err != nil {
		return nil, err
	}
	a.mutex.Lock()
	defer a.mutex.Unlock()
	if a.state == nil {
		return nil, errNeedsRecovery
	}
	return a.state.checkCurrent, nil
}

func (a *Applier) loadBacklog(ctx context.Context) (err error) {
	a.mutex.Lock()
	defer a.unlockAfter(&err)
	a.writing, a.queued = backlog{}, backlog{}
	if err := a.claimStateLocked(ctx); err != nil {
		return err
	}
	for _, stored := range a.state.Segments {
		updates, err := a.readSegmentLocked(ctx, stored)
		if err != nil {
			return err
		}
		a.queued.addSegment(updates)
	}
	return nil
}

// unlockAfter unlocks a.mutex, and forgets the state if *err is set.
func (a *Applier) unlockAfter(err *error) {
	if *err != nil {
		a.state = nil
	}
	a.mutex.Unlock()
}

// Apply is Append and WriteBacklog.
func (a *Applier) Apply(ctx context.Context, set *Set, cursor string) error {
	_, err := a.Append(ctx, set, cursor)
	if err == nil {
		_, err = a.WriteBacklog(ctx)
	}
	return err
}

// Append stores set, which has the changes from the previous cursor through cursor. If it returns isFull, WriteBacklog must
// precede the next call.
func (a *Applier) Append(ctx context.Context, set *Set, cursor string) (isFull bool, err error) {
	var sums []*wire.FeedChange
	for partition := range PartitionCount {
		sums = slices.AppendSeq(sums, set.ListPartition(partition))
	}
	a.mutex.Lock()
	defer a.unlockAfter(&err)
	if a.state == nil {
		return false, errNeedsRecovery
	}
	updates, err := a.buildUpdatesLocked(ctx, sums)
	if err == nil {
		err = a.appendSegmentLocked(ctx, updates, cursor)
	}
	a.queued.addSegment(updates)
	return a.queued.byteCount >= maxBacklogBytes || a.queued.segmentCount >= maxBacklogSegmentCount, err
}

// buildUpdatesLocked reads the objects whose sums depend on their content or counters, unless the backlog determines those.
// A concurrent write changes only what the backlog overrides.
func (a *Applier) buildUpdatesLocked(ctx context.Context, sums []*wire.FeedChange) ([]bulk.Update, error) {
	needsPrevious := func(sum *wire.FeedChange) bool { return !sum.IsDeleted && (!sum.IsWritten || len(sum.Adds) > 0) }
	var keys []string
	for _, sum := range sums {
		if needsPrevious(sum) && !a.writing.determinesCounters(sum.Key) && !a.queued.determinesCounters(sum.Key) {
			keys = append(keys, sum.Key)
		}
	}
	stored, err := a.readObjects(ctx, keys)
	if err != nil {
		return nil, err
	}
	updates := make([]bulk.Update, len(sums))
	for i, sum := range sums {
		var previous *wire.SnapshotObject
		if needsPrevious(sum) {
			previous = a.applyBacklogLocked(sum.Key, stored[sum.Key])
		}
		object, err := ApplySum(previous, sum)
		if err != nil {
			return nil, err
		} else if object == nil {
			updates[i] = newDeletion(sum.Key)
			continue
		}
		if sum.IsDeleted {
			endGroup(object)
		} else if !sum.IsWritten {
			omitLargeContent(object)
		}
		updates[i] = bulk.Update{SnapshotObject: object, ReplacesCounters: sum.IsDeleted || needsPrevious(sum), HasPlacement: sum.KeepsPlacement || !sum.IsMoved}
	}
	return updates, nil
}

// applyBacklogLocked returns what the backlog leaves of stored. That is nil for an absent object, as the result is.
func (a *Applier) applyBacklogLocked(key string, stored *wire.SnapshotObject) *wire.SnapshotObject {
	update := bulk.Update{SnapshotObject: stored, ReplacesCounters: true}
	if stored == nil {
		update.SnapshotObject = &wire.SnapshotObject{Key: key, Content: omittedContent}
	}
	result := a.queued.applyTo(a.writing.applyTo(update))
	if result.IsDeleted || stored == nil && result == update {
		return nil
	}
	return result.SnapshotObject
}

func newDeletion(key string) bulk.Update {
	return bulk.Update{SnapshotObject: &wire.SnapshotObject{Key: key}, IsDeleted: true}
}

// WriteBacklog takes the objects to the cut of the returned cursor, which is at least that of the last Append.
func (a *Applier) WriteBacklog(ctx context.Context) (cursor string, _ error) {
	a.writeMutex.Lock()
	defer a.writeMutex.Unlock()
	return a.writeQueued(ctx)
}

// writeQueued needs a.writeMutex.
func (a *Applier) writeQueued(ctx context.Context) (cursor string, err error) {
	a.mutex.Lock()
	state := a.state
	a.writing, a.queued = a.queued, backlog{}
	taken := a.writing
	a.mutex.Unlock()
	if state == nil {
		return "", errNeedsRecovery
	} else if taken.segmentCount == 0 {
		return state.Cursor, nil
	}
	err = a.writeUpdates(ctx, state.checkFence, taken.updates)

	a.mutex.Lock()
	defer a.unlockAfter(&err)
	if a.writing = (backlog{}); a.state == nil {
		return "", cmp.Or(err, errNeedsRecovery)
	}
	if refused, isRefused := errors.AsType[*bulk.RefusedError](err); isRefused {
		taken.segmentCount, err = 1, a.recreateObjectsLocked(ctx, taken, refused.Keys)
	}
	if err != nil {
		return "", fmt.Errorf("apply the changes through the cursor %s: %w", state.Cursor, err)
	}
	return state.Cursor, a.replaceSegmentsLocked(ctx, taken.segmentCount, nil)
}

// recreateObjectsLocked replaces the segments of taken by one with the updates of refusedKeys, and writes those. Some take unique
// values that others release. No order need work, because values can be swapped. But once all of them are deleted, every
// object that exists has its final state. Others change more index entries than one transaction may.
func (a *Applier) recreateObjectsLocked(ctx context.Context, taken backlog, refusedKeys []string) error {
	stored, err := a.readObjects(ctx, refusedKeys)
	if err != nil {
		return err
	}
	var deletions, creations []bulk.Update
	for _, key := range refusedKeys {
		update := taken.updates[taken.indexByKey[key]]
		if !update.ReplacesCounters {
			update.Counters, update.ReplacesCounters = stored[key].GetCounters(), true
		}
		update.HasPlacement = false
		creations, deletions = append(creations, update), append(deletions, newDeletion(key))
	}
	if err := a.replaceSegmentsLocked(ctx, taken.segmentCount, creations); err != nil {
		return err
	}
	if err := bulk.WriteUpdates(ctx, a.Session, systemOptions, a.state.checkFence, deletions); err != nil {
		return err
	}
	return bulk.WriteUpdates(ctx, a.Session, systemOptions, a.state.checkFence, creations)
}

func runConcurrently(ctx context.Context, count int, run func(ctx context.Context, number int) error) error {
	group, ctx := errgroup.WithContext(ctx)
	group.SetLimit(maxConcurrency)
	for number := range count {
		group.Go(func() error { return run(ctx, number) })
	}
	return group.Wait()
}
