package controller

import (
	"context"
	"fmt"

	"github.com/dalmoor-freight/qgraph/internal/base/committime"
	"github.com/dalmoor-freight/qgraph/internal/base/wire"
)

// raiseCommitClockToTerm follows every edit of the layout. So a promotion has its jump in the same layout (H13), and one of
// an earlier cluster version gets it with the upgrade.
func (c *Controller) raiseCommitClockToTerm(layout *wire.Layout) {
	if layout.HasBeenPromoted() && layout.HasVersion(wire.Version4) {
		layout.RaiseCommitClock(c.Node.GetClusterTime(), committime.ComputeFloor(layout.ClusterRole.GetTerm()))
	}
}

// raiseCommitClock returns once every server that answers has a base of at least the microsecond floor.
func (c *Controller) raiseCommitClock(ctx context.Context, floor uint64) (*wire.Layout, error) {
	const maxFloor = committime.MaxFloor + committime.MaxFloor/8 // a primary's clock runs on from committime.MaxFloor
	layout, err := c.editLayout(ctx, func(layout *wire.Layout) error {
		switch {
		case !layout.HasVersion(wire.Version4):
			return fmt.Errorf("raising the commit clock needs cluster version %d; upgrade every server first", wire.Version4)
		case floor > maxFloor:
			return fmt.Errorf("the commit clock cannot be raised to %d, which exceeds %d", floor, uint64(maxFloor))
		}
		layout.RaiseCommitClock(c.Node.GetClusterTime(), floor)
		return nil
	})
	if err == nil {
		c.callAll(ctx, layout, &wire.AdminRequest{MergeLayout: layout})
	}
	return layout, err
}
