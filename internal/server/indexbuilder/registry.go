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
	var failure *wire.Failure
	response := new(wire.IndexResponse)
	registry, err := updateRegistry(ctx, engine, func(_ *txn.Tx, registry index.Registry) error {
		*response, failure = wire.IndexResponse{}, nil
		isConditional, previousLastID := request.ExpectedChangeCount != nil, registry.LastId
		switch {
		case isConditional && *request.ExpectedChangeCount != registry.ChangeCount:
			// The count has changed during this call, so earlier calls are fenced. If the index exists, the call needs no
			// write, and programs that declare it at the same time do not repeat their requests.
			response.Id = findEqualIndex(registry, request.Create)
			response.IsOutdated = response.Id == 0
			return nil
		case request.Create != nil:
			// A refused creation must not drop a failed index of its name.
			edited := index.Registry{IndexRegistry: registry.CloneVT()}
			if response.Id, failure = edited.CreateIndex(request.Create); failure == nil {
				registry.LastId, registry.Records = edited.LastId, edited.Records
			}
		case request.Drop != nil:
			response.Id, failure = registry.DropIndex(*request.Drop)
		default:
			return nil
		}
		if failure != nil && !isConditional {
			return txn.ConvertFailure(failure)
		}
		// A conditional request counts even if it changes nothing or is refused. That fences its own copies and earlier calls.
		if isConditional || request.Drop != nil || registry.LastId != previousLastID {
			registry.ChangeCount++
		}
		return nil
	})
	if err != nil {
		return nil, err
	} else if failure != nil {
		return nil, txn.ConvertFailure(failure)
	}
	response.Indexes, response.ChangeCount = registry.ListStatuses(shardCount), registry.ChangeCount
	return response, nil
}

// findEqualIndex returns the ID of the index that makes the creation of definition a no-op, or 0. definition may be nil.
func findEqualIndex(registry index.Registry, definition *wire.IndexDefinition) uint64 {
	if definition != nil {
		if id, _ := (index.Registry{IndexRegistry: registry.CloneVT()}).CreateIndex(definition); id <= registry.LastId {
			return id
		}
	}
	return 0
}
