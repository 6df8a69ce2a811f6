package txn

import (
	"context"
	"sync/atomic"
	"testing"
	"time"

	"github.com/dalmoor-freight/qgraph/internal/base/timeouts"
	"github.com/dalmoor-freight/qgraph/internal/base/wire"
	"github.com/dalmoor-freight/qgraph/internal/base/workcost"
)

type unreachableServer struct{ Runtime }

func (unreachableServer) GetSessionServer(ctx context.Context) (*SessionServer, error) {
	<-ctx.Done()
	return nil, ctx.Err()
}

// No transaction ends, so each slot is taken again when it expires.
func TestSilenceStartsTheWholeBacklogOnlyWithoutARecentSaturation(t *testing.T) {
	const backlogCount, silence = 1000, 4 * time.Second
	type scenario struct{ isSaturated, waitsForServer bool }
	for s, expectedRange := range map[scenario][2]int64{
		{false, true}: {backlogCount, backlogCount},
		{true, false}: {backlogCount, backlogCount},
		{true, true}:  {workcost.InitialLimit, workcost.InitialLimit * int64(silence/timeouts.Settling)},
	} {
		runModel(t, func(t *testing.T, c *modelCluster) {
			a := newAdmission(0)
			a.obeyLimit(0, workcost.MinLimit, s.isSaturated)
			client := &admissionRuntime{Runtime: unreachableServer{c}, admission: a}
			ctx, cancel := context.WithCancel(t.Context())
			defer cancel()
			var startCount atomic.Int64
			for range backlogCount {
				c.transactions.Go(func() {
					if _, err := a.admit(ctx, c, 0); err == nil {
						if startCount.Add(1); s.waitsForServer {
							_, _ = client.GetSessionServer(ctx)
						}
					}
				})
			}
			time.Sleep(silence)
			if count := startCount.Load(); count < expectedRange[0] || count > expectedRange[1] {
				t.Errorf("with %+v, %d transactions started in %v, expected %d to %d", s, count, silence, expectedRange[0], expectedRange[1])
			}
		})
	}
}

type lostServer struct{ Runtime }

func (lostServer) Call(context.Context, *wire.Request, CallOptions) (*wire.Response, bool, error) {
	return nil, true, ErrConnectionLost
}

func TestOnlyAFastServerThatIsStillConnectedCountsAsPrompt(t *testing.T) {
	type scenario struct {
		latency time.Duration
		isLost  bool
	}
	for s, expected := range map[scenario]bool{{timeouts.Tick, false}: true, {timeouts.Tick, true}: false, {timeouts.Stall, false}: false} {
		runModel(t, func(t *testing.T, c *modelCluster) {
			time.Sleep(timeouts.Tick)
			c.client.Runtime = &slowServer{Runtime: c, latency: s.latency, isSaturated: true}
			for range latencySampleCount {
				c.sendRequest()
			}
			if c.client.Runtime = (lostServer{c}); s.isLost {
				c.sendRequest()
			}
			if actual := c.admission.slots.wasServedPromptly(); actual != expected {
				t.Errorf("with %+v, wasServedPromptly returns %t, expected %t", s, actual, expected)
			}
		})
	}
}
