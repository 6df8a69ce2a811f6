package session

import (
	"context"
	"errors"
	"fmt"

	"github.com/dalmoor-freight/qgraph/internal/base/wire"
	"github.com/dalmoor-freight/qgraph/internal/client/txn"
)

// ErrChangeOutcomeUnknown accompanies the cause of a failed request about roles, drains or the change feed's retention.
var ErrChangeOutcomeUnknown = errors.New("the outcome is unknown: the request may take effect until another change of roles, drains or the change feed succeeds")

// SendLayoutChange sends a request about roles, drains or the change feed's retention, so that no copy of it takes effect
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

// maxLayoutReadCount bounds the session servers that readCurrentLayout tries.
const maxLayoutReadCount = 4

// readCurrentLayout reads the layout from shard 0. It replaces a session server that cannot reach that shard.
func (s *Session) readCurrentLayout(ctx context.Context) (*wire.Layout, error) {
	for readCount := 1; ; readCount++ {
		sentAt := s.GetMonotonicTime()
		response, err := s.CallAdmin(ctx, &wire.AdminRequest{GetLayout: true, IsLinearizable: true})
		if !errors.Is(err, txn.ErrUnavailable) || readCount == maxLayoutReadCount || !s.ChangeSessionServer(ctx, sentAt) {
			return response.GetLayout(), err
		}
	}
}

// SetChangeRetention starts the change feed or changes its limits. An empty retention ends it.
func (s *Session) SetChangeRetention(ctx context.Context, retention *wire.ChangeRetention) error {
	layout, err := s.readCurrentLayout(ctx)
	if err != nil {
		return err
	}
	_, err = SendLayoutChange(layout, &wire.AdminRequest{SetChangeRetention: retention},
		func(request *wire.AdminRequest) (*wire.AdminResponse, bool, error) {
			response, err := s.CallAdmin(ctx, request)
			return response, false, err
		})
	if err != nil && !errors.Is(err, txn.ErrInvalid) && !errors.Is(err, txn.ErrPermissionDenied) {
		return fmt.Errorf("%w; %w", err, ErrChangeOutcomeUnknown)
	}
	return err
}
