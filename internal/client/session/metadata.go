package session

import (
	"context"
	"errors"

	"github.com/dalmoor-freight/qgraph/internal/base/wire"
	"github.com/dalmoor-freight/qgraph/internal/client/metadata"
	"github.com/dalmoor-freight/qgraph/internal/client/txn"
)

// maxAdminCallCount bounds the session servers that CallAnyServer tries.
const maxAdminCallCount = 4

// CallAnyServer is CallAdmin for a request that may be repeated. It replaces a session server that is unavailable.
func (s *Session) CallAnyServer(ctx context.Context, request *wire.AdminRequest) (*wire.AdminResponse, error) {
	return s.callAnyServer(ctx, request, 0)
}

func (s *Session) callAnyServer(ctx context.Context, request *wire.AdminRequest, clusterID uint64) (*wire.AdminResponse, error) {
	for callCount := 1; ; callCount++ {
		sentAt := s.GetMonotonicTime()
		response, err := s.callAdmin(ctx, request, clusterID)
		if !errors.Is(err, txn.ErrUnavailable) || callCount == maxAdminCallCount || !s.ChangeSessionServer(ctx, sentAt) {
			return response, err
		}
	}
}

// ChangeMetadata is metadata.SendChange through the session's servers. All copies of request go to one cluster,
// because another has versions of its own, and would not recognize a repetition.
func (s *Session) ChangeMetadata(ctx context.Context, request *wire.AdminRequest) (*wire.AdminResponse, error) {
	var clusterID uint64
	return metadata.SendChange(ctx, func(ctx context.Context, request *wire.AdminRequest) (*wire.AdminResponse, error) {
		if clusterID == 0 && request.MetadataCondition != nil {
			sessionServer, err := s.GetSessionServer(ctx)
			if err != nil {
				return nil, err
			}
			clusterID = sessionServer.ClusterID
		}
		return s.callAnyServer(ctx, request, clusterID)
	}, request)
}

// SetChangeRetention starts the change feed or changes its limits. An empty retention ends it.
func (s *Session) SetChangeRetention(ctx context.Context, retention *wire.ChangeRetention) error {
	_, err := s.ChangeMetadata(ctx, &wire.AdminRequest{SetChangeRetention: retention})
	return err
}
