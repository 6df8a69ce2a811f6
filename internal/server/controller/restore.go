package controller

import (
	"context"
	"errors"
	"fmt"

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
	isCurrent := layout.Restore != nil && layout.Restore.Id == request.Id
	switch {
	case isCurrent && layout.Restore.IsFinished: // a repeated or delayed request
	case request.Step == wire.RestoreStep_RESTORE_STEP_BEGIN:
		layout.Restore = &wire.Restore{Id: request.Id}
	case request.Step == wire.RestoreStep_RESTORE_STEP_CANCEL:
		if isCurrent {
			layout.Restore = nil
		}
	case request.Step != wire.RestoreStep_RESTORE_STEP_FINISH:
		return fmt.Errorf("the restore step %d is unknown", request.Step)
	case !isCurrent:
		return errors.New("the restore cannot finish, because it has not begun")
	default:
		layout.Restore.IsFinished = true
		layout.AncestorClusterIds = request.AncestorClusterIds[:min(len(request.AncestorClusterIds), wire.MaxAncestorCount)]
	}
	return nil
}
