package metadata

import (
	"context"
	"errors"
	"fmt"
	"math/rand/v2"

	"github.com/dalmoor-freight/qgraph/internal/base/wire"
	"github.com/dalmoor-freight/qgraph/internal/client/txn"
	"github.com/dalmoor-freight/qgraph/internal/net/transport"
)

// CallFunc sends request to a server. It may repeat it, at any servers.
type CallFunc func(ctx context.Context, request *wire.AdminRequest) (*wire.AdminResponse, error)

// SendChange sends a request that changes the metadata. It takes effect at most once, and no copy of it does so after a
// request that starts later. An error wraps ErrOutcomeUnknown unless the request was invalid or never sent.
func SendChange(ctx context.Context, call CallFunc, request *wire.AdminRequest) (*wire.AdminResponse, error) {
	response, err := call(ctx, &wire.AdminRequest{GetMetadataVersion: true})
	if isFailure(err, txn.ErrInvalid) {
		return nil, fmt.Errorf("the server cannot change the cluster's metadata; finish the upgrade of every server first: %w", err)
	} else if err != nil {
		return nil, err
	}
	requestID := rand.Uint64() | 1
	for {
		conditional := request.CloneVT()
		conditional.MetadataCondition = &wire.MetadataCondition{ExpectedVersion: response.MetadataVersion, RequestId: requestID}
		response, err = call(ctx, conditional)
		switch {
		case isFailure(err, txn.ErrInvalid) && mayBeReplaced(ctx, call):
			return nil, fmt.Errorf("%w; if a promotion ran meanwhile, %w", err, ErrOutcomeUnknown)
		case isFailure(err, txn.ErrInvalid):
			return nil, err
		case err != nil: // also a denial: reading the version needed the same right, which may have ended after an earlier copy
			return nil, fmt.Errorf("%w; %w", err, ErrOutcomeUnknown)
		case !response.IsOutdated:
			return response, nil
		}
	}
}

// mayBeReplaced reports whether the cluster is no primary. It then refuses every change without looking for an earlier
// copy of it, which may have been applied before a promotion.
func mayBeReplaced(ctx context.Context, call CallFunc) bool {
	response, err := call(ctx, &wire.AdminRequest{GetLayout: true})
	return err != nil || response.GetLayout().IsStandby() || response.GetLayout().IsFenced()
}

// isFailure is errors.Is that also understands a server's unconverted failure.
func isFailure(err, sentinel error) bool {
	if refused, isRefused := errors.AsType[*transport.RefusedError](err); isRefused {
		err = txn.ConvertFailure(refused.Failure)
	}
	return errors.Is(err, sentinel)
}
