package txn

import (
	"errors"
	"testing"

	"github.com/dalmoor-freight/qgraph/internal/base/wire"
)

func TestKeyResolutionNeedsNoRightToResolveAttempts(t *testing.T) {
	for _, expected := range []error{nil, ErrUnavailable} {
		engine, runtime := newScriptedEngine(t)
		isInDoubt := false
		runtime.intercept = func(request *wire.Request) (*wire.Response, error) {
			switch {
			case request.GetResolve() != nil:
				return newFailureResponse(wire.Code_CODE_PERMISSION_DENIED), nil
			case request.GetCommit() != nil && !isInDoubt:
				isInDoubt = true
				return newFailureResponse(wire.Code_CODE_IN_DOUBT), nil
			case isInDoubt && expected != nil:
				return newFailureResponse(wire.Code_CODE_UNAVAILABLE), nil
			}
			return nil, nil
		}
		_, isCommitted, err := engine.ResolveIdempotencyKey(t.Context(), "request")
		if isCommitted || !errors.Is(err, expected) || errors.Is(err, ErrPermissionDenied) {
			t.Errorf("got %t and %v, expected false and %v", isCommitted, err, expected)
		}
	}
}
