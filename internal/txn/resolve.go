package txn

import (
	"context"
	"errors"
	"fmt"

	"github.com/dalmoor-freight/qgraph/internal/wire"
)

// Resolve returns the outcome of attempt, and blocks until it is known.
func (e *Engine) Resolve(ctx context.Context, attempt Attempt) (committed bool, err error) {
	participants := attempt.listParticipants()
	if len(participants) == 0 {
		return false, fmt.Errorf("%w: the attempt is the zero value", ErrInvalid)
	}
	resolve := &wire.ResolveRequest{AttemptTime: attempt.id.Time, AttemptNonce: attempt.id.Nonce, Participants: participants}
	for retryCount := 0; ; retryCount++ {
		home, err := e.runtime.GetHome(ctx)
		if err == nil && home.ClusterID != attempt.clusterID {
			return false, NewClusterChangedError(attempt.clusterID, home.ClusterID)
		}
		sentAt := e.runtime.GetMonotonicTime()
		var response *wire.Response
		if err == nil {
			response, _, err = e.runtime.Call(ctx, &wire.Request{Resolve: resolve}, CallOptions{ClusterID: attempt.clusterID})
		}
		switch {
		case errors.Is(err, ErrConnectionLost), errors.Is(err, ErrUnavailable):
		case err != nil:
			return false, err
		case response.Failure == nil:
			return response.Committed, nil
		case response.Failure.Code == wire.Code_CODE_IN_DOUBT, response.Failure.Code == wire.Code_CODE_UNAVAILABLE:
			if retryCount > 0 {
				e.runtime.ChangeHome(ctx, sentAt)
			}
		case response.Failure.Code != wire.Code_CODE_RETRY && response.Failure.Code != wire.Code_CODE_OVERLOADED:
			return false, ConvertFailure(response.Failure)
		}
		if err := e.backOff(ctx, resolveBackoff, retryCount); err != nil {
			return false, err
		}
	}
}
