package controller

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"time"

	"github.com/dalmoor-freight/qgraph/internal/base/wire"
)

// promoteCluster declares that the cluster replaces its ancestors, starts the fencing of its source, and returns once every
// server that answers has saved the layout. A server that has not only keeps the ancestors' clients away for longer.
func (c *Controller) promoteCluster(ctx context.Context, promotion *wire.Promotion) (*wire.Layout, error) {
	layout, err := c.editLayout(ctx, func(layout *wire.Layout) error { return applyPromotion(layout, promotion, time.Now()) })
	if err == nil {
		c.callAll(ctx, layout, &wire.AdminRequest{MergeLayout: layout})
	}
	return layout, err
}

func applyPromotion(layout *wire.Layout, promotion *wire.Promotion, now time.Time) error {
	switch {
	case layout.IsRestoring():
		return errors.New(wire.UnfinishedRestoreMessage)
	case len(layout.AncestorClusterIds) == 0:
		return errors.New("the cluster was not restored from a backup, so it replaces no other")
	case layout.Restore.GetId() != promotion.RestoreId:
		return errors.New("another backup has been restored since the promotion was requested")
	case !layout.HasVersion(wire.Version3):
		return fmt.Errorf("a promotion needs cluster version %d; upgrade every server first", wire.Version3)
	case layout.Restore.GetIsPromoted():
		return nil
	case layout.RefusesWrites():
		return errors.New(layout.DescribeRefusal())
	}
	source := cmp.Or(layout.Restore.GetSource(), &wire.RemoteCluster{Id: layout.AncestorClusterIds[0], AncestorIds: layout.AncestorClusterIds[1:]})
	role := cmp.Or(layout.ClusterRole, new(wire.ClusterRole))
	layout.MakePrimary(role, layout.ComputeNextTerm(source.Term, now), &wire.Succession{Former: source, IsRestored: true})
	role.ChangeCount, role.RequestId = role.ChangeCount+1, 0
	layout.ClusterRole, layout.Restore = role, &wire.Restore{Id: promotion.RestoreId, IsFinished: true, IsPromoted: true}
	return nil
}
