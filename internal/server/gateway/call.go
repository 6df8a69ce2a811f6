package gateway

import (
	"context"
	"unicode/utf8"

	qgraphv1 "github.com/dalmoor-freight/qgraph/api/v1"
	"github.com/dalmoor-freight/qgraph/internal/client/txn"
)

func (s service) Call(ctx context.Context, request *qgraphv1.CallRequest) (*qgraphv1.CallResponse, error) {
	var stats txn.Stats
	var result []byte
	options := txn.Options{
		IdempotencyKey: request.IdempotencyKey, HasIdempotencyKey: request.IdempotencyKey != "", Stats: &stats,
		IsBackground: request.Background, Annotation: request.Annotation, MaxQueueDelay: getMaxQueueDelay(ctx),
	}
	argument := append(request.GetArgumentBytes(), request.GetArgument()...) // at most one is set
	err := s.withSession(ctx, func(ctx context.Context, pooled *pooledSession) (err error) {
		result, err = pooled.Engine.Call(ctx, options, request.Name, request.Key, argument)
		return err
	})
	if err != nil {
		return nil, convertCommitError(err, nil)
	}
	response := &qgraphv1.CallResponse{Duplicate: stats.Replayed}
	if utf8.Valid(result) {
		response.Content = &qgraphv1.CallResponse_Result{Result: string(result)}
	} else {
		response.Content = &qgraphv1.CallResponse_ResultBytes{ResultBytes: result}
	}
	return response, nil
}

func buildResolveResponse(result []byte, isCommitted bool) *qgraphv1.ResolveResponse {
	response := &qgraphv1.ResolveResponse{Committed: isCommitted}
	if !utf8.Valid(result) {
		response.Content = &qgraphv1.ResolveResponse_ResultBytes{ResultBytes: result}
	} else if len(result) > 0 {
		response.Content = &qgraphv1.ResolveResponse_Result{Result: string(result)}
	}
	return response
}
