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

// checkNoSchemas keeps a schema of the new cluster from vouching for objects that it has never checked.
func (r *restorer) checkNoSchemas(ctx context.Context) error {
	return bulk.Retry(func() error {
		listed, err := r.session.Engine.FetchSchemas(ctx)
		if schemas := listed.GetSchemas(); len(schemas) > 0 {
			return fmt.Errorf("%w: it has a schema for the prefix %q; drop that, or restore into a new cluster", errNotEmpty, schemas[0].Schema.Prefix)
		} else if errors.Is(err, txn.ErrInvalid) && len(r.summary.Schemas) == 0 { // the servers are older, and need to know none
			return nil
		}
		return err
	})
}

// restoreSchemas returns once the backup's schemas are in force. The servers then check the restored objects.
func (r *restorer) restoreSchemas(ctx context.Context) error {
	if len(r.summary.Schemas) == 0 {
		return nil
	}
	return bulk.Retry(func() error {
		declared := new(wire.SchemaResponse)
		err := r.editRegistry(ctx, func(registry index.Registry) *wire.Failure {
			registry.ReplaceSchemas(r.summary.Schemas)
			declared.ChangeCount = registry.Schemas.ChangeCount
			return nil
		})
		if err == nil {
			_, err = r.session.Engine.AwaitSchemas(ctx, declared)
		}
		return err
	})
}
