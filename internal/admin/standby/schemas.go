package standby

import (
	"context"

	"github.com/dalmoor-freight/qgraph/internal/admin/bulk"
	"github.com/dalmoor-freight/qgraph/internal/base/index"
	"github.com/dalmoor-freight/qgraph/internal/base/wire"
	"github.com/dalmoor-freight/qgraph/internal/client/txn"
)

// enforceSchemas returns once the primary's schemas are in force. It follows the last cut, because no schema checks
// the copied changes. For the same reason, the objects are checked again against a schema that the standby already has.
// It also takes over the names of the primary's dropped indexes.
func (s controlStore) enforceSchemas(ctx context.Context) error {
	declared := new(wire.SchemaResponse)
	err := s.editRegistry(ctx, func(tx *txn.Tx, own index.Registry) error {
		primary, err := readRegistry(tx, shadowRegistryKey)
		if err == nil {
			own.AddDroppedNames(primary.ListDroppedNames())
			own.ReplaceSchemas(nil)
			own.ReplaceSchemas(primary.ListSchemas())
			declared.ChangeCount = own.Schemas.GetChangeCount()
		}
		return err
	})
	if err != nil {
		return err
	}
	return bulk.Retry(func() error {
		_, err := s.Engine.AwaitSchemas(ctx, declared)
		return err
	})
}
