package txn

import (
	"errors"
	"fmt"
	"testing"
	"time"

	"github.com/dalmoor-freight/qgraph/internal/base/wire"
	"github.com/dalmoor-freight/qgraph/internal/testing/knownbug"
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

// runLargeView reads 100,000 objects.
func runLargeView(t *testing.T, engine *Engine) error {
	keys := make([]string, 100_000)
	for index := range keys {
		keys[index] = fmt.Sprint("key/", index)
	}
	return engine.Run(t.Context(), Options{ReadOnly: true}, func(tx *Tx) error {
		_, err := tx.GetMany(keys...)
		return err
	})
}

func TestServiceTimeOfLargeReadsIsNoOutage(t *testing.T) {
	engine, runtime := newScriptedEngine(t)
	requestCount := 0
	runtime.intercept = func(*wire.Request) (*wire.Response, error) {
		if requestCount++; requestCount%2 == 1 {
			return nil, ErrConnectionLost
		}
		runtime.now += time.Second
		return nil, nil
	}
	knownbug.ExpectFailure(t, runLargeView(t, engine))
}

func TestLargeReadsThatKeepFailingEndTheTransaction(t *testing.T) {
	engine, runtime := newScriptedEngine(t)
	runtime.intercept = func(*wire.Request) (*wire.Response, error) {
		runtime.now += time.Second
		return nil, ErrConnectionLost
	}
	if err := runLargeView(t, engine); !errors.Is(err, ErrUnavailable) || runtime.now > outageLimit+time.Second {
		t.Errorf("got %v after %v, expected %v after %v", err, runtime.now, ErrUnavailable, outageLimit)
	}
}

// The first read waits 2 s for a leader and succeeds. Then the connections keep breaking.
func TestWaitForALeaderCountsAlthoughItsRequestSucceeds(t *testing.T) {
	const leaderWait = 2 * time.Second
	engine, runtime := newScriptedEngine(t)
	runtime.intercept = func(*wire.Request) (*wire.Response, error) {
		if len(runtime.requests) > 1 {
			return nil, ErrConnectionLost
		}
		runtime.now += leaderWait
		return &wire.Response{Items: []*wire.Item{runtime.setObject("a", "", 1)}, LeaderWaitMs: uint32(leaderWait.Milliseconds())}, nil
	}
	err := engine.Run(t.Context(), Options{ReadOnly: true}, func(tx *Tx) error {
		_, firstErr := tx.Get("a")
		_, secondErr := tx.Get("b")
		return errors.Join(firstErr, secondErr)
	})
	if !errors.Is(err, ErrUnavailable) || runtime.now > outageLimit+throttledBackoff.limit {
		t.Errorf("got %v after %v, expected %v after %v", err, runtime.now, ErrUnavailable, outageLimit)
	}
	first, second := runtime.requests[0].LeaderTimeoutMs, runtime.requests[1].LeaderTimeoutMs
	if expected := (outageLimit - leaderWait).Milliseconds(); first != 0 || int64(second) != expected {
		t.Errorf("the requests have LeaderTimeoutMs %d and %d, expected 0 and %d", first, second, expected)
	}
}
