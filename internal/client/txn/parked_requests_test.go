package txn

import (
	"errors"
	"fmt"
	"testing"
	"time"

	"github.com/dalmoor-freight/qgraph/internal/base/wire"
	"github.com/dalmoor-freight/qgraph/internal/protocol/link"
	"github.com/dalmoor-freight/qgraph/internal/protocol/nodestate"
	"github.com/dalmoor-freight/qgraph/internal/protocol/route"
)

// The shard has no leader. For 30 s the server refuses each request, and then it reports the shard as unavailable.
func TestRefusalsToWaitForALeaderCountAsAnOutage(t *testing.T) {
	const refusalPeriod = 30 * time.Second
	unavailable := wire.NewFailure(wire.Code_CODE_UNAVAILABLE, "the shard has no reachable leader")
	checkView := func(refusal *wire.Failure) error {
		engine, runtime := newScriptedEngine(t)
		runtime.intercept = func(*wire.Request) (*wire.Response, error) {
			if runtime.now += 100 * time.Millisecond; runtime.now < refusalPeriod {
				return &wire.Response{Failure: refusal}, nil
			}
			return &wire.Response{Failure: unavailable}, nil
		}
		err := engine.Run(t.Context(), Options{ReadOnly: true}, func(tx *Tx) error {
			_, err := tx.GetMany("a")
			return err
		})
		if !errors.Is(err, ErrUnavailable) && !errors.Is(err, ErrOverloaded) {
			t.Fatalf("the view returned %v, expected %v or %v", err, ErrUnavailable, ErrOverloaded)
		}
		if runtime.now > 2*outageLimit {
			return fmt.Errorf("the view failed after %v, expected about %v: %w", runtime.now, outageLimit, err)
		}
		return nil
	}
	if err := checkView(wire.NewFailure(wire.Code_CODE_NOT_LEADER, "the server does not lead the shard")); err != nil {
		t.Fatalf("the control failed: %v", err)
	}
	state := nodestate.NewState(1, 1, &wire.Layout{})
	routes := route.NewTable(state, link.NewTable(state, nil))
	routes.MaxParkedCount = 0
	if err := checkView(routes.Park(new(route.Parking), 0)); err != nil {
		t.Fatal(err)
	}
}
