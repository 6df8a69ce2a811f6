package indexbuilder

import (
	"context"

	"github.com/dalmoor-freight/qgraph/internal/base/index"
	"github.com/dalmoor-freight/qgraph/internal/base/wire"
	"github.com/dalmoor-freight/qgraph/internal/client/txn"
)

// RaiseChangeCounts precedes HandleRequest, so that a promoted cluster accepts no expected version of another one.
func RaiseChangeCounts(ctx context.Context, engine *txn.Engine, layout *wire.Layout) error {
	if !layout.HasBeenPromoted() || layout.RefusesWrites() || !layout.HasVersion(wire.Version4) {
		return nil
	}
	_, err := updateRegistry(ctx, engine, func(_ *txn.Tx, registry index.Registry) error {
		registry.RaiseChangeCounts(layout.ClusterRole.GetTerm())
		return nil
	})
	return err
}
