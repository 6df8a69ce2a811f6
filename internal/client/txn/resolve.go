package txn

import (
	"context"
	"errors"
	"fmt"

	"github.com/dalmoor-freight/qgraph/internal/base/wire"
)

// Resolve returns the outcome of attempt, and blocks until it is known.
func (e *Engine) Resolve(ctx context.Context, attempt Attempt) (committed bool, err error) {
	_, committed, err = e.ResolveCall(ctx, attempt)
	return committed, err
}

// ResolveCall is Resolve, and also returns the result if attempt is a call that has committed.
func (e *Engine) ResolveCall(ctx context.Context, attempt Attempt) (result []byte, committed bool, err error) {
	response, err := e.fetchOutcome(ctx, attempt)
	return response.GetCall().GetValue(), response.GetCommitted(), err
}

func (e *Engine) fetchOutcome(ctx context.Context, attempt Attempt) (*wire.Response, error) {
	participants := attempt.listParticipants()
	if len(participants) == 0 {
		return nil, fmt.Errorf("%w: the attempt is the zero value", ErrInvalid)
	}
	resolve := &wire.ResolveRequest{AttemptTime: attempt.id.Time, AttemptNonce: attempt.id.Nonce, Participants: participants}
	options := CallOptions{ClusterID: attempt.clusterID}
	for retryCount := 0; ; retryCount++ {
		sessionServer, err := e.runtime.GetSessionServer(ctx)
		if err == nil && sessionServer.ClusterID != attempt.clusterID {
			return nil, &OtherClusterError{NewClusterChangedError(attempt.clusterID, sessionServer.ClusterID)}
		}
		sentAt := e.runtime.GetMonotonicTime()
		var response *wire.Response
		if err == nil {
			response, _, err = e.runtime.Call(ctx, &wire.Request{Operation: &wire.Request_Resolve{Resolve: resolve}}, options)
		}
		switch {
		case errors.Is(err, ErrConnectionLost), errors.Is(err, ErrUnavailable):
		case err != nil:
			return nil, err
		case response.Failure == nil:
			return response, nil
		case response.Failure.Code == wire.Code_CODE_IN_DOUBT, response.Failure.Code == wire.Code_CODE_UNAVAILABLE:
			options.Detour = e.runtime.FindDetour(ctx, response.Failure.UnreachableReplicas, sentAt)
			if retryCount > 0 && options.Detour == "" {
				e.runtime.ChangeSessionServer(ctx, sentAt)
			}
		case response.Failure.Code != wire.Code_CODE_RETRY && response.Failure.Code != wire.Code_CODE_OVERLOADED:
			return nil, ConvertFailure(response.Failure)
		}
		if err := e.backOff(ctx, throttledBackoff, retryCount); err != nil {
			return nil, err
		}
	}
}

// OtherClusterError means that an attempt cannot be resolved, because the client has left its cluster.
type OtherClusterError struct{ error }

func (e *OtherClusterError) Unwrap() error { return e.error }
