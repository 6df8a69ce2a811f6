package txn

import (
	"errors"
	"testing"
	"time"

	"github.com/dalmoor-freight/qgraph/internal/base/wire"
)

func TestConnectionsThatKeepBreakingEndTheTransaction(t *testing.T) {
	engine, runtime := newScriptedEngine(t)
	runtime.intercept = func(*wire.Request) (*wire.Response, error) { return nil, ErrConnectionLost }
	err := engine.Run(t.Context(), Options{}, rewriteKeys("a"))
	if !errors.Is(err, ErrUnavailable) || runtime.now < outageLimit || runtime.now > outageLimit+throttledBackoff.limit {
		t.Errorf("got %v after %v, expected %v after %v", err, runtime.now, ErrUnavailable, outageLimit)
	}
}

func TestRerunAfterALongPendingAttemptHasNoOutageTimeout(t *testing.T) {
	engine, runtime := newScriptedEngine(t)
	isResolved := false
	runtime.intercept = func(request *wire.Request) (*wire.Response, error) {
		if request.GetResolve() != nil {
			runtime.now, isResolved = runtime.now+time.Minute, true
		} else if request.GetCommit() != nil && !isResolved {
			return nil, ErrConnectionLost
		}
		return nil, nil
	}
	err := engine.Run(t.Context(), Options{}, func(tx *Tx) error {
		if tx.retries.outage.isOngoing {
			t.Error("the rerun's requests are limited, although the cluster has answered")
		}
		return rewriteKeys("a")(tx)
	})
	if err != nil || !isResolved {
		t.Errorf("got %v with isResolved %t, expected a commit after one resolved attempt", err, isResolved)
	}
}
