package txn

import (
	"errors"
	"testing"
	"time"

	"github.com/dalmoor-freight/qgraph/internal/base/timeouts"
	"github.com/dalmoor-freight/qgraph/internal/base/wire"
)

// The first outage keeps an attempt pending for outageLimit. The second begins when that attempt has been aborted.
func TestRerunInASecondOutageFailsWithinTheSettlingTime(t *testing.T) {
	engine, runtime := newScriptedEngine(t)
	var resolvedAt time.Duration
	runtime.intercept = func(request *wire.Request) (*wire.Response, error) {
		if resolvedAt != 0 || request.GetCommit() != nil {
			return nil, ErrConnectionLost
		}
		if request.GetResolve() != nil {
			runtime.now += outageLimit
			resolvedAt = runtime.now
		}
		return nil, nil
	}
	err := engine.Run(t.Context(), Options{}, func(tx *Tx) error {
		if resolvedAt == 0 {
			return rewriteKeys("a")(tx)
		}
		return rewriteKeys("uncached")(tx)
	})
	elapsed, limit := runtime.now-resolvedAt, timeouts.Settling+throttledBackoff.limit
	if t.Logf("the rerun took %v", elapsed); !errors.Is(err, ErrUnavailable) || resolvedAt == 0 || elapsed > limit {
		t.Errorf("got %v, %v after the outcome at %v; expected %v within %v", err, elapsed, resolvedAt, ErrUnavailable, limit)
	}
}
