package gateway

import (
	"cmp"
	"context"
	"net/http"

	"connectrpc.com/connect"

	qgraphv1 "github.com/dalmoor-freight/qgraph/api/v1"
	"github.com/dalmoor-freight/qgraph/internal/base/wire"
	"github.com/dalmoor-freight/qgraph/internal/client/txn"
)

// schemaService implements qgraphv1.SchemaServiceHandler.
type schemaService struct{ service service }

func (g *Gateway) registerSchemas(mux *http.ServeMux, options []connect.HandlerOption) {
	path, handler := qgraphv1.NewSchemaServiceHandler(schemaService{service{g}}, options...)
	handler = g.requireCredential(g.admission.limitRequests(handler))
	mux.Handle(path, handler)
	for shortPath, method := range map[string]string{"set": "SetSchema", "list": "ListSchemas", "drop": "DropSchema"} {
		mux.Handle("POST /v1/schemas/"+shortPath, rewriteToProcedure(path+method, handler))
	}
}

// changeSchema never fetches the version itself, because a delayed request could then undo a later one.
func (s schemaService) changeSchema(ctx context.Context, change *wire.SchemaRequest, expectedVersion string) (version string, err error) {
	err = s.service.withSession(ctx, func(ctx context.Context, pooled *pooledSession) error {
		response, err := pooled.Engine.ChangeSchema(ctx, change, cmp.Or(expectedVersion, txn.FormatSchemaVersion(nil)))
		version = txn.FormatSchemaVersion(response)
		return err
	})
	return version, convertError(err)
}

func (s schemaService) SetSchema(ctx context.Context, request *qgraphv1.SetSchemaRequest) (*qgraphv1.SetSchemaResponse, error) {
	change := &wire.SchemaRequest{Set: &wire.Schema{Prefix: request.Prefix, Document: request.Document}}
	version, err := s.changeSchema(ctx, change, request.ExpectedVersion)
	return &qgraphv1.SetSchemaResponse{Version: version}, err
}

func (s schemaService) DropSchema(ctx context.Context, request *qgraphv1.DropSchemaRequest) (*qgraphv1.DropSchemaResponse, error) {
	version, err := s.changeSchema(ctx, &wire.SchemaRequest{Drop: &request.Prefix}, request.ExpectedVersion)
	return &qgraphv1.DropSchemaResponse{Version: version}, err
}

func (s schemaService) ListSchemas(ctx context.Context, _ *qgraphv1.ListSchemasRequest) (*qgraphv1.ListSchemasResponse, error) {
	var listed *wire.SchemaResponse
	err := s.service.withSession(ctx, func(ctx context.Context, pooled *pooledSession) (err error) {
		listed, err = pooled.Engine.FetchSchemas(ctx)
		return err
	})
	response := &qgraphv1.ListSchemasResponse{Version: txn.FormatSchemaVersion(listed)}
	for _, status := range listed.GetSchemas() {
		converted := &qgraphv1.Schema{
			Prefix: status.Schema.Prefix, Document: status.Schema.Document, State: status.State.FormatName(), Progress: status.Progress,
			ObjectCount: status.Findings.GetObjectCount(), ViolationCount: status.Findings.GetViolationCount(),
		}
		for _, violation := range status.Findings.GetViolations() {
			converted.Violations = append(converted.Violations, &qgraphv1.SchemaViolation{Key: violation.Key, Path: violation.Path, Message: violation.Message})
		}
		response.Schemas = append(response.Schemas, converted)
	}
	return response, convertError(err)
}
