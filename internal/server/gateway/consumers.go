package gateway

import (
	"context"
	"fmt"
	"math"
	"strconv"
	"strings"

	qgraphv1 "github.com/dalmoor-freight/qgraph/api/v1"
	"github.com/dalmoor-freight/qgraph/internal/base/wire"
	"github.com/dalmoor-freight/qgraph/internal/client/changefeed"
	"github.com/dalmoor-freight/qgraph/internal/client/txn"
)

// formatTableVersion gives the first version, which is safe to expect at any time, for a response without one.
func (e epoch) formatTableVersion(response *wire.FeedResponse) string {
	return string(e) + strconv.FormatUint(max(response.GetVersion(), 1), 10)
}

// changeConsumer applies request at the caller's expectedVersion. Without one, it applies only a creation that can undo no deletion.
func (e epoch) changeConsumer(ctx context.Context, feed changefeed.Client, request *wire.FeedRequest, expectedVersion string) (*wire.FeedResponse, error) {
	if put := request.PutConsumer; expectedVersion == "" && put != nil && !put.Replaces {
		put.RequiresUndeletedName = true
		return feed.ChangeConsumer(ctx, request)
	}
	number, hasEpoch := strings.CutPrefix(expectedVersion, string(e))
	version, err := strconv.ParseUint(number, 10, 64)
	if !hasEpoch || err != nil || version == 0 {
		return nil, fmt.Errorf("%w: expectedVersion is %.40q, expected a version that /v1/consumers/list of this cluster returns; "+
			"it keeps a delayed request from undoing a later one", txn.ErrInvalid, expectedVersion)
	}
	return feed.ChangeConsumerAt(ctx, request, version)
}

func convertConsumer(c *wire.Consumer) *qgraphv1.Consumer {
	return &qgraphv1.Consumer{
		Name: c.Name, Owner: c.Owner, Prefixes: c.Prefixes, ExcludedPrefixes: c.ExcludedPrefixes, Shared: c.IsShared, Partitions: uint32(c.CountPartitions()),
		Cursor: c.Cursor, LagMs: uint32(min(c.LagMs, math.MaxUint32)), Expired: c.IsExpired,
	}
}

func (s changeService) CreateConsumer(ctx context.Context, request *qgraphv1.CreateConsumerRequest) (*qgraphv1.CreateConsumerResponse, error) {
	response := &qgraphv1.CreateConsumerResponse{}
	return response, s.withFeed(ctx, 0, func(ctx context.Context, feed changefeed.Client, versions epoch) error {
		put := &wire.PutConsumerRequest{Replaces: request.Reset_, Consumer: &wire.Consumer{
			Name: request.Name, Owner: request.Owner, Prefixes: request.Prefixes, IsShared: request.Shared, Cursor: request.After,
			ExcludedPrefixes: request.ExcludedPrefixes, PartitionCount: request.Partitions,
		}}
		stored, err := versions.changeConsumer(ctx, feed, &wire.FeedRequest{PutConsumer: put}, request.ExpectedVersion)
		if err == nil {
			response.Consumer, response.Version = convertConsumer(stored.Consumers[0]), versions.formatTableVersion(stored)
		}
		return err
	})
}

func (s changeService) DeleteConsumer(ctx context.Context, request *qgraphv1.DeleteConsumerRequest) (*qgraphv1.DeleteConsumerResponse, error) {
	response := &qgraphv1.DeleteConsumerResponse{}
	return response, s.withFeed(ctx, 0, func(ctx context.Context, feed changefeed.Client, versions epoch) error {
		deleted, err := versions.changeConsumer(ctx, feed, &wire.FeedRequest{DeleteConsumer: request.Name}, request.ExpectedVersion)
		response.Version = versions.formatTableVersion(deleted)
		return err
	})
}

func (s changeService) ListConsumers(ctx context.Context, _ *qgraphv1.ListConsumersRequest) (*qgraphv1.ListConsumersResponse, error) {
	response := &qgraphv1.ListConsumersResponse{}
	return response, s.withFeed(ctx, 0, func(ctx context.Context, feed changefeed.Client, versions epoch) error {
		listed, err := feed.FetchConsumers(ctx)
		response.Version = versions.formatTableVersion(listed)
		for _, consumer := range listed.GetConsumers() {
			response.Consumers = append(response.Consumers, convertConsumer(consumer))
		}
		return err
	})
}
