package server

import (
	"context"
	"sync"

	"github.com/dalmoor-freight/qgraph/internal/base/wire"
)

// promoteRestoredCluster handles AdminRequest.promote. The promotion fences the backup's source and that cluster's rivals. So unless
// it accepts a loss, it fails if one of them serves, as it does during a drill (R6).
func (s *Server) promoteRestoredCluster(ctx context.Context, request *wire.AdminRequest) (*wire.Layout, *wire.Failure) {
	layout, failure := s.changeMembership(ctx, &wire.AdminRequest{GetLayout: true, IsLinearizable: true})
	if failure != nil {
		return nil, failure
	}
	if source := layout.Restore.GetSource(); source != nil && layout.IsUnpromotedCopy() && !request.Promote.AcceptsLoss {
		if servingID := s.findServingCluster(ctx, append([]*wire.RemoteCluster{source}, source.Unfenced...)); servingID != 0 {
			return nil, wire.NewFailure(wire.Code_CODE_INVALID, "cluster %016x still serves, and the promotion of this restored copy would fence it; "+
				"a drill needs no promotion; to replace that cluster and give up its commits since the backup, add --accept-loss", servingID)
		}
	}
	return s.changeMembership(ctx, request)
}

// findServingCluster returns the ID of one of clusters, or of their rivals, that accepts applications. It returns 0 if no server says so.
func (s *Server) findServingCluster(ctx context.Context, clusters []*wire.RemoteCluster) (servingID uint64) {
	var requests sync.WaitGroup
	var mutex sync.Mutex
	isAsked := map[uint64]bool{s.GetLayout().ClusterId: true}
	var askLocked func(clusters []*wire.RemoteCluster)
	askLocked = func(clusters []*wire.RemoteCluster) {
		for _, cluster := range clusters {
			if isAsked[cluster.Id] {
				continue
			}
			isAsked[cluster.Id] = true
			for _, address := range cluster.Addresses {
				requests.Go(func() {
					layout, _ := s.callRemoteCluster(ctx, cluster.Id, address, &wire.AdminRequest{GetLayout: true}) // a lost site fails
					mutex.Lock()
					defer mutex.Unlock()
					if layout != nil && layout.RefusesApplications() {
						askLocked(layout.ListRivals())
					} else if layout != nil {
						servingID = cluster.Id
					}
				})
			}
		}
	}
	mutex.Lock()
	askLocked(clusters)
	mutex.Unlock()
	requests.Wait()
	return servingID
}
