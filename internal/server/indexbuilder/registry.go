package indexbuilder

import (
	"bytes"
	"context"
	"maps"

	"github.com/dalmoor-freight/qgraph/internal/base/cmdline"
	"github.com/dalmoor-freight/qgraph/internal/base/index"
	"github.com/dalmoor-freight/qgraph/internal/base/wire"
	"github.com/dalmoor-freight/qgraph/internal/client/txn"
)

// updateRegistry runs edit as a transaction, which writes only if the registry has changed, and returns the result.
func updateRegistry(ctx context.Context, engine *txn.Engine, edit func(*txn.Tx, index.Registry) error) (registry index.Registry, err error) {
	err = engine.Run(ctx, txn.Options{AllowSystemKeys: true}, func(tx *txn.Tx) error {
		objects, err := tx.GetMany(index.RegistryKey)
		if err != nil {
			return err
		}
		if registry, err = index.DecodeRegistry(objects[0].Value); err != nil {
			return err
		}
		previous := wire.Encode(registry.IndexRegistry)
		if err := edit(tx, registry); err != nil {
			return err
		}
		if edited := wire.Encode(registry.IndexRegistry); !bytes.Equal(edited, previous) {
			return tx.Put(index.RegistryKey, edited)
		}
		return nil
	})
	return registry, err
}

// HandleRequest records that an index is to be changed, and lists the indexes. A Builder does the rest.
func HandleRequest(
	ctx context.Context, engine *txn.Engine, shardCount uint32, clusterVersion wire.ClusterVersion, request *wire.IndexRequest,
) (*wire.IndexResponse, error) {
	if request.Schemas != nil {
		schemas, err := handleSchemaRequest(ctx, engine, shardCount, clusterVersion, request.Schemas)
		return &wire.IndexResponse{Schemas: schemas}, err
	}
	request = request.CloneVT()
	failure := index.SetShardCount(request.Create, shardCount)
	if failure != nil {
		return nil, txn.ConvertFailure(failure)
	}
	response := &wire.IndexResponse{ClusterVersion: clusterVersion}
	registry, err := updateRegistry(ctx, engine, func(_ *txn.Tx, registry index.Registry) error {
		if _, isChange := request.GetChangedName(); isChange {
			response.Id, response.IsOutdated, failure = registry.ApplyRequest(request, clusterVersion)
		}
		return nil
	})
	if err != nil {
		return nil, err
	} else if failure != nil {
		return nil, txn.ConvertFailure(failure)
	}
	// Another request about the name has been applied since the client's list, so its earlier calls are fenced. If the index
	// exists, the call needs no write, and programs that declare it at the same time do not repeat their requests.
	if response.IsOutdated && request.Create != nil && request.Drop == nil && !request.Replaces {
		response.Id = registry.FindEqualIndex(request.Create)
		response.IsOutdated, response.IsRedundant = response.Id == 0, response.Id != 0
	}
	response.Indexes, response.ChangeCount = registry.ListStatuses(shardCount), registry.ChangeCount
	return response, nil
}

// MigrateIndexes returns once it has suspended an index of an earlier release, declared its replacement, restarted
// the checks of that release's schemas, or removed values from its errors. The cluster must have wire.Version4.
func (b Builder) MigrateIndexes(ctx context.Context) error {
	_, err := updateRegistry(txn.WaiveMaintenance(ctx), b.Engine, func(tx *txn.Tx, registry index.Registry) error {
		if !registry.MigrateIndexes() && !registry.MigrateSchemas(b.ShardCount) && !registry.RemoveStoredValues() {
			return tx.Wait()
		}
		return nil
	})
	return err
}

// WaitForWarnings returns the warning or error of each index that has one, by name, once they differ from previous.
func (b Builder) WaitForWarnings(ctx context.Context, previous map[string]string) (warnings map[string]string, err error) {
	_, err = updateRegistry(ctx, b.Engine, func(tx *txn.Tx, registry index.Registry) error {
		warnings = map[string]string{}
		for _, status := range registry.ListStatuses(b.ShardCount) {
			if status.Error != "" { // it names keys, which only the list restricts to their readers
				status.Warning = "a build has failed; " + cmdline.FormatInline("index list") + " has the cause"
			}
			if name := status.Definition.Name; status.Warning != "" && warnings[name] == "" {
				warnings[name] = status.Warning
			}
		}
		if maps.Equal(warnings, previous) {
			return tx.Wait()
		}
		return nil
	})
	return warnings, err
}
