// Package changefeed is the client of the change feed. It repeats requests that a failover has interrupted; all other
// logic is in the servers.
//
// The package starts no goroutine and blocks only inside a txn.Runtime, so the simulator runs it.
package changefeed

import (
	"context"
	"errors"
	"fmt"
	"math"
	"time"

	"github.com/dalmoor-freight/qgraph/internal/base/feedcursor"
	"github.com/dalmoor-freight/qgraph/internal/base/keyspace"
	"github.com/dalmoor-freight/qgraph/internal/base/wire"
	"github.com/dalmoor-freight/qgraph/internal/client/txn"
)

const (
	// A request is repeated until it has failed for retryTimeout.
	retryTimeout  = 2500 * time.Millisecond
	minRetryDelay = 5 * time.Millisecond
	maxRetryDelay = 250 * time.Millisecond
	// releaseTimeout bounds the release of a lease whose caller has given up.
	releaseTimeout = time.Second
)

// ErrLeaseLost reports that a batch's transactions have been, or will be, delivered again.
var ErrLeaseLost = errors.New("qgraph: the lease of the batch has ended, so its transactions are delivered again")

// Client sends requests of the change feed.
type Client struct{ Runtime txn.Runtime }

// ConvertDuration returns duration in the milliseconds of a request.
func ConvertDuration(duration time.Duration) uint32 {
	return uint32(min(max(duration+time.Millisecond-1, duration, 0).Milliseconds(), math.MaxUint32))
}

// ConvertSince returns the wire.ReadFeedRequest.SinceUs of since, which may be zero.
func ConvertSince(since time.Time) int64 {
	if since.IsZero() {
		return 0
	}
	return max(since.Add(time.Microsecond-1).UnixMicro(), 1)
}

// ReadPage returns the transactions after request.After.
func (c Client) ReadPage(ctx context.Context, request *wire.ReadFeedRequest) (*wire.FeedPage, error) {
	if request.After == feedcursor.Latest && request.WaitMs > 0 { // a repetition during the wait would start at a later position
		first := request.CloneVT()
		first.WaitMs = 0
		page, err := c.ReadPage(ctx, first)
		if err != nil || len(page.Transactions) > 0 {
			return page, err
		}
		request = request.CloneVT()
		request.After = page.Cursor
	}
	response, _, err := c.sendRequest(ctx, &wire.FeedRequest{Read: request})
	return decodePage(response, err)
}

// ReadRange passes each page from request.After through request.Through to visit, also an empty one. The ranges of different
// partitions or times may be read concurrently.
func (c Client) ReadRange(ctx context.Context, request *wire.ReadFeedRequest, visit func(*wire.FeedPage) error) error {
	for request = request.CloneVT(); ; {
		page, err := c.ReadPage(ctx, request)
		if err != nil {
			return err
		}
		request.After = page.Cursor
		hasMore := page.HasMore
		if err := visit(page); err != nil || !hasMore {
			return err
		}
	}
}

// ReceiveBatch leases a consumer's next transactions, if there are any. It sets request.Receipt if that is 0.
func (c Client) ReceiveBatch(ctx context.Context, request *wire.ReceiveRequest) (*wire.FeedPage, error) {
	if request.Receipt == 0 {
		request.Receipt = c.Runtime.DrawRandom() | 1
	}
	response, _, err := c.sendRequest(ctx, &wire.FeedRequest{Receive: request})
	if err != nil && ctx.Err() != nil {
		c.ReleaseBatch(ctx, &wire.SettleRequest{Consumer: request.Consumer, Receipt: request.Receipt, Partition: request.GetPartition()})
	}
	return decodePage(response, err)
}

// ReleaseBatch tries to end a lease without an acknowledgement, even if ctx has ended. Otherwise the lease expires.
func (c Client) ReleaseBatch(ctx context.Context, request *wire.SettleRequest) {
	request.Settlement = wire.Settlement_SETTLEMENT_RELEASE
	ctx, cancel := c.Runtime.WithTimeout(context.WithoutCancel(ctx), releaseTimeout)
	defer cancel()
	_ = c.SettleBatch(ctx, request)
}

// SettleBatch ends or renews a lease.
func (c Client) SettleBatch(ctx context.Context, request *wire.SettleRequest) error {
	response, _, err := c.sendRequest(ctx, &wire.FeedRequest{Settle: request})
	if response.GetIsLeaseLost() && request.Settlement != wire.Settlement_SETTLEMENT_RELEASE {
		return ErrLeaseLost
	}
	return err
}

func decodePage(response *wire.FeedResponse, err error) (*wire.FeedPage, error) {
	if err != nil {
		return nil, err
	}
	page := new(wire.FeedPage)
	if err := page.UnmarshalVTUnsafe(response.GetPage()); err != nil {
		return nil, fmt.Errorf("qgraph: decoding a page of the change feed: %w", err)
	}
	return page, nil
}

// OutlastOutages repeats call while it fails because the cluster is unavailable or overloaded.
func (c Client) OutlastOutages(ctx context.Context, call func() error) error {
	for {
		if err := call(); !errors.Is(err, txn.ErrUnavailable) && !errors.Is(err, txn.ErrOverloaded) {
			return err
		}
		if err := c.Runtime.Sleep(ctx, maxRetryDelay, nil); err != nil {
			return err
		}
	}
}

// chooseDestination spreads partitions, and the ranges of a feed without them, over the servers. Each has its own, which merges it
// and reads ahead. A repeated request goes to the session server.
func chooseDestination(feed *wire.FeedRequest, sessionServer *txn.SessionServer, isRepeated bool) txn.CallOptions {
	options := txn.CallOptions{ClusterID: sessionServer.ClusterID}
	switch read := feed.Read; {
	case isRepeated:
	case read.GetPartitionCount() > 1 || feed.Receive.GetPartitionCount() > 1:
		options.LeaderLocation = wire.EncodeLocation((read.GetPartitionIndex() + feed.Receive.GetPartition()) % sessionServer.ShardCount)
	case read.GetThrough() != "" && read.Key == "":
		options.LeaderLocation = wire.EncodeLocation(uint32(keyspace.HashKey(read.Through) % uint64(sessionServer.ShardCount)))
	}
	return options
}

func (c Client) sendRequest(ctx context.Context, feed *wire.FeedRequest) (_ *wire.FeedResponse, isRepeated bool, _ error) {
	request := &wire.Request{Operation: &wire.Request_Feed{Feed: feed}}
	if failure := wire.CheckRequest(request, 1); failure != nil {
		return nil, false, txn.ConvertFailure(failure)
	}
	var firstFailureAt time.Duration
	for delay := minRetryDelay; ; delay, isRepeated = min(2*delay, maxRetryDelay), true {
		sessionServer, err := c.Runtime.GetSessionServer(ctx)
		if err != nil {
			return nil, isRepeated, err
		}
		sentAt := c.Runtime.GetMonotonicTime()
		response, _, err := c.Runtime.Call(ctx, request, chooseDestination(feed, sessionServer, isRepeated))
		failure := response.GetFailure()
		switch {
		case errors.Is(err, txn.ErrConnectionLost):
			failure = &wire.Failure{Code: wire.Code_CODE_RETRY, Message: "the connection to the server was lost"}
		case err != nil:
			return nil, isRepeated, err
		case failure == nil && feed.NeedsVersion3() && !response.Feed.GetHasVersion3():
			return nil, isRepeated, txn.ConvertFailure(wire.FeedNeedsVersion3)
		case failure == nil:
			return response.Feed, isRepeated, nil
		case failure.Code == wire.Code_CODE_UNAVAILABLE:
			c.Runtime.ChangeSessionServer(ctx, sentAt) // it may be the session server that is cut off
		case failure.Code == wire.Code_CODE_STALE:
			return nil, isRepeated, ErrOutdated
		case failure.Code != wire.Code_CODE_RETRY:
			return nil, isRepeated, txn.ConvertFailure(failure)
		}
		if now := c.Runtime.GetMonotonicTime(); response.GetFeed().GetIsDeferred() {
			// The link is busy with other pages. The jitter keeps their readers from returning together.
			firstFailureAt, delay = now, delay/2+time.Duration(c.Runtime.DrawRandom()%uint64(delay))
		} else if hasPolled := feed.GetWait() > 0 && failure.Code == wire.Code_CODE_RETRY && now-sentAt > retryTimeout; !isRepeated || hasPolled {
			firstFailureAt = now
		} else if now-firstFailureAt > retryTimeout {
			return nil, true, fmt.Errorf("%w: %s", txn.ErrUnavailable, failure.Message)
		}
		if err := c.Runtime.Sleep(ctx, delay, nil); err != nil {
			return nil, isRepeated, err
		}
	}
}
