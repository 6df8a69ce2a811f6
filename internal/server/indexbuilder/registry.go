package indexbuilder

import (
	"bytes"
	"context"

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

// HandleRequest records that an index is to be created or dropped, and lists the indexes. A Builder does the rest.
func HandleRequest(ctx context.Context, engine *txn.Engine, shardCount uint32, request *wire.IndexRequest) (*wire.IndexResponse, error) {
	response := new(wire.IndexResponse)
	registry, err := updateRegistry(ctx, engine, func(_ *txn.Tx, registry index.Registry) error {
		*response = wire.IndexResponse{IsOutdated: request.ExpectedChangeCount != nil && *request.ExpectedChangeCount != registry.ChangeCount}
		if response.IsOutdated {
			return nil
		}
		var failure *wire.Failure
		previousLastID := registry.LastId
		if request.Create != nil {
			response.Id, failure = registry.CreateIndex(request.Create)
		} else if request.Drop != nil {
			response.Id, failure = registry.DropIndex(*request.Drop)
		}
		if failure != nil {
			return txn.ConvertFailure(failure)
		}
		if request.Drop != nil || registry.LastId != previousLastID {
			registry.ChangeCount++
		}
		return nil
	})
	if err != nil {
		return nil, err
	}
	response.Indexes, response.ChangeCount = registry.ListStatuses(shardCount), registry.ChangeCount
	return response, nil
}
