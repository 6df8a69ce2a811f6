package backup

import (
	"context"
	"time"

	"github.com/dalmoor-freight/qgraph/internal/base/committime"
	"github.com/dalmoor-freight/qgraph/internal/base/index"
	"github.com/dalmoor-freight/qgraph/internal/base/wire"
	"github.com/dalmoor-freight/qgraph/internal/client/snapshot"
)

// succeedSource takes over the names of the source's dropped indexes, and makes the versions of the restored objects exceed
// those in the source (H13).
func (r *restorer) succeedSource(ctx context.Context) error {
	err := r.editRegistry(ctx, func(registry index.Registry) *wire.Failure {
		registry.AddDroppedNames(r.summary.DroppedIndexNames)
		return nil
	})
	if err != nil {
		return err
	}
	response, err := r.callAdmin(ctx, &wire.AdminRequest{GetLayout: true})
	if err != nil || !response.Layout.HasVersion(wire.Version4) {
		return err
	}
	if _, err := r.callAdmin(ctx, &wire.AdminRequest{RaiseCommitClock: committime.ComputeFloor(uint64(max(time.Now().UnixMilli(), 0)))}); err != nil {
		return err
	}
	return WithBarrier(ctx, r.session, func(*snapshot.Snapshot) error { return nil }) // it raises every leader's clock
}
