//go:build !wasip1

package qgraph

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/dalmoor-freight/qgraph/internal/base/wire"
	"github.com/dalmoor-freight/qgraph/internal/client/changefeed"
)

// consumeLease is how long the batch of a process that has stopped renewing it stays leased.
const consumeLease = 10 * time.Second

// CreateConsumer creates a consumer. If that exists with the same prefixes, Shared and Partitions, it keeps its cursor, so a program
// may call CreateConsumer at every start.
func (c *Client) CreateConsumer(ctx context.Context, name string, options ConsumerOptions) (Consumer, error) {
	return c.putConsumer(ctx, name, options, false)
}

// ResetConsumer creates a consumer, or replaces it and its cursor.
func (c *Client) ResetConsumer(ctx context.Context, name string, options ConsumerOptions) (Consumer, error) {
	return c.putConsumer(ctx, name, options, true)
}

func (c *Client) putConsumer(ctx context.Context, name string, options ConsumerOptions, replaces bool) (Consumer, error) {
	if options.Partitions < 0 {
		return Consumer{}, fmt.Errorf("%w: Partitions is %d, but must not be negative", ErrInvalid, options.Partitions)
	}
	stored, err := c.getFeed().PutConsumer(ctx, &wire.PutConsumerRequest{Replaces: replaces, Consumer: &wire.Consumer{
		Name: name, Owner: options.Owner, Prefixes: options.Prefixes, IsShared: options.Shared, Cursor: options.After,
		ExcludedPrefixes: options.ExcludedPrefixes, PartitionCount: convertCount(options.Partitions),
	}})
	if err != nil {
		return Consumer{}, err
	}
	return exportConsumer(stored), nil
}

// DeleteConsumer removes a consumer, or fails with ErrNotFound.
func (c *Client) DeleteConsumer(ctx context.Context, name string) error {
	return c.getFeed().DeleteConsumer(ctx, name)
}

// ListConsumers returns the consumers that the client may use, by name.
func (c *Client) ListConsumers(ctx context.Context) (consumers []Consumer, err error) {
	stored, err := c.getFeed().ListConsumers(ctx)
	for _, consumer := range stored {
		consumers = append(consumers, exportConsumer(consumer))
	}
	return consumers, err
}

func exportConsumer(c *wire.Consumer) Consumer {
	return Consumer{
		Name: c.Name, Owner: c.Owner, Prefixes: c.Prefixes, ExcludedPrefixes: c.ExcludedPrefixes, Shared: c.IsShared, Partitions: c.CountPartitions(),
		Cursor: c.Cursor, Lag: time.Duration(c.LagMs) * time.Millisecond, Expired: c.IsExpired,
	}
}

// Consume passes the consumer's transactions to handle, one batch after another, and acknowledges a batch when handle
// returns nil. It waits while servers are unavailable, and returns the error of ctx or of handle, or ErrCursorExpired.
//
// If the consumer has partitions, handle runs concurrently for different ones. Several calls, also in other processes, take turns at each.
//
// Delivery is at least once: a batch comes again after an error, a crash or a failover.
func (c *Client) Consume(ctx context.Context, name string, options ConsumeOptions, handle func([]CommittedTransaction) error) error {
	if slices.Min(append([]int{options.Limit}, options.Partitions...)) < 0 {
		return fmt.Errorf("%w: Limit is %d and Partitions is %v, but none may be negative", ErrInvalid, options.Limit, options.Partitions)
	}
	for count := partitionCount(1); ; {
		if err := c.consumePartitions(ctx, name, count, options, handle); !errors.As(err, &count) {
			return err
		}
	}
}

// partitionCount is that of a consumer. As an error, it corrects the count that a receive has expected.
type partitionCount uint32

func (c partitionCount) Error() string {
	return fmt.Sprintf("the consumer has %d partitions", uint32(c))
}

func (c *Client) consumePartitions(ctx context.Context, name string, count partitionCount, options ConsumeOptions, handle func([]CommittedTransaction) error) error {
	partitions := slices.Compact(slices.Sorted(slices.Values(options.Partitions)))
	for len(options.Partitions) == 0 && len(partitions) < int(count) {
		partitions = append(partitions, len(partitions))
	}
	consume := func(ctx context.Context, partition int) error {
		return c.consumePartition(ctx, &wire.ReceiveRequest{Consumer: name, Partition: new(convertCount(partition)), PartitionCount: uint32(count)}, options, handle)
	}
	if count == 1 {
		return consume(ctx, slices.Max(partitions)) // so handle runs on the caller's goroutine
	}
	group, ctx := errgroup.WithContext(ctx)
	for _, partition := range partitions {
		group.Go(func() error { return consume(ctx, partition) })
	}
	return group.Wait()
}

func (c *Client) consumePartition(ctx context.Context, request *wire.ReceiveRequest, options ConsumeOptions, handle func([]CommittedTransaction) error) (err error) {
	feed, name := c.getFeed(), request.Consumer
	request.Limit, request.LeaseMs = convertCount(options.Limit), changefeed.ConvertDuration(consumeLease)
	if !options.StopWhenIdle {
		request.WaitMs = changefeed.ConvertDuration(pollWait)
	}
	for err == nil {
		var page *wire.FeedPage
		err = feed.OutlastOutages(ctx, func() (err error) {
			// The lease starts when the server sends the page, whose download may take longer than consumeLease.
			request.Receipt = feed.Runtime.DrawRandom() | 1
			renewalCtx, stopRenewals := context.WithCancel(ctx)
			defer stopRenewals()
			go renewLease(renewalCtx, feed, &wire.SettleRequest{Consumer: name, Receipt: request.Receipt, Partition: request.GetPartition()})
			page, err = feed.ReceiveBatch(ctx, request)
			return err
		})
		if len(page.GetTransactions()) > 0 {
			err = consumeBatch(ctx, feed, request, page, handle)
		} else if page.GetPartitionCount() != 0 {
			return partitionCount(page.PartitionCount)
		} else if options.StopWhenIdle && !page.GetHasMore() {
			break
		}
	}
	return err
}

// renewLease renews the lease that request names until ctx ends or that lease is lost. No renewal waits for the previous
// response, which may be queued behind a page.
func renewLease(ctx context.Context, feed changefeed.Client, request *wire.SettleRequest) {
	request.Settlement = wire.Settlement_SETTLEMENT_RENEW
	ctx, stopRenewals := context.WithCancel(ctx)
	defer stopRenewals()
	for feed.Runtime.Sleep(ctx, consumeLease/4, nil) == nil {
		go func() {
			renewalCtx, cancel := context.WithTimeout(ctx, consumeLease)
			defer cancel()
			// A lost lease's batch comes again, and a later leader would take its renewal for that of an inherited lease.
			// A receipt may still get a lease.
			if err := feed.SettleBatch(renewalCtx, request.CloneVT()); errors.Is(err, changefeed.ErrLeaseLost) && request.Lease != 0 {
				stopRenewals()
			}
		}()
	}
}

// consumeBatch renews the lease of page while handle runs, and then settles it.
func consumeBatch(ctx context.Context, feed changefeed.Client, request *wire.ReceiveRequest, page *wire.FeedPage, handle func([]CommittedTransaction) error) error {
	name := request.Consumer
	// An acknowledgement outlasts ctx briefly, so that a program that is told to stop does not get its last batch again.
	leaseCtx, endLease := context.WithCancel(context.WithoutCancel(ctx))
	defer endLease()
	go renewLease(leaseCtx, feed, &wire.SettleRequest{Consumer: name, Lease: page.Lease})
	transactions, err := exportTransactions(page, int(request.GetPartition()))
	if err == nil {
		err = handle(transactions)
	}
	if err != nil {
		feed.ReleaseBatch(ctx, &wire.SettleRequest{Consumer: name, Lease: page.Lease})
		return err
	}
	defer context.AfterFunc(ctx, func() { time.AfterFunc(time.Second, endLease) })()
	acknowledgement := &wire.SettleRequest{Consumer: name, Lease: page.Lease, Settlement: wire.Settlement_SETTLEMENT_ACKNOWLEDGE}
	err = feed.OutlastOutages(leaseCtx, func() error { return feed.SettleBatch(leaseCtx, acknowledgement) })
	if ctx.Err() != nil || errors.Is(err, changefeed.ErrLeaseLost) {
		return ctx.Err()
	}
	return err
}
