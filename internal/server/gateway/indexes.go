package gateway

import (
	"context"
	"errors"
	"fmt"
	"strconv"

	qgraphv1 "github.com/dalmoor-freight/qgraph/api/v1"
	"github.com/dalmoor-freight/qgraph/internal/base/wire"
	"github.com/dalmoor-freight/qgraph/internal/client/txn"
)

// changeIndex applies request at the caller's expectedVersion. Without one, it applies only a creation that can undo no drop.
func changeIndex(ctx context.Context, engine *txn.Engine, request *wire.IndexRequest, expectedVersion string) (*wire.IndexResponse, error) {
	if expectedVersion == "" && request.Create != nil {
		request.RequiresUndroppedName = true
		return engine.ChangeIndex(ctx, request)
	}
	changeCount, err := strconv.ParseUint(expectedVersion, 10, 64)
	if err != nil {
		return nil, fmt.Errorf("%w: expectedVersion is %.40q, expected the version that /v1/listindexes returns; "+
			"it keeps a delayed request from undoing a later one", txn.ErrInvalid, expectedVersion)
	}
	return engine.ChangeIndexAt(ctx, request, changeCount)
}

func formatIndexVersion(response *wire.IndexResponse) string {
	return strconv.FormatUint(response.GetChangeCount(), 10)
}

func (s service) CreateIndex(ctx context.Context, request *qgraphv1.CreateIndexRequest) (*qgraphv1.CreateIndexResponse, error) {
	definition := &wire.IndexDefinition{
		Name: request.Name, Prefix: request.Prefix, Fields: request.Fields, Conditions: request.Where,
		IsUnique: request.Unique, PartitionCount: request.Partitions, PartitionBy: request.PartitionBy, ExpireAfterSeconds: request.ExpireAfterSeconds,
	}
	var created *wire.IndexResponse
	var status *wire.IndexStatus
	err := s.withSession(ctx, func(ctx context.Context, pooled *pooledSession) (err error) {
		created, err = changeIndex(ctx, pooled.Engine, &wire.IndexRequest{Create: definition}, request.ExpectedVersion)
		if err == nil {
			status, err = pooled.Engine.AwaitIndex(ctx, definition, created, func(*wire.IndexStatus) bool { return !request.NoWait })
		}
		return err
	})
	switch {
	case errors.Is(err, txn.ErrUniqueViolation):
		return nil, convertCommitError(err, nil)
	case err != nil:
		return nil, convertError(err)
	}
	return &qgraphv1.CreateIndexResponse{Index: convertIndex(status), Version: formatIndexVersion(created)}, nil
}

func (s service) ListIndexes(ctx context.Context, _ *qgraphv1.ListIndexesRequest) (*qgraphv1.ListIndexesResponse, error) {
	var listed *wire.IndexResponse
	err := s.withSession(ctx, func(ctx context.Context, pooled *pooledSession) (err error) {
		listed, err = pooled.Engine.FetchIndexes(ctx)
		return err
	})
	response := &qgraphv1.ListIndexesResponse{Version: formatIndexVersion(listed)}
	for _, status := range listed.GetIndexes() {
		response.Indexes = append(response.Indexes, convertIndex(status))
	}
	return response, convertError(err)
}

func (s service) DropIndex(ctx context.Context, request *qgraphv1.DropIndexRequest) (*qgraphv1.DropIndexResponse, error) {
	var dropped *wire.IndexResponse
	err := s.withSession(ctx, func(ctx context.Context, pooled *pooledSession) (err error) {
		dropped, err = changeIndex(ctx, pooled.Engine, &wire.IndexRequest{Drop: &request.Name}, request.ExpectedVersion)
		if err == nil {
			err = pooled.Engine.AwaitDrop(ctx, request.Name, dropped)
		}
		return err
	})
	return &qgraphv1.DropIndexResponse{Version: formatIndexVersion(dropped)}, convertError(err)
}

func convertIndex(status *wire.IndexStatus) *qgraphv1.Index {
	d := status.Definition
	return &qgraphv1.Index{
		Name: d.Name, Prefix: d.Prefix, Fields: d.Fields, Where: d.Conditions, Unique: d.IsUnique, Partitions: d.PartitionCount,
		State: status.State.FormatName(), Progress: status.Progress, ObjectCount: status.ObjectCount, Error: status.Error,
		ExpireAfterSeconds: d.ExpireAfterSeconds, ExpiryPaused: status.IsExpiryPaused, Warning: status.Warning, PartitionBy: d.PartitionBy,
	}
}
