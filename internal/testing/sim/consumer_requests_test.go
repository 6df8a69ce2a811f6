package sim

import (
	"context"
	"errors"
	"testing"
	"time"

	"github.com/dalmoor-freight/qgraph/internal/base/wire"
	"github.com/dalmoor-freight/qgraph/internal/client/changefeed"
	"github.com/dalmoor-freight/qgraph/internal/client/txn"
)

// consumerRequestRecorder keeps a copy of each request.
type consumerRequestRecorder struct {
	*client
	requests []*wire.Request
	options  txn.CallOptions // of the last request
	// afterChange, unless it is nil, follows the next request that is not refused for its version. That response is then lost.
	afterChange func()
}

func (r *consumerRequestRecorder) Call(ctx context.Context, request *wire.Request, options txn.CallOptions) (*wire.Response, bool, error) {
	r.requests, r.options = append(r.requests, request.CloneVT()), options
	response, isSent, err := r.client.Call(ctx, request, options)
	if afterChange := r.afterChange; afterChange != nil && err == nil && response.Failure == nil && response.Feed.GetCurrentVersion() == 0 {
		r.afterChange = nil
		afterChange()
		return nil, true, txn.ErrConnectionLost
	}
	return response, isSent, err
}

// consumerChange is a call about one consumer.
type consumerChange func(context.Context, changefeed.Client) error

func newConsumerPut(replaces bool) consumerChange {
	return func(ctx context.Context, c changefeed.Client) error {
		_, err := c.PutConsumer(ctx, &wire.PutConsumerRequest{Replaces: replaces, Consumer: &wire.Consumer{Name: consumerName}})
		return err
	}
}

func deleteTestedConsumer(ctx context.Context, c changefeed.Client) error {
	return c.DeleteConsumer(ctx, consumerName)
}

// runWithConsumerRecorder passes run a function that returns the version of the consumer, or 0 if it is absent.
func runWithConsumerRecorder(t *testing.T, run func(ctx context.Context, recorder *consumerRequestRecorder, fetchVersion func() uint64)) {
	s := startSingleLeaderCluster(t)
	s.changeLayout(func(layout *wire.Layout) {
		layout.ChangeRetention = &wire.ChangeRetention{MaxAgeMs: uint64(time.Hour.Milliseconds()), MaxBytes: 1 << 30}
	})
	s.runFor(2 * time.Second)
	s.runTask(func(c *client, running *task) {
		run(running, &consumerRequestRecorder{client: c}, func() uint64 {
			consumers, err := changefeed.Client{Runtime: c}.ListConsumers(running)
			if err != nil {
				t.Error(err)
			}
			return append(consumers, nil)[0].GetVersion()
		})
	})
}

func TestDelayedConsumerRequestsUndoNoLaterOne(t *testing.T) {
	t.Parallel()
	create, reset := newConsumerPut(false), newConsumerPut(true)
	runWithConsumerRecorder(t, func(ctx context.Context, recorder *consumerRequestRecorder, fetchVersion func() uint64) {
		var previousVersion uint64
		for step, change := range []consumerChange{create, reset, reset, deleteTestedConsumer, create, deleteTestedConsumer, reset} {
			err := change(ctx, changefeed.Client{Runtime: recorder})
			expectedVersion := fetchVersion()
			if err != nil || expectedVersion == previousVersion {
				t.Errorf("step %d returned %v and left the version %d, expected a change", step, err, expectedVersion)
				return
			}
			for _, request := range recorder.requests {
				_, _, err := recorder.client.Call(ctx, request.CloneVT(), recorder.options)
				if actualVersion := fetchVersion(); err != nil || actualVersion != expectedVersion {
					t.Errorf("after step %d, a copy of %v returned %v and left the version %d, expected %d", step, request, err, actualVersion, expectedVersion)
					return
				}
			}
			previousVersion = expectedVersion
		}
	})
}

func TestConsumerRequestWithALostResponseAppliesOnce(t *testing.T) {
	t.Parallel()
	create, reset := newConsumerPut(false), newConsumerPut(true)
	runWithConsumerRecorder(t, func(ctx context.Context, recorder *consumerRequestRecorder, fetchVersion func() uint64) {
		for step, test := range []struct {
			change, otherChange consumerChange // another client makes otherChange before the repetition
			expectedErr         error
		}{
			{create, deleteTestedConsumer, txn.ErrUnavailable},
			{create, nil, nil},
			{reset, nil, nil},
			{reset, reset, txn.ErrUnavailable},
			{deleteTestedConsumer, create, nil},
			{deleteTestedConsumer, nil, nil},
		} {
			var expectedVersion uint64
			var otherErr error
			recorder.afterChange = func() {
				if test.otherChange != nil {
					otherErr = test.otherChange(ctx, changefeed.Client{Runtime: recorder.client})
				}
				expectedVersion = fetchVersion()
			}
			err := test.change(ctx, changefeed.Client{Runtime: recorder})
			if actualVersion := fetchVersion(); !errors.Is(err, test.expectedErr) || otherErr != nil || actualVersion != expectedVersion {
				t.Errorf("step %d returned %v and %v, and left the version %d; expected %v and %d", step, err, otherErr, actualVersion, test.expectedErr, expectedVersion)
			}
		}
	})
}
