package server

import (
	"context"

	"github.com/dalmoor-freight/qgraph/internal/base/wire"
	"github.com/dalmoor-freight/qgraph/internal/client/txn"
)

// getChangeRetention returns the retention that the server knows of, or nil.
func (s *Server) getChangeRetention() *wire.ChangeRetention {
	return s.metadata.Get().FindChangeRetention(s.GetLayout())
}

// setChangeRetention handles AdminRequest.set_change_retention.
func (s *Server) setChangeRetention(ctx context.Context, request *wire.AdminRequest, response *wire.AdminResponse) *wire.Failure {
	retention := request.SetChangeRetention
	if err := retention.CheckLimits(); err != nil && !retention.IsEmpty() {
		return wire.NewFailure(wire.Code_CODE_INVALID, "%v", err)
	}
	return s.changeMetadata(ctx, request.MetadataCondition, response, func(_ *txn.Tx, draft *wire.Metadata) error {
		if _, exists := draft.Get(wire.RetentionKind, wire.RetentionName); !exists || !retention.KeepsExisting {
			draft.SetChangeRetention(retention)
		}
		return nil
	})
}

// collectRetention is the migration of the layout's retention to the first version of the metadata.
func collectRetention(_ context.Context, layout *wire.Layout) (map[string][]byte, error) {
	if layout.ChangeRetention == nil {
		return nil, nil
	}
	return map[string][]byte{wire.RetentionName: layout.ChangeRetention.EncodeEntity(1)}, nil
}
