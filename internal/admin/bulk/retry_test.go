package bulk

import (
	"errors"
	"testing"

	"github.com/dalmoor-freight/qgraph/internal/base/wire"
	"github.com/dalmoor-freight/qgraph/internal/client/txn"
	"github.com/dalmoor-freight/qgraph/internal/testing/bubble"
)

func TestRetryDoesNotWaitForAnUpgrade(t *testing.T) {
	bubble.Run(t, func(t *testing.T) {
		callCount := 0
		err := Retry(func() error {
			callCount++
			return txn.ConvertFailure(wire.NewGroupRefusal().Failure)
		})
		if !errors.Is(err, txn.ErrUnavailable) || callCount != 1 {
			t.Errorf("got %v after %d calls, expected the refusal after 1", err, callCount)
		}
	})
}
