package server

import (
	"context"
	"slices"
	"time"

	"github.com/dalmoor-freight/qgraph/internal/base/wire"
	"github.com/dalmoor-freight/qgraph/internal/client/txn"
	"github.com/dalmoor-freight/qgraph/internal/net/auth"
	"github.com/dalmoor-freight/qgraph/internal/server/audit"
	"github.com/dalmoor-freight/qgraph/internal/server/indexbuilder"
)

const (
	maxIndexRequests    = 256
	indexRequestTimeout = 5 * time.Second
)

// startIndexRequest answers request on another goroutine, so that its session goes on.
func (s *session) startIndexRequest(ctx context.Context, request *wire.Request) {
	request, server := request.CloneVT(), s.server
	sendResponse := func(response *wire.Response) {
		response.Id = request.Id
		// An error has closed the connection, which the next read reports.
		_ = s.conn.Send(&wire.ResponseBatch{Responses: []*wire.Response{response}, Time: s.instance.clusterTime.Load()})
	}
	if server.indexRequestCount.Add(1) > maxIndexRequests {
		server.indexRequestCount.Add(-1)
		sendResponse(&wire.Response{Failure: wire.NewFailure(wire.Code_CODE_OVERLOADED,
			"server %s has %d requests about indexes in progress", server.config.Name, maxIndexRequests)})
		return
	}
	if !s.isMaintenance {
		ctx = txn.WaiveMaintenance(ctx)
	}
	go func() {
		defer server.indexRequestCount.Add(-1)
		change := request.GetIndexes()
		response := server.handleIndexRequest(ctx, s.principal, change)
		if _, isChange := change.GetChangedName(); isChange && !response.Indexes.GetIsOutdated() {
			change.ExpectedChangeCount, change.RequiresUndroppedName = nil, false
			server.audit.RecordAction(s.actor, audit.DescribeRequest(&wire.Request{Operation: request.Operation}), response.Failure)
		} else if change.Schemas.IsChange() && !response.Indexes.GetSchemas().GetIsOutdated() {
			server.audit.RecordAction(s.actor, audit.DescribeRequest(change), response.Failure)
		}
		sendResponse(response)
	}()
}

func (s *Server) handleIndexRequest(ctx context.Context, principal *auth.Principal, request *wire.IndexRequest) *wire.Response {
	layout, response := s.GetLayout(), new(wire.Response)
	ctx, cancel := context.WithTimeout(ctx, indexRequestTimeout)
	defer cancel()
	connected, err := s.getMaintenanceSession(ctx)
	if err == nil {
		err = indexbuilder.RaiseChangeCounts(ctx, connected.Engine, layout)
	}
	if err == nil {
		response.Indexes, err = indexbuilder.HandleRequest(ctx, connected.Engine, uint32(len(layout.Shards)), layout.ClusterVersion, request)
	}
	if err == nil {
		response.Indexes.ClusterId = layout.ClusterId
		response.Indexes.Indexes = slices.DeleteFunc(response.Indexes.Indexes, func(status *wire.IndexStatus) bool {
			return !principal.CanRead(status.Definition.Prefix)
		})
		if listed := response.Indexes.Schemas; listed != nil {
			listed.Schemas = slices.DeleteFunc(listed.Schemas, func(status *wire.SchemaStatus) bool { return !principal.CanRead(status.Schema.Prefix) })
		}
	} else if response.Failure = txn.ConvertError(err); response.Failure == nil {
		response.Failure = wire.NewFailure(wire.Code_CODE_RETRY, "%v", err)
	}
	return response
}
