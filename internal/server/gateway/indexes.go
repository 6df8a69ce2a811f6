package gateway

import (
	"context"
	"errors"

	qgraphv1 "github.com/dalmoor-freight/qgraph/api/v1"
	"github.com/dalmoor-freight/qgraph/internal/base/wire"
	"github.com/dalmoor-freight/qgraph/internal/client/txn"
)

func (s service) CreateIndex(ctx context.Context, request *qgraphv1.CreateIndexRequest) (*qgraphv1.CreateIndexResponse, error) {
	definition := &wire.IndexDefinition{
		Name: request.Name, Prefix: request.Prefix, Fields: request.Fields, Conditions: request.Where,
		IsUnique: request.Unique, PartitionCount: request.Partitions, ExpireAfterSeconds: request.ExpireAfterSeconds,
	}
	var status *wire.IndexStatus
	err := s.withSession(ctx, func(ctx context.Context, pooled *pooledSession) (err error) {
		status, err = pooled.Engine.CreateIndex(ctx, definition, func(*wire.IndexStatus) bool { return !request.NoWait })
		return err
	})
	switch {
	case errors.Is(err, txn.ErrUniqueViolation):
		return nil, convertCommitError(err, nil)
	case err != nil:
		return nil, convertError(err)
	}
	return &qgraphv1.CreateIndexResponse{Index: convertIndex(status)}, nil
}

func (s service) ListIndexes(ctx context.Context, _ *qgraphv1.ListIndexesRequest) (*qgraphv1.ListIndexesResponse, error) {
	response := new(qgraphv1.ListIndexesResponse)
	err := s.withSession(ctx, func(ctx context.Context, pooled *pooledSession) error {
		statuses, err := pooled.Engine.ListIndexes(ctx)
		for _, status := range statuses {
			response.Indexes = append(response.Indexes, convertIndex(status))
		}
		return err
	})
	return response, convertError(err)
}

func (s service) DropIndex(ctx context.Context, request *qgraphv1.DropIndexRequest) (*qgraphv1.DropIndexResponse, error) {
	err := s.withSession(ctx, func(ctx context.Context, pooled *pooledSession) error {
		return pooled.Engine.DropIndex(ctx, request.Name)
	})
	return new(qgraphv1.DropIndexResponse), convertError(err)
}

func convertIndex(status *wire.IndexStatus) *qgraphv1.Index {
	d := status.Definition
	return &qgraphv1.Index{
		Name: d.Name, Prefix: d.Prefix, Fields: d.Fields, Where: d.Conditions, Unique: d.IsUnique, Partitions: d.PartitionCount,
		State: status.State.FormatName(), Progress: status.Progress, ObjectCount: status.ObjectCount, Error: status.Error,
		ExpireAfterSeconds: d.ExpireAfterSeconds,
	}
}
