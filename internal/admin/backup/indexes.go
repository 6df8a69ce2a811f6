package backup

import (
	"context"
	"errors"
	"fmt"

	"github.com/dalmoor-freight/qgraph/internal/admin/bulk"
	"github.com/dalmoor-freight/qgraph/internal/base/index"
	"github.com/dalmoor-freight/qgraph/internal/base/wire"
	"github.com/dalmoor-freight/qgraph/internal/client/txn"
)

// FindIndexRegistry decodes the registry of indexes if it is among objects.
func FindIndexRegistry(objects []*wire.SnapshotObject) (registry index.Registry, found bool, err error) {
	for _, object := range objects {
		if object.Key == index.RegistryKey {
			decoded, err := decodeObject(object)
			if err == nil {
				registry, err = index.DecodeRegistry(decoded.Value)
			}
			return registry, err == nil, err
		}
	}
	return registry, false, nil
}

// checkNoIndexes keeps an index of the new cluster from refusing the backup's objects, or the name of one of its indexes.
func (r *restorer) checkNoIndexes(ctx context.Context) error {
	return bulk.Retry(func() error {
		statuses, err := r.session.Engine.ListIndexes(ctx)
		if len(statuses) > 0 {
			return fmt.Errorf("%w: it has the index %q; drop that, or restore into a new cluster", errNotEmpty, statuses[0].Definition.Name)
		}
		return err
	})
}

// restoreIndexes builds indexes from the restored objects. One that was not ready in the backup may fail.
func (r *restorer) restoreIndexes(ctx context.Context, indexes []*wire.CatalogIndex) error {
	for _, listed := range indexes {
		err := bulk.Retry(func() error {
			response, err := r.declareIndex(ctx, listed.Definition)
			if err == nil {
				_, err = r.session.Engine.AwaitIndex(ctx, listed.Definition, response, startBuildProgress(listed.Definition, r.progress))
			}
			return err
		})
		isImpossible := errors.Is(err, txn.ErrUniqueViolation) || errors.Is(err, txn.ErrTooLarge)
		if isImpossible && listed.State != wire.IndexState_INDEX_STATE_READY {
			r.progress.Report(fmt.Sprintf("index %q cannot be built: %v", listed.Definition.Name, err))
		} else if err != nil {
			return fmt.Errorf("restore index %q: %w", listed.Definition.Name, err)
		}
	}
	return nil
}

// editRegistry changes the registry of indexes, in a transaction that fails unless this run owns the restore.
func (r *restorer) editRegistry(ctx context.Context, edit func(index.Registry) *wire.Failure) error {
	return r.states.runTransaction(ctx, func(tx *txn.Tx) error {
		if _, err := r.states.readOwnState(tx); err != nil {
			return err
		}
		objects, err := tx.GetMany(index.RegistryKey)
		if err != nil {
			return err
		}
		registry, err := index.DecodeRegistry(objects[0].Value)
		if err != nil {
			return err
		}
		if failure := edit(registry); failure != nil {
			return txn.ConvertFailure(failure)
		}
		return tx.Put(index.RegistryKey, wire.Encode(registry.IndexRegistry))
	})
}

// invalidateIndexRequests makes the ExpectedChangeCount of every request in flight outdated.
func (r *restorer) invalidateIndexRequests(ctx context.Context) error {
	return r.editRegistry(ctx, func(registry index.Registry) *wire.Failure {
		registry.ChangeCount++
		return nil
	})
}

func (r *restorer) declareIndex(ctx context.Context, definition *wire.IndexDefinition) (*wire.IndexResponse, error) {
	response := new(wire.IndexResponse)
	err := r.editRegistry(ctx, func(registry index.Registry) (failure *wire.Failure) {
		response.Id, failure = registry.CreateIndex(definition)
		return failure
	})
	if err == nil {
		response.Indexes, err = r.session.Engine.ListIndexes(ctx)
	}
	return response, err
}

// CreateIndex is txn.Engine.CreateIndex with progress in percent.
func CreateIndex(ctx context.Context, engine *txn.Engine, definition *wire.IndexDefinition, progress Progress) (*wire.IndexStatus, error) {
	return engine.CreateIndex(ctx, definition, startBuildProgress(definition, progress))
}

// startBuildProgress returns the keepWaiting of a build.
func startBuildProgress(definition *wire.IndexDefinition, progress Progress) func(*wire.IndexStatus) bool {
	progress.Start(fmt.Sprintf("building index %q (percent)", definition.Name), 100)
	shownPercent := 0
	return func(status *wire.IndexStatus) bool {
		percent := max(int(100*status.Progress), shownPercent)
		progress.Advance(percent - shownPercent)
		shownPercent = percent
		return true
	}
}
