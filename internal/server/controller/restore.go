package controller

import (
	"context"
	"errors"
	"fmt"
	"slices"

	"github.com/dalmoor-freight/qgraph/internal/base/wire"
)

// changeRestore commits a step of a restore, and returns once every server that answers has saved the layout.
// The others get it from their peers when they reconnect.
func (c *Controller) changeRestore(ctx context.Context, request *wire.RestoreRequest) (*wire.Layout, error) {
	layout, err := c.editLayout(ctx, func(layout *wire.Layout) error { return applyRestoreStep(layout, request) })
	if err == nil {
		c.callAll(ctx, layout, &wire.AdminRequest{MergeLayout: layout})
	}
	return layout, err
}

func applyRestoreStep(layout *wire.Layout, request *wire.RestoreRequest) error {
	isCurrent, isPromoted := layout.Restore != nil && layout.Restore.Id == request.Id, layout.Restore.GetIsPromoted()
	switch {
	case isCurrent && layout.Restore.IsFinished: // a repeated or delayed request
	case layout.IsStandby() || layout.IsFrozen():
		return errors.New(layout.DescribeRefusal())
	case request.Step == wire.RestoreStep_RESTORE_STEP_BEGIN:
		layout.Restore = &wire.Restore{Id: request.Id, IsPromoted: isPromoted, Source: layout.Restore.GetSource()}
	case request.Step == wire.RestoreStep_RESTORE_STEP_CANCEL:
		if isCurrent {
			layout.Restore = &wire.Restore{IsFinished: true, IsPromoted: isPromoted, Source: layout.Restore.Source} // without the ID, which may begin again
		}
	case request.Step != wire.RestoreStep_RESTORE_STEP_FINISH:
		return fmt.Errorf("the restore step %d is unknown", request.Step)
	case !isCurrent:
		return errors.New("the restore cannot finish, because it has not begun")
	case slices.Index(request.AncestorClusterIds, layout.ClusterId) == 0: // its own backup makes the cluster no copy, and undoes no promotion
		layout.Restore.IsFinished = true
	default:
		layout.Restore = &wire.Restore{Id: request.Id, IsFinished: true, Source: request.Source}
		setAncestors(layout, request.AncestorClusterIds)
	}
	return nil
}
