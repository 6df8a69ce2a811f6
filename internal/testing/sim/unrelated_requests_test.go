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

// distantClient lets other clients act during each of its round trips, and fails after maxDistantCalls.
type distantClient struct {
	txn.Runtime
	runOtherCalls func() error
	callCount     int
}

const maxDistantCalls = 10

var errTooManyCalls = fmt.Errorf("the operation needs more than %d requests", maxDistantCalls)

func (c *distantClient) Call(ctx context.Context, request *wire.Request, options txn.CallOptions) (*wire.Response, bool, error) {
	if c.callCount++; c.callCount > maxDistantCalls {
		return nil, false, errTooManyCalls
	}
	if err := c.runOtherCalls(); err != nil {
		return nil, false, err
	}
	return c.Runtime.Call(ctx, request, options)
}

// createAndDeleteConsumers does so for count consumers other than consumerName.
func createAndDeleteConsumers(ctx context.Context, c *client, count int) (err error) {
	feed := changefeed.Client{Runtime: c}
	for index := range count {
		name := fmt.Sprint("other-", index)
		_, putErr := feed.PutConsumer(ctx, &wire.PutConsumerRequest{Consumer: &wire.Consumer{Name: name}})
		err = errors.Join(err, putErr, feed.DeleteConsumer(ctx, name))
	}
	return err
}

func TestDeletionsOfOtherConsumersDoNotStarveACreation(t *testing.T) {
	t.Parallel()
	runWithConsumerRecorder(t, func(ctx context.Context, recorder *consumerRequestRecorder, fetchVersion func() uint64) {
		distant := &distantClient{Runtime: recorder.client, runOtherCalls: func() error { return createAndDeleteConsumers(ctx, recorder.client, 3) }}
		if err := newConsumerPut(false)(ctx, changefeed.Client{Runtime: distant}); err != nil || fetchVersion() == 0 {
			t.Errorf("the creation returned %v and left the version %d, expected a consumer", err, fetchVersion())
		}
	})
}

func TestDelayedCreationOfAConsumerStaysFencedDuringOtherDeletions(t *testing.T) {
	t.Parallel()
	const deletionCount = 270 // more than the table lists
	runWithConsumerRecorder(t, func(ctx context.Context, recorder *consumerRequestRecorder, fetchVersion func() uint64) {
		err := errors.Join(newConsumerPut(false)(ctx, changefeed.Client{Runtime: recorder}), deleteTestedConsumer(ctx, changefeed.Client{Runtime: recorder.client}))
		delayed := recorder.requests[len(recorder.requests)-1]
		for step := range deletionCount {
			response, _, callErr := recorder.client.Call(ctx, delayed.CloneVT(), recorder.options)
			if err = errors.Join(err, callErr); err != nil || response.GetFeed().GetCurrentVersion() == 0 || fetchVersion() != 0 {
				t.Errorf("after %d other deletions, a copy of %v returned %v and %v, expected no change", step, delayed, response, err)
				return
			}
			other, feed := fmt.Sprint("other-", step), changefeed.Client{Runtime: recorder.client}
			_, err = feed.PutConsumer(ctx, &wire.PutConsumerRequest{Consumer: &wire.Consumer{Name: other}})
			err = errors.Join(err, feed.DeleteConsumer(ctx, other))
		}
	})
}

func TestDeclarationsOfAnotherIndexDoNotStarveACreation(t *testing.T) {
	t.Parallel()
	startSingleLeaderCluster(t).runTask(func(c *client, running *task) {
		createIndex := func(runtime txn.Runtime, name string) error {
			definition := &wire.IndexDefinition{Name: name, Fields: []string{name}}
			_, err := txn.NewEngine(runtime).CreateIndex(running, definition, func(*wire.IndexStatus) bool { return false })
			return err
		}
		recorder := &indexRequestRecorder{client: c}
		err := createIndex(&distantClient{Runtime: recorder, runOtherCalls: func() error { return createIndex(recorder, "other") }}, "slot")
		if err != nil {
			t.Errorf("the creation returned %v, expected success", err)
		}
	})
}
