package standby

import (
	"context"
	"slices"
	"time"

	"github.com/dalmoor-freight/qgraph/internal/admin/bulk"
	"github.com/dalmoor-freight/qgraph/internal/base/index"
	"github.com/dalmoor-freight/qgraph/internal/base/wire"
	"github.com/dalmoor-freight/qgraph/internal/client/txn"
)

// An index may refuse objects, and only one that is ready is known to accept those of a cut. So a standby drops an index
// before it applies a cut in which that is not ready, and declares it after it has applied one in which it is.

const (
	shadowRegistryKey = shadowPrefix + index.RegistryKey
	indexPollInterval = 50 * time.Millisecond
)

func readRegistry(tx *txn.Tx, key string) (index.Registry, error) {
	value, err := readValue(tx, key)
	if err != nil {
		return index.Registry{}, err
	}
	return index.DecodeRegistry(value)
}

func listReadyIndexes(registry index.Registry) []*wire.CatalogIndex {
	return slices.DeleteFunc(registry.ListDeclared(), func(listed *wire.CatalogIndex) bool { return listed.State != wire.IndexState_INDEX_STATE_READY })
}

// isSameIndex compares definitions of two clusters, whose shard counts may differ.
func isSameIndex(first, second *wire.IndexDefinition) bool {
	if first = first.CloneVT(); first.PartitionBy != "" {
		first.PartitionCount = second.PartitionCount
	}
	return wire.Equal(first, second)
}

// editRegistry stores the standby's registry if edit changes it.
func (s controlStore) editRegistry(ctx context.Context, edit func(tx *txn.Tx, own index.Registry) error) error {
	return s.runAsOwner(ctx, func(tx *txn.Tx) error {
		own, err := readRegistry(tx, index.RegistryKey)
		if err != nil {
			return err
		}
		previous := own.CloneVT()
		if err := edit(tx, own); err != nil || wire.Equal(previous, own.IndexRegistry) {
			return err
		}
		return tx.Put(index.RegistryKey, wire.Encode(own.IndexRegistry))
	})
}

// dropOtherIndexes returns once the standby maintains no index but those of kept.
func (s controlStore) dropOtherIndexes(ctx context.Context, kept []*wire.CatalogIndex) error {
	layout, err := s.fetchLayout(ctx)
	if err != nil {
		return err
	}
	err = s.editRegistry(ctx, func(_ *txn.Tx, own index.Registry) error {
		for _, record := range own.Records {
			isKept := slices.ContainsFunc(kept, func(listed *wire.CatalogIndex) bool {
				return isSameIndex(index.AdaptDefinition(listed.Definition, layout), record.Definition)
			})
			record.IsDropped = record.IsDropped || !isKept
		}
		return nil
	})
	if err != nil {
		return err
	}
	_, err = s.waitForIndexes(ctx, func(status *wire.IndexStatus) bool { return status.State == wire.IndexState_INDEX_STATE_DROPPING })
	return err
}

// declareIndexes declares those of the primary's indexes that selectIndexes returns. It declares a failed one again: its
// build may have seen a partly applied cut.
func (s controlStore) declareIndexes(ctx context.Context, selectIndexes func(index.Registry) []*wire.CatalogIndex) error {
	layout, err := s.fetchLayout(ctx)
	if err != nil {
		return err
	}
	return s.editRegistry(ctx, func(tx *txn.Tx, own index.Registry) error {
		primary, err := readRegistry(tx, shadowRegistryKey)
		if err != nil {
			return err
		}
		for _, listed := range selectIndexes(primary) {
			id, failure := own.RestoreIndex(listed.Definition, layout)
			if failure.GetCode() == wire.Code_CODE_TOO_LARGE { // dropped indexes still count, so a later call succeeds
				continue
			} else if failure != nil {
				return txn.ConvertFailure(failure)
			}
			own.FindRecord(id).IsExpiryPaused = primary.FindRecord(listed.Id).IsExpiryPaused // a standby expires nothing
		}
		return nil
	})
}

// declareReplacements declares the primary's unfinished replacements, after declareIndexes has declared what they replace.
func (s controlStore) declareReplacements(ctx context.Context) error {
	layout, err := s.fetchLayout(ctx)
	if err != nil {
		return err
	}
	return s.editRegistry(ctx, func(tx *txn.Tx, own index.Registry) error {
		primary, err := readRegistry(tx, shadowRegistryKey)
		if err != nil {
			return err
		}
		for _, listed := range primary.ListReplacements() {
			if _, failure := own.RestoreReplacement(listed.Definition, layout); failure != nil {
				return txn.ConvertFailure(failure)
			}
			isExpiryPaused := primary.FindRecord(primary.FindRecord(listed.Id).ReplacedId).GetIsExpiryPaused()
			for _, record := range own.Records {
				if record.Definition.Name == listed.Definition.Name {
					record.IsExpiryPaused = isExpiryPaused
				}
			}
		}
		return nil
	})
}

func (c *Cluster) listIndexes(ctx context.Context) (statuses []*wire.IndexStatus, err error) {
	err = bulk.Retry(func() (err error) {
		statuses, err = c.Engine.ListIndexes(ctx)
		return err
	})
	return statuses, err
}

// waitForIndexes returns the indexes once none of them isAwaited.
func (c *Cluster) waitForIndexes(ctx context.Context, isAwaited func(*wire.IndexStatus) bool) ([]*wire.IndexStatus, error) {
	for {
		statuses, err := c.listIndexes(ctx)
		if err != nil || !slices.ContainsFunc(statuses, isAwaited) {
			return statuses, err
		}
		if err := c.Sleep(ctx, indexPollInterval, nil); err != nil {
			return nil, err
		}
	}
}
