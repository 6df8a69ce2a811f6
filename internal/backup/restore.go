package backup

import (
	"context"
	"encoding/binary"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"strings"

	"github.com/dalmoor-freight/qgraph/internal/bulk"
	"github.com/dalmoor-freight/qgraph/internal/keyspace"
	"github.com/dalmoor-freight/qgraph/internal/session"
	"github.com/dalmoor-freight/qgraph/internal/snapshot"
	"github.com/dalmoor-freight/qgraph/internal/txn"
	"github.com/dalmoor-freight/qgraph/internal/wire"
)

const (
	// restoreKey holds a restoreState while a restore is unfinished.
	restoreKey = keyspace.SystemPrefix + "restore"
	// checkpointBytes is the most that a resumed restore writes again.
	checkpointBytes = 256 << 20
)

var (
	systemOptions        = txn.Options{AllowSystemKeys: true}
	errRestoreUnfinished = errors.New("the cluster has an unfinished restore; run `qgraph restore` again with the same backup")
)

type restoreState struct {
	Snapshot      uint64 `json:"snapshot"`
	RestoredCount uint64 `json:"restored_count"` // the objects at the start of the file that are committed
}

// Check reads a whole backup, and returns its summary if it is intact.
func Check(input io.Reader, progress Progress) (*wire.BackupSummary, error) {
	progress.Start("checking objects", -1)
	return readFile(input, func(objects []*wire.SnapshotObject) error {
		progress.Advance(len(objects))
		return nil
	})
}

// Restore checks a backup, and then writes it into an empty cluster, or continues an interrupted restore
// of the same backup. It needs the admin right.
func Restore(ctx context.Context, connected *session.Session, input io.ReadSeeker, progress Progress) (*wire.BackupSummary, error) {
	summary, err := Check(input, progress)
	if err != nil {
		return nil, err
	}
	if _, err := input.Seek(0, io.SeekStart); err != nil {
		return nil, fmt.Errorf("a backup is read twice, so it must be a file: %w", err)
	}
	r := &restorer{session: connected, snapshot: summary.Snapshot, progress: progress, checkpointBytes: checkpointBytes}
	return summary, r.run(ctx, input, summary.ObjectCount)
}

type restorer struct {
	session         *session.Session
	snapshot        uint64
	progress        Progress
	checkpointBytes int
}

func (r *restorer) run(ctx context.Context, input io.Reader, objectCount uint64) error {
	state, err := r.begin(ctx)
	if err != nil {
		return err
	}
	r.progress.Start("restoring objects", int64(objectCount-state.RestoredCount))
	if err := r.writeObjects(ctx, input, state.RestoredCount); err != nil {
		return fmt.Errorf("%w; run the same command again to continue", err)
	}
	return r.updateState(ctx, func(tx *txn.Tx, _ *restoreState) error { return tx.Delete(restoreKey) })
}

// updateState runs update in a transaction, with the stored state, which is nil if there is none.
func (r *restorer) updateState(ctx context.Context, update func(*txn.Tx, *restoreState) error) error {
	return bulk.Retry(func() error {
		return r.session.Engine.Run(ctx, systemOptions, func(tx *txn.Tx) error {
			object, err := tx.Get(restoreKey)
			if errors.Is(err, txn.ErrNotFound) {
				return update(tx, nil)
			} else if err != nil {
				return err
			}
			var state restoreState
			if err := json.Unmarshal(object.Value, &state); err != nil || state.Snapshot != r.snapshot {
				return errors.New("the cluster has an unfinished restore of another backup; finish that, or create a new cluster")
			}
			return update(tx, &state)
		})
	})
}

func (r *restorer) saveState(ctx context.Context, restoredCount uint64) error {
	value, err := json.Marshal(restoreState{r.snapshot, restoredCount})
	if err != nil {
		return err
	}
	return r.updateState(ctx, func(tx *txn.Tx, _ *restoreState) error { return tx.Put(restoreKey, value) })
}

// begin returns the state of an interrupted restore, or stores a new one if the cluster is empty.
func (r *restorer) begin(ctx context.Context) (state *restoreState, err error) {
	err = r.updateState(ctx, func(_ *txn.Tx, stored *restoreState) error {
		state = stored
		return nil
	})
	switch {
	case err != nil:
		return nil, err
	case state != nil:
		r.progress.Report(fmt.Sprintf("continuing an interrupted restore after %d objects", state.RestoredCount))
		return state, nil
	}
	if err := r.checkEmpty(ctx); err != nil {
		return nil, err
	}
	return &restoreState{}, r.saveState(ctx, 0)
}

func (r *restorer) checkEmpty(ctx context.Context) error {
	return bulk.Retry(func() error {
		_, err := readSnapshot(ctx, r.session, "", "", silentProgress{}, func(objects []*wire.SnapshotObject) error {
			for _, object := range objects {
				if !isClusterKey(object.Key) {
					return fmt.Errorf("the cluster is not empty: it has the key %q; restore into a new cluster", object.Key)
				}
			}
			return nil
		})
		if errors.Is(err, snapshot.ErrInterrupted) {
			return fmt.Errorf("%w: %w", txn.ErrUnavailable, err)
		}
		return err
	})
}

type silentProgress struct{}

func (silentProgress) Start(string, int64) {}
func (silentProgress) Advance(int)         {}
func (silentProgress) Report(string)       {}

func (r *restorer) writeObjects(ctx context.Context, input io.Reader, skippedCount uint64) error {
	loader, err := bulk.NewLoader(ctx, r.session, systemOptions, r.progress.Advance)
	if err != nil {
		return err
	}
	defer loader.Close()
	readCount, unsavedBytes := uint64(0), 0
	summary, err := readFile(input, func(objects []*wire.SnapshotObject) error {
		for _, object := range objects {
			if readCount++; readCount <= skippedCount {
				continue
			}
			if err := r.addObject(loader, object); err != nil {
				return err
			}
			unsavedBytes += object.SizeVT()
		}
		if unsavedBytes < r.checkpointBytes {
			return nil
		}
		if err := loader.Flush(); err != nil {
			return err
		}
		unsavedBytes = 0
		return r.saveState(ctx, readCount)
	})
	if err != nil {
		return err
	}
	if summary.Snapshot != r.snapshot {
		return errors.New("the backup file changed while it was read")
	}
	return loader.Flush()
}

func (r *restorer) addObject(loader *bulk.Loader, object *wire.SnapshotObject) error {
	// An idempotency record starts with its cluster time, and each cluster has a time of its own.
	if strings.HasPrefix(object.Key, txn.IdempotencyPrefix) {
		if record, err := decodeObject(object); err == nil && len(record.Value) >= 8 {
			binary.BigEndian.PutUint64(record.Value, r.session.GetClusterTime())
			object.Content = txn.EncodeContent(record.Value, record.Refs)
		}
	}
	return loader.AddEncoded(object, len(object.Counters) > 0)
}
