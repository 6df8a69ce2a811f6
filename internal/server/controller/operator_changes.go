package controller

import (
	"cmp"
	"context"
	"errors"

	"google.golang.org/protobuf/proto"

	"github.com/dalmoor-freight/qgraph/internal/base/wire"
)

// ErrOutdated reports a request that had no effect, because of its AdminRequest.expected_change_count.
var ErrOutdated = errors.New("another command has changed the cluster since the request was made")

// editForOperator is editLayout for a request that a later one can undo. Unless expectedCount is nil, edit may change
// only a layout with that OperatorChangeCount. Any other result than ErrOutdated or ErrUnavailable then raises the count,
// so that no delayed copy of this request or of an earlier one takes effect.
func (c *Controller) editForOperator(ctx context.Context, expectedCount *uint64, edit func(*wire.Layout) error) (*wire.Layout, error) {
	var refusal error
	layout, err := c.editLayout(ctx, func(layout *wire.Layout) error {
		edited := layout.CloneVT()
		refusal = edit(edited)
		switch isChanged := refusal == nil && !wire.Equal(edited, layout); {
		case isChanged && expectedCount != nil && *expectedCount != layout.OperatorChangeCount:
			refusal = ErrOutdated
		case isChanged:
			proto.Reset(layout)
			proto.Merge(layout, edited)
			layout.OperatorChangeCount++
		case expectedCount != nil:
			layout.OperatorChangeCount++
		}
		return nil
	})
	if err != nil || refusal == nil || errors.Is(refusal, ErrOutdated) {
		return layout, cmp.Or(err, refusal)
	}
	return nil, refusal
}
