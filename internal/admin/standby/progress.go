package standby

import (
	"context"
	"sync"
	"time"

	"github.com/dalmoor-freight/qgraph/internal/base/keyspace"
	"github.com/dalmoor-freight/qgraph/internal/base/wire"
	"github.com/dalmoor-freight/qgraph/internal/client/txn"
)

const (
	// The owner stores its progress after each change, but at most once per minProgressInterval, and at least once per heartbeatInterval.
	minProgressInterval = 50 * time.Millisecond
	heartbeatInterval   = 500 * time.Millisecond
)

// progressTracker has the progress of a replicator. It is safe for concurrent use.
type progressTracker struct {
	changed chan struct{}

	mutex    sync.Mutex
	progress *wire.StandbyProgress
	// Unless replacementError is empty, another cluster has replaced the primary, and may have committed since replacedAtMs.
	replacementError string
	replacedAtMs     int64
}

func newProgressTracker(stored *wire.StandbyProgress) *progressTracker {
	return &progressTracker{changed: make(chan struct{}, 1), progress: stored}
}

func (t *progressTracker) update(edit func(*wire.StandbyProgress)) {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	edit(t.progress)
	select {
	case t.changed <- struct{}{}:
	default:
	}
}

func (t *progressTracker) get() *wire.StandbyProgress {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	progress := t.progress.CloneVT()
	if t.replacementError != "" {
		progress.Error, progress.CurrentAtMs = t.replacementError, min(progress.CurrentAtMs, t.replacedAtMs)
	}
	return progress
}

func (t *progressTracker) setReplacement(message string, replacedAtMs int64) {
	t.update(func(*wire.StandbyProgress) { t.replacementError, t.replacedAtMs = message, replacedAtMs })
}

// storeRepeatedly returns an error once this process is no longer the owner.
func (t *progressTracker) storeRepeatedly(ctx context.Context, store controlStore) error {
	for {
		err := store.runAsOwner(ctx, func(tx *txn.Tx) error {
			stored, err := readProgress(tx)
			if err != nil {
				return err
			}
			progress := t.get()
			progress.UpdateCount = stored.UpdateCount + 1
			return tx.Put(keyspace.StandbyProgressKey, wire.Encode(progress))
		})
		if err == nil {
			err = store.Sleep(ctx, minProgressInterval, nil)
		}
		if err == nil {
			err = store.Sleep(ctx, heartbeatInterval, t.changed)
		}
		if err != nil {
			return err
		}
	}
}
