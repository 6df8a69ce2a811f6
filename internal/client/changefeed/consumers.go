package changefeed

import (
	"context"
	"errors"
	"fmt"

	"github.com/dalmoor-freight/qgraph/internal/base/wire"
	"github.com/dalmoor-freight/qgraph/internal/client/txn"
)

// ErrOutdated reports a request that has had no effect, and never will, because of its expected version.
var ErrOutdated = errors.New("qgraph: another request about the consumer has followed the expected version; list the consumers again")

// errSuperseded reports an outdated request of which an earlier copy may have applied.
var errSuperseded = errors.New("the outcome is unknown: a response was lost during other requests")

// PutConsumer creates or replaces a consumer, and returns its state.
func (c Client) PutConsumer(ctx context.Context, request *wire.PutConsumerRequest) (*wire.Consumer, error) {
	response, err := c.ChangeConsumer(ctx, &wire.FeedRequest{PutConsumer: request})
	if err != nil {
		return nil, err
	}
	return response.Consumers[0], nil
}

// DeleteConsumer removes a consumer.
func (c Client) DeleteConsumer(ctx context.Context, name string) error {
	_, err := c.ChangeConsumer(ctx, &wire.FeedRequest{DeleteConsumer: name})
	return err
}

// ListConsumers returns the consumers that the client may use, by name.
func (c Client) ListConsumers(ctx context.Context) ([]*wire.Consumer, error) {
	response, err := c.FetchConsumers(ctx)
	return response.GetConsumers(), err
}

// FetchConsumers is ListConsumers with the table's version.
func (c Client) FetchConsumers(ctx context.Context) (*wire.FeedResponse, error) {
	response, _, err := c.sendRequest(ctx, &wire.FeedRequest{ListConsumers: true})
	return response, err
}

// ChangeConsumer applies a put or a deletion at the current version, which its first request fetches.
func (c Client) ChangeConsumer(ctx context.Context, request *wire.FeedRequest) (*wire.FeedResponse, error) {
	for version := uint64(0); ; {
		response, err := c.ChangeConsumerAt(ctx, request, version)
		switch {
		case request.PutConsumer == nil && errors.Is(err, errSuperseded): // the consumer that the first request has found is gone
			return new(wire.FeedResponse), nil
		case !errors.Is(err, ErrOutdated):
			return response, err
		}
		version = response.GetCurrentVersion()
	}
}

// ChangeConsumerAt applies a put or a deletion at most once, and only if it is the first request about its consumer after
// expectedVersion. With ErrOutdated, the response may have the current version.
func (c Client) ChangeConsumerAt(ctx context.Context, request *wire.FeedRequest, expectedVersion uint64) (*wire.FeedResponse, error) {
	request = request.CloneVT()
	request.ExpectedVersion = expectedVersion
	isDeletion := request.PutConsumer == nil
	if !isDeletion {
		request.PutConsumer.RequestId = c.Runtime.DrawRandom() | 1
	}
	response, isRepeated, err := c.sendRequest(ctx, request)
	// If an earlier copy may have applied, a request with a newer version would undo what other clients have done since.
	switch mayHaveApplied := isRepeated && expectedVersion != 0; {
	case isDeletion && mayHaveApplied && errors.Is(err, txn.ErrNotFound):
		return new(wire.FeedResponse), nil
	case err != nil || response.CurrentVersion == 0:
		return response, err
	case !mayHaveApplied:
		return response, ErrOutdated
	}
	return nil, fmt.Errorf("%w: %w about consumer %q, so it may have been changed, and then changed again", txn.ErrUnavailable, errSuperseded, request.GetConsumerName())
}
