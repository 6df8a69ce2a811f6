package backup

import (
	"context"
	"errors"
	"fmt"
	"io"
	"time"

	"github.com/dalmoor-freight/qgraph/internal/admin/bulk"
	"github.com/dalmoor-freight/qgraph/internal/base/wire"
	"github.com/dalmoor-freight/qgraph/internal/client/session"
	"github.com/dalmoor-freight/qgraph/internal/client/snapshot"
)

// A restore takes these steps, and another run continues after an interruption at any of them:
//
//  1. Check that the cluster is empty, so that a restore into the wrong cluster disturbs no client.
//  2. Store a restoreState, or take over the stored one.
//  3. Set Layout.Restore, which makes servers refuse applications, and leaders their commits.
//  4. Check again that the cluster is empty. If it is not, undo steps 3 and 2. Every leader knows of step 3
//     when it answers this snapshot's barrier, so no application's transaction can commit after the snapshot.
//     Servers change indexes in maintenance sessions, so the requests that they have admitted are invalidated first.
//  5. Declare the indexes that were ready, and write the objects, so that all servers add entries meanwhile. A transaction
//     writes only if this run owns the state. Then build the other indexes, and add the metadata.
//  6. Mark the state complete, mark Layout.Restore finished, and delete the state.

var (
	errRestoreUnfinished = errors.New(wire.UnfinishedRestoreMessage)
	errNotEmpty          = errors.New("the cluster is not empty")
)

func newNotEmptyError(key string) error {
	return fmt.Errorf("%w: it has the key %q; restore into a new cluster", errNotEmpty, key)
}

// Check reads a whole backup, and returns its summary if it is intact.
func Check(input io.Reader, progress Progress) (*wire.BackupSummary, error) {
	summary, _, err := readMetadata(input, progress)
	return summary, err
}

// Restore checks a backup, and then writes it into an empty cluster, or continues an interrupted restore
// of the same backup. It needs the admin right, and a session with Config.IsMaintenance. It omits the backup's
// revocations of validNames.
func Restore(ctx context.Context, connected *session.Session, input io.ReadSeeker, progress Progress, validNames ...string) (*wire.BackupSummary, error) {
	summary, stored, err := readMetadata(input, progress)
	if err != nil {
		return nil, err
	}
	if _, err := input.Seek(0, io.SeekStart); err != nil {
		return nil, fmt.Errorf("a backup is read twice, so it must be a file: %w", err)
	}
	for _, name := range validNames {
		if _, isRevoked := stored.entities.Get(wire.RevocationKind, name); !isRevoked {
			return nil, fmt.Errorf("--keep-valid names %q, which the backup does not revoke", name)
		}
		stored.entities.Delete(wire.RevocationKind, name)
	}
	r := newRestorer(connected, summary, progress)
	r.metadata = stored
	return summary, r.run(ctx, input)
}

// restorer is one run of a restore.
type restorer struct {
	session            *session.Session
	summary            *wire.BackupSummary
	metadata           backupMetadata
	states             restoreStateStore
	progress           Progress
	checkpointBytes    int
	checkpointInterval time.Duration
}

func newRestorer(connected *session.Session, summary *wire.BackupSummary, progress Progress) *restorer {
	return &restorer{
		session: connected, summary: summary, progress: progress, checkpointBytes: checkpointBytes, checkpointInterval: checkpointInterval,
		states: restoreStateStore{
			engine: connected.Engine, snapshot: summary.Snapshot, asOfCursor: summary.AsOfCursor, stateID: summary.StateId, owner: connected.DrawRandom(),
		},
	}
}

func (r *restorer) run(ctx context.Context, input io.ReadSeeker) error {
	state, err := r.begin(ctx)
	if err != nil {
		return err
	}
	if !state.IsComplete {
		err = r.succeedSource(ctx)
	}
	if err == nil && !state.IsComplete {
		err = r.writeIndexedObjects(ctx, input, state.RestoredCount)
	}
	if err == nil && !state.IsComplete { // after step 6, an operator may have dropped an index
		err = r.restoreIndexes(ctx, r.summary.Indexes)
	}
	if err == nil && !state.IsComplete {
		err = r.restoreSchemas(ctx)
	}
	if err == nil && !state.IsComplete { // last, so that a restored change feed lacks the restore's own writes
		err = r.restoreMetadata(ctx)
	}
	if err == nil {
		err = r.finish(ctx, state.ID)
	}
	if err == nil || errors.Is(err, errRestoreTakenOver) {
		return err
	}
	return fmt.Errorf("%w; run the same command again to continue", err)
}

// begin takes steps 1 to 4, and returns the state from which to continue.
func (r *restorer) begin(ctx context.Context) (restoreState, error) {
	if err := r.checkTarget(ctx); err != nil {
		return restoreState{}, err
	}
	if err := r.discardFinishedState(ctx); err != nil {
		return restoreState{}, err
	}
	isResumed, err := r.states.hasState(ctx)
	if err == nil && !isResumed {
		err = r.checkUnused(ctx)
	}
	if err != nil {
		return restoreState{}, err
	}
	state, err := r.states.claimState(ctx)
	if err != nil {
		return state, err
	}
	if state.IsComplete {
		r.progress.Report("an interrupted restore has already written the whole backup, so this run writes no object")
	} else if isResumed {
		r.progress.Report(fmt.Sprintf("continuing an interrupted restore after %d objects", state.RestoredCount))
	}
	if err := r.sendStep(ctx, wire.RestoreStep_RESTORE_STEP_BEGIN, state.ID); err != nil || !state.IsUnchecked {
		return state, err
	}
	if err := r.invalidateIndexRequests(ctx); err != nil {
		return state, err
	}
	switch err := r.checkUnused(ctx); {
	case errors.Is(err, errNotEmpty):
		return state, errors.Join(err, r.cancel(ctx, state.ID))
	case err != nil:
		return state, err
	}
	return state, r.states.editState(ctx, func(stored *restoreState) { stored.IsUnchecked = false })
}

// discardFinishedState deletes the state of a restore that was interrupted just before that, if the cluster has been emptied since.
func (r *restorer) discardFinishedState(ctx context.Context) error {
	finished, err := r.states.fetchAnyState(ctx)
	if err != nil || !finished.IsComplete {
		return err
	}
	if layout, err := fetchLayout(ctx, r.session); err != nil || layout.IsRestoring() {
		return err
	}
	if err := r.checkUnused(ctx); errors.Is(err, errNotEmpty) {
		return nil
	} else if err != nil {
		return err
	}
	return restoreStateStore{engine: r.session.Engine, snapshot: finished.Snapshot, owner: finished.Owner}.deleteState(ctx)
}

// FindInterruptedCursor returns the cursor of the archive's state whose restore is unfinished, or "".
func FindInterruptedCursor(ctx context.Context, connected *session.Session) (string, error) {
	r := newRestorer(connected, new(wire.BackupSummary), SilentProgress{})
	if err := r.discardFinishedState(ctx); err != nil {
		return "", err
	}
	state, err := r.states.fetchAnyState(ctx)
	return state.AsOfCursor, err
}

// cancel undoes steps 3 and 2, unless another run has taken over: the objects may then be that run's.
func (r *restorer) cancel(ctx context.Context, id uint64) error {
	if err := r.states.editState(ctx, func(*restoreState) {}); err != nil {
		return err
	}
	if err := r.sendStep(ctx, wire.RestoreStep_RESTORE_STEP_CANCEL, id); err != nil {
		return err
	}
	return r.states.deleteState(ctx)
}

// finish takes step 6.
func (r *restorer) finish(ctx context.Context, id uint64) error {
	if err := r.states.editState(ctx, func(stored *restoreState) { stored.IsComplete = true }); err != nil {
		return err
	}
	if err := r.sendStep(ctx, wire.RestoreStep_RESTORE_STEP_FINISH, id); err != nil {
		return err
	}
	return r.states.deleteState(ctx)
}

func (r *restorer) sendStep(ctx context.Context, step wire.RestoreStep, id uint64) error {
	ancestors := append([]uint64{r.summary.ClusterId}, r.summary.AncestorClusterIds...)
	request := &wire.RestoreRequest{Step: step, Id: id, AncestorClusterIds: ancestors, Source: r.summary.Source}
	_, err := r.callAdmin(ctx, &wire.AdminRequest{Restore: request})
	return err
}

func (r *restorer) callAdmin(ctx context.Context, request *wire.AdminRequest) (response *wire.AdminResponse, err error) {
	err = bulk.Retry(func() (err error) {
		response, err = r.session.CallAdmin(ctx, request)
		return err
	})
	return response, err
}

// checkUnused returns errNotEmpty if the cluster has an object, a schema or an index.
func (r *restorer) checkUnused(ctx context.Context) error {
	if err := r.checkEmpty(ctx); err != nil {
		return err
	}
	if err := r.checkNoSchemas(ctx); err != nil {
		return err
	}
	return r.checkNoIndexes(ctx)
}

func (r *restorer) checkEmpty(ctx context.Context) error {
	return WithBarrier(ctx, r.session, func(taken *snapshot.Snapshot) error {
		return ReadObjects(ctx, taken, func(_ int, objects []*wire.SnapshotObject) error {
			for _, object := range objects {
				if isDataKey(object.Key) {
					return newNotEmptyError(object.Key)
				}
			}
			return nil
		})
	})
}

// SilentProgress is a Progress that shows nothing.
type SilentProgress struct{}

func (SilentProgress) Start(string, int64) {}
func (SilentProgress) Advance(int)         {}
func (SilentProgress) Report(string)       {}
