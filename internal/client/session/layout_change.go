package session

import (
	"errors"
	"fmt"

	"github.com/dalmoor-freight/qgraph/internal/base/wire"
	"github.com/dalmoor-freight/qgraph/internal/client/txn"
)

// ErrChangeOutcomeUnknown accompanies the cause of a failed request about drains.
var ErrChangeOutcomeUnknown = errors.New("the outcome is unknown: the request may take effect until another drain, undrain or prefer-zones succeeds")

// SendLayoutChange sends a request about drains, so that no copy of it takes effect
// after a later one. layout is a recent one. send also reports whether an earlier copy of its request may have been applied.
func SendLayoutChange(
	layout *wire.Layout, request *wire.AdminRequest, send func(*wire.AdminRequest) (_ *wire.AdminResponse, isRepeated bool, _ error),
) (*wire.Layout, error) {
	for {
		conditional := request.CloneVT()
		conditional.ExpectedChangeCount = new(layout.GetOperatorChangeCount())
		response, isRepeated, err := send(conditional)
		switch {
		case err != nil || !response.IsOutdated:
			return response.GetLayout(), err
		case isRepeated:
			return nil, fmt.Errorf("%w: a response was lost while another command changed the cluster, so the request may have been applied and undone",
				txn.ErrUnavailable)
		}
		layout = response.Layout
	}
}
