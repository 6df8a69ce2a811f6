package qgraph

import (
	"context"
	"testing"
	"time"

	"github.com/dalmoor-freight/qgraph/internal/base/wire"
	"github.com/dalmoor-freight/qgraph/internal/client/changefeed"
	"github.com/dalmoor-freight/qgraph/internal/client/txn"
	"github.com/dalmoor-freight/qgraph/internal/testing/bubble"
)

// lostLeaseRuntime answers every request with IsLeaseLost.
type lostLeaseRuntime struct{ txn.Runtime }

func (lostLeaseRuntime) Call(context.Context, *wire.Request, txn.CallOptions) (*wire.Response, bool, error) {
	return &wire.Response{Feed: &wire.FeedResponse{IsLeaseLost: true}}, true, nil
}

func (lostLeaseRuntime) GetMonotonicTime() time.Duration { return 0 }

func (lostLeaseRuntime) GetSessionServer(context.Context) (*txn.SessionServer, error) {
	return &txn.SessionServer{}, nil
}

func (lostLeaseRuntime) Sleep(ctx context.Context, duration time.Duration, _ <-chan struct{}) error {
	time.Sleep(duration)
	return ctx.Err()
}

func TestRenewalsEndWithALostLeaseButNotWithAnUnusedReceipt(t *testing.T) {
	bubble.Run(t, func(t *testing.T) {
		for _, request := range []*wire.SettleRequest{{Consumer: "jobs", Lease: 1}, {Consumer: "jobs", Receipt: 1}} {
			ctx, cancel := context.WithTimeout(t.Context(), time.Minute)
			renewLease(ctx, changefeed.Client{Runtime: lostLeaseRuntime{}}, request)
			if hasEndedEarly := ctx.Err() == nil; hasEndedEarly != (request.Lease != 0) {
				t.Errorf("the renewals of {%v} have ended before their context: %t", request, hasEndedEarly)
			}
			cancel()
		}
	})
}
