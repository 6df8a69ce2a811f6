package session

import (
	"context"
	"fmt"

	"github.com/dalmoor-freight/qgraph/internal/base/wire"
)

// CheckCommitsRetained returns nil if the session's cluster has every commit of the cluster with clusterID, because it
// is that cluster, or has replaced it in a planned switch.
func (s *Session) CheckCommitsRetained(ctx context.Context, clusterID uint64) error {
	sessionServer, err := s.GetSessionServer(ctx)
	if err != nil || sessionServer.ClusterID == clusterID {
		return err
	}
	response, err := s.CallAnyServer(ctx, &wire.AdminRequest{GetLayout: true})
	if err != nil {
		return fmt.Errorf("cluster %016x has replaced cluster %016x, and may lack its last commits: %w", sessionServer.ClusterID, clusterID, err)
	}
	if last := response.GetLayout().GetClusterRole().GetSuccession(); last.GetFormer().GetId() != clusterID || last.FirstCursor == "" {
		return fmt.Errorf("cluster %016x has replaced cluster %016x without its last commits", sessionServer.ClusterID, clusterID)
	}
	return nil
}
