package backup

import (
	"context"
	"errors"
	"fmt"
	"slices"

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

// SummarizeRegistry replaces the indexes and schemas of summary by those of registry.
func SummarizeRegistry(summary *wire.BackupSummary, registry index.Registry) {
	summary.Indexes, summary.IndexReplacements = registry.ListDeclared(), registry.ListReplacements()
	summary.Schemas, summary.DroppedIndexNames = registry.ListSchemas(), registry.ListDroppedNames()
}

// checkNoIndexes keeps an index of the new cluster from refusing the backup's objects, or the name of one of its indexes.
// It also refuses servers that would ignore the pause of an expiry, or an encoding version.
func (r *restorer) checkNoIndexes(ctx context.Context) error {
	if len(r.summary.Indexes) > 0 {
		response, err := r.callAdmin(ctx, &wire.AdminRequest{GetLayout: true})
		if err != nil {
			return err
		}
		for _, listed := range slices.Concat(r.summary.Indexes, r.summary.IndexReplacements) {
			if failure := index.CheckRestorable(listed.Definition, response.GetLayout()); failure != nil {
				return txn.ConvertFailure(failure)
			}
		}
	}
	return bulk.Retry(func() error {
		statuses, err := r.session.Engine.ListIndexes(ctx)
		if len(statuses) > 0 {
			return fmt.Errorf("%w: it has the index %q; drop that, or restore into a new cluster", errNotEmpty, statuses[0].Definition.Name)
		}
		return err
	})
}

// restoreIndexes builds indexes from the restored objects, with their expiry paused. An index that the objects do not
// allow stays failed, and does not keep them from applications.
func (r *restorer) restoreIndexes(ctx context.Context, indexes []*wire.CatalogIndex) error {
	if err := r.createIndexes(ctx, indexes, r.progress); err != nil {
		return err
	}
	return r.createIndexes(ctx, r.summary.IndexReplacements, r.progress)
}

func isRefusedByIndex(err error) bool {
	return errors.Is(err, txn.ErrUniqueViolation) || errors.Is(err, txn.ErrTooLarge) || errors.Is(err, txn.ErrInvalid)
}

// createIndexes declares all indexes, so that they are built together, and waits until each is ready or has failed.
func (r *restorer) createIndexes(ctx context.Context, indexes []*wire.CatalogIndex, progress Progress) error {
	responses, errs := make([]*wire.IndexResponse, len(indexes)), make([]error, len(indexes))
	for i, listed := range indexes {
		errs[i] = bulk.Retry(func() (err error) {
			responses[i], err = r.declareIndex(ctx, listed)
			return err
		})
	}
	for i, listed := range indexes {
		var status *wire.IndexStatus
		err := errs[i]
		if err == nil {
			err = bulk.Retry(func() (err error) {
				status, err = r.session.Engine.AwaitIndex(ctx, listed.Definition, responses[i], StartBuildProgress(listed.Definition, progress))
				return err
			})
		}
		switch name := listed.Definition.Name; {
		case isRefusedByIndex(err) && r.isReplacement(listed):
			progress.Report(fmt.Sprintf("warning: the replacement of index %q cannot be built, so its former definition stays: %v", name, err))
		case isRefusedByIndex(err):
			progress.Report(fmt.Sprintf("warning: index %q cannot be built, so nothing maintains or enforces it: %v; "+
				"all objects are restored; correct them, and create the index again", name, err))
		case err != nil:
			return fmt.Errorf("restore index %q: %w", name, err)
		case status.Warning != "":
			progress.Report(fmt.Sprintf("warning: index %q: %s", name, status.Warning))
		}
	}
	return nil
}

// dropIndexes returns once no shard maintains indexes.
func (r *restorer) dropIndexes(ctx context.Context, indexes []*wire.CatalogIndex) error {
	for _, listed := range indexes {
		response := new(wire.IndexResponse)
		err := r.editRegistry(ctx, func(registry index.Registry) *wire.Failure {
			response.Id, _ = registry.DropIndex(listed.Definition.Name) // it fails only if the index is absent
			return nil
		})
		if err == nil {
			err = bulk.Retry(func() (err error) {
				if response.Indexes, err = r.session.Engine.ListIndexes(ctx); err != nil {
					return err
				}
				return r.session.Engine.AwaitDrop(ctx, listed.Definition.Name, response)
			})
		}
		if err != nil {
			return fmt.Errorf("drop index %q: %w", listed.Definition.Name, err)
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
		registry.InvalidateRequests()
		return nil
	})
}

func (r *restorer) isReplacement(listed *wire.CatalogIndex) bool {
	return slices.Contains(r.summary.IndexReplacements, listed)
}

func (r *restorer) declareIndex(ctx context.Context, listed *wire.CatalogIndex) (*wire.IndexResponse, error) {
	current, err := r.callAdmin(ctx, &wire.AdminRequest{GetLayout: true})
	if err != nil {
		return nil, err
	}
	response := new(wire.IndexResponse)
	err = r.editRegistry(ctx, func(registry index.Registry) (failure *wire.Failure) {
		restore := registry.RestoreIndex
		if r.isReplacement(listed) {
			restore = registry.RestoreReplacement
		}
		response.Id, failure = restore(listed.Definition, current.Layout)
		return failure
	})
	if err == nil {
		response.Indexes, err = r.session.Engine.ListIndexes(ctx)
	}
	return response, err
}

// StartBuildProgress returns a keepWaiting for txn.Engine.AwaitIndex, which shows the progress in percent.
func StartBuildProgress(definition *wire.IndexDefinition, progress Progress) func(*wire.IndexStatus) bool {
	progress.Start(fmt.Sprintf("building index %q (percent)", definition.Name), 100)
	shownPercent := 0
	return func(status *wire.IndexStatus) bool {
		percent := max(int(100*status.Progress), shownPercent)
		progress.Advance(percent - shownPercent)
		shownPercent = percent
		return true
	}
}
