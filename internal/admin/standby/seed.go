package standby

import (
	"context"
	"fmt"
	"strings"

	"github.com/dalmoor-freight/qgraph/internal/admin/backup"
	"github.com/dalmoor-freight/qgraph/internal/admin/bulk"
	"github.com/dalmoor-freight/qgraph/internal/base/wire"
	"github.com/dalmoor-freight/qgraph/internal/client/txn"
)

// seedStandby replaces the standby's objects with a snapshot of the primary, and returns that snapshot's cursor.
// After an interruption it starts again.
func (r *replicator) seedStandby(ctx context.Context) (cursor string, _ error) {
	if err := r.deleteObjects(ctx); err != nil {
		return "", fmt.Errorf("delete the standby's former objects: %w", err)
	}
	loader, err := bulk.NewLoader(ctx, r.store.Session, systemOptions, func(objectCount int) {
		r.progress.update(func(p *wire.StandbyProgress) { p.SeededObjectCount += uint64(objectCount) })
	})
	if err != nil {
		return "", err
	}
	defer loader.Close()
	loader.CheckBatch = r.store.checkOwner
	err = backup.WithCapture(ctx, r.primary.Session, func(captured *backup.Capture) error {
		cursor = captured.FormatCursor()
		r.progress.update(func(p *wire.StandbyProgress) {
			p.CurrentAtMs, p.SeededObjectCount, p.Error = captured.StartedAt.UnixMilli(), 0, ""
		})
		return backup.ReadObjects(ctx, captured.Snapshot, func(_ int, objects []*wire.SnapshotObject) error { return r.loadObjects(loader, objects) })
	})
	if err == nil {
		err = loader.Flush()
	}
	if err != nil {
		return "", fmt.Errorf("copy the primary's objects: %w", err)
	}
	return cursor, nil
}

func (r *replicator) loadObjects(loader *bulk.Loader, objects []*wire.SnapshotObject) error {
	var translated []*wire.SnapshotObject
	for _, object := range objects {
		if err := checkStillPrimary(object.Key, object.Content); err != nil {
			return err
		}
		if object.Key = translateKey(object.Key); object.Key != "" {
			object.Content = backup.RenewIdempotencyRecord(object.Key, object.Content, r.store.GetClusterTime())
			translated = append(translated, object)
		}
	}
	return loader.AddBackedUp(translated)
}

// deleteObjects deletes all that the standby gets from a primary. Servers keep their copies of the metadata until the seeding ends.
func (r *replicator) deleteObjects(ctx context.Context) error {
	if err := r.store.dropOtherIndexes(ctx, nil); err != nil {
		return err
	}
	err := r.store.editMetadata(ctx, func(tx *txn.Tx, draft *wire.Metadata) error {
		draft.SetChangeRetention(nil)
		return replaceConsumers(tx, nil)
	})
	if err != nil {
		return err
	}
	return r.store.readObjects(ctx, func(_ int, objects []*wire.SnapshotObject) error {
		var deletions []bulk.Update
		for _, object := range objects {
			if translateKey(object.Key) == object.Key || strings.HasPrefix(object.Key, shadowPrefix) {
				deletions = append(deletions, bulk.Update{SnapshotObject: &wire.SnapshotObject{Key: object.Key}, IsDeleted: true})
			}
		}
		return bulk.WriteUpdates(ctx, r.store.Session, systemOptions, r.store.checkOwner, deletions)
	})
}

// checkStillPrimary fails if an object of the primary shows that it has become a standby itself, whose states are no cuts.
func checkStillPrimary(key string, content []byte) error {
	if key != controlKey {
		return nil
	}
	value, err := decodeValue(content)
	if err != nil {
		return err
	}
	stored, err := decodeControl(value)
	if err == nil && stored.Phase != phaseSealed {
		return newSeedingError("the primary has been a standby itself since")
	}
	return err
}

func decodeValue(content []byte) ([]byte, error) {
	var decoded wire.Content
	err := wire.Decode(content, &decoded)
	return decoded.Value, err
}

func newSeedingError(cause string) error {
	return fmt.Errorf("%s; the standby stays at its cut, and `qgraph standby init --discard-data` seeds it again", cause)
}
