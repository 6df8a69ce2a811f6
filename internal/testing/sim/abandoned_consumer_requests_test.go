package sim

import (
	"context"
	"errors"
	"fmt"
	"testing"

	"github.com/dalmoor-freight/qgraph/internal/base/wire"
	"github.com/dalmoor-freight/qgraph/internal/client/changefeed"
	"github.com/dalmoor-freight/qgraph/internal/client/txn"
)

// consumerRequestDelayer stores a request that can change a consumer instead of sending it, and reports a timeout.
type consumerRequestDelayer struct {
	*client
	request *wire.Request
	options txn.CallOptions
}

func (d *consumerRequestDelayer) Call(ctx context.Context, request *wire.Request, options txn.CallOptions) (*wire.Response, bool, error) {
	if request.GetFeed().GetExpectedVersion() == 0 {
		return d.client.Call(ctx, request, options)
	}
	d.request, d.options = request.CloneVT(), options
	return nil, true, context.DeadlineExceeded
}

// abandonedConsumerCall is a call that times out, and whose request arrives after laterChange has returned expectedErr.
type abandonedConsumerCall struct {
	hasConsumer         bool
	change, laterChange consumerChange
	expectedErr         error
}

// checkFence returns an error if the abandoned request changes the consumer.
func (c abandonedConsumerCall) checkFence(t *testing.T) (violation error) {
	runWithConsumerRecorder(t, func(ctx context.Context, recorder *consumerRequestRecorder, fetchVersion func() uint64) {
		feed, delayer := changefeed.Client{Runtime: recorder.client}, &consumerRequestDelayer{client: recorder.client}
		var creationErr error
		if c.hasConsumer {
			creationErr = newConsumerPut(false)(ctx, feed)
		}
		abandonedErr, laterErr := c.change(ctx, changefeed.Client{Runtime: delayer}), c.laterChange(ctx, feed)
		if creationErr != nil || delayer.request == nil || !errors.Is(laterErr, c.expectedErr) {
			t.Errorf("the calls returned %v, %v and %v, expected nil, a timeout and %v", creationErr, abandonedErr, laterErr, c.expectedErr)
			return
		}
		expectedVersion := fetchVersion()
		if _, _, err := recorder.client.Call(ctx, delayer.request, delayer.options); err != nil {
			t.Error(err)
		}
		if actualVersion := fetchVersion(); actualVersion != expectedVersion {
			violation = fmt.Errorf("the abandoned request changed the consumer's version from %d to %d", expectedVersion, actualVersion)
		}
	})
	return violation
}

func TestRepeatedCallFencesAnAbandonedConsumerRequest(t *testing.T) {
	t.Parallel()
	create, reset := newConsumerPut(false), newConsumerPut(true)
	for name, call := range map[string]abandonedConsumerCall{
		"create": {false, create, create, nil},
		"reset":  {true, reset, reset, nil},
		"delete": {true, deleteTestedConsumer, deleteTestedConsumer, nil},
	} {
		t.Run(name, func(t *testing.T) {
			if err := call.checkFence(t); err != nil {
				t.Error(err)
			}
		})
	}
}

func TestCallWithoutEffectFencesAnAbandonedConsumerRequest(t *testing.T) {
	t.Parallel()
	create, reset := newConsumerPut(false), newConsumerPut(true)
	for name, call := range map[string]abandonedConsumerCall{
		"create": {false, create, deleteTestedConsumer, txn.ErrNotFound},
		"reset":  {true, reset, create, nil},
		"delete": {true, deleteTestedConsumer, create, nil},
	} {
		t.Run(name, func(t *testing.T) {
			if err := call.checkFence(t); err != nil {
				t.Error(err)
			}
		})
	}
}

// consumerRequestDropper loses the first request that can change a consumer, and runs duringLoss meanwhile.
type consumerRequestDropper struct {
	*client
	duringLoss func()
}

func (d *consumerRequestDropper) Call(ctx context.Context, request *wire.Request, options txn.CallOptions) (*wire.Response, bool, error) {
	if duringLoss := d.duringLoss; duringLoss != nil && request.GetFeed().GetExpectedVersion() != 0 {
		d.duringLoss = nil
		duringLoss()
		return nil, true, txn.ErrConnectionLost
	}
	return d.client.Call(ctx, request, options)
}

func TestLostDeletionOfAConsumerAppliesAfterACallWithoutEffect(t *testing.T) {
	t.Parallel()
	runWithConsumerRecorder(t, func(ctx context.Context, recorder *consumerRequestRecorder, fetchVersion func() uint64) {
		create := func() {
			if err := newConsumerPut(false)(ctx, changefeed.Client{Runtime: recorder.client}); err != nil {
				t.Error(err)
			}
		}
		create()
		err := deleteTestedConsumer(ctx, changefeed.Client{Runtime: &consumerRequestDropper{recorder.client, create}})
		if version := fetchVersion(); err != nil || version != 0 {
			t.Errorf("the deletion returned %v and left the version %d, expected no consumer", err, version)
		}
	})
}
