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
	for callCount := 1; ; callCount++ {
		sentAt := s.GetMonotonicTime()
		response, err := s.CallAdmin(ctx, request)
		if !errors.Is(err, txn.ErrUnavailable) || callCount == maxAdminCallCount || !s.ChangeSessionServer(ctx, sentAt) {
			return response, err
		}
	}
}

// ChangeMetadata is metadata.SendChange through the session's servers.
func (s *Session) ChangeMetadata(ctx context.Context, request *wire.AdminRequest) (*wire.AdminResponse, error) {
	return metadata.SendChange(ctx, s.CallAnyServer, request)
}

// SetChangeRetention starts the change feed or changes its limits. An empty retention ends it.
func (s *Session) SetChangeRetention(ctx context.Context, retention *wire.ChangeRetention) error {
	_, err := s.ChangeMetadata(ctx, &wire.AdminRequest{SetChangeRetention: retention})
	return err
}
