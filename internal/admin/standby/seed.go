package standby

import (
	"context"
	"fmt"
	"strings"

	"github.com/dalmoor-freight/qgraph/internal/admin/backup"
	"github.com/dalmoor-freight/qgraph/internal/admin/bulk"
	"github.com/dalmoor-freight/qgraph/internal/admin/changeset"
	"github.com/dalmoor-freight/qgraph/internal/base/cmdline"
	"github.com/dalmoor-freight/qgraph/internal/base/keyspace"
	"github.com/dalmoor-freight/qgraph/internal/base/wire"
	"github.com/dalmoor-freight/qgraph/internal/client/txn"
)

// seedStandby replaces the standby's objects with a snapshot of the primary, and returns that snapshot's cursor.
// After an interruption it starts again. Each step ends the batches of the previous one, which may still be in transit (R5).
//
// The entities of the metadata change last and through the redo log, so the standby is never without its roles and revocations.
func (r *replicator) seedStandby(ctx context.Context, applier *changeset.Applier) (cursor string, _ error) {
	entities := changeset.NewSet()
	if err := r.deleteObjects(ctx, applier, entities); err != nil {
		return "", fmt.Errorf("delete the standby's former objects: %w", err)
	}
	cursor, err := r.copyObjects(ctx, applier, entities)
	if err != nil {
		return "", fmt.Errorf("copy the primary's objects: %w", err)
	}
	if _, err := applier.Recover(ctx); err != nil {
		return "", err
	}
	return cursor, applier.Apply(ctx, entities, cursor)
}

// copyObjects writes the objects of a snapshot, and returns its cursor. It only adds those of the metadata to entities.
func (r *replicator) copyObjects(ctx context.Context, applier *changeset.Applier, entities *changeset.Set) (cursor string, _ error) {
	loader, err := bulk.NewLoader(ctx, r.store.Session, systemOptions, func(objectCount int) {
		r.progress.update(func(p *wire.StandbyProgress) { p.SeededObjectCount += uint64(objectCount) })
	})
	if err != nil {
		return "", err
	}
	defer loader.Close()
	if loader.CheckBatch, err = applier.BeginDirectWrites(ctx); err != nil {
		return "", err
	}
	err = backup.WithCapture(ctx, r.primary.Session, func(captured *backup.Capture) error {
		cursor = captured.FormatCursor()
		if err := r.store.raiseCommitClock(ctx, cursor); err != nil {
			return err
		}
		r.progress.update(func(p *wire.StandbyProgress) {
			p.CurrentAtMs, p.SeededObjectCount, p.Error = captured.StartedAt.UnixMilli(), 0, ""
		})
		return backup.ReadObjects(ctx, captured.Snapshot, func(_ int, objects []*wire.SnapshotObject) error {
			return r.loadObjects(loader, entities, objects)
		})
	})
	if err != nil {
		return "", err
	}
	return cursor, loader.Flush()
}

func (r *replicator) loadObjects(loader *bulk.Loader, entities *changeset.Set, objects []*wire.SnapshotObject) error {
	var translated []*wire.SnapshotObject
	for _, object := range objects {
		if err := checkStillPrimary(object.Key, object.Content); err != nil {
			return err
		}
		if object.Key = translateKey(object.Key); strings.HasPrefix(object.Key, keyspace.MetadataPrefix) {
			entities.Add(&wire.FeedChange{Key: object.Key, IsWritten: true, Content: object.Content})
		} else if object.Key != "" {
			object.Content = backup.RenewIdempotencyRecord(object.Key, object.Content, r.store.GetClusterTime())
			translated = append(translated, object)
		}
	}
	return loader.AddBackedUp(translated)
}

// deleteObjects deletes all that the standby gets from a primary. It only adds the deletions of the metadata to entities.
func (r *replicator) deleteObjects(ctx context.Context, applier *changeset.Applier, entities *changeset.Set) error {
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
	checkBatch, err := applier.BeginDirectWrites(ctx)
	if err != nil {
		return err
	}
	return r.store.readObjects(ctx, func(_ int, objects []*wire.SnapshotObject) error {
		var deletions []bulk.Update
		for _, object := range objects {
			if strings.HasPrefix(object.Key, keyspace.MetadataPrefix) {
				entities.Add(&wire.FeedChange{Key: object.Key, IsDeleted: true})
			} else if translateKey(object.Key) == object.Key || strings.HasPrefix(object.Key, shadowPrefix) {
				deletions = append(deletions, bulk.Update{SnapshotObject: &wire.SnapshotObject{Key: object.Key}, IsDeleted: true})
			}
		}
		return bulk.WriteUpdates(ctx, r.store.Session, systemOptions, checkBatch, deletions)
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
	return fmt.Errorf("%s; the standby stays at its cut, and %s seeds it again", cause, cmdline.FormatInline("standby init --discard-data --primary PRIMARY"))
}
