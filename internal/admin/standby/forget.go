package standby

import (
	"context"
	"fmt"
	"slices"
	"strings"

	"github.com/dalmoor-freight/qgraph/internal/base/wire"
)

// ForgetFormerPrimary ends target's attempts to fence the cluster with clusterID, and returns that ID. If clusterID is 0,
// at most one cluster may be unfenced. It may be repeated.
func ForgetFormerPrimary(ctx context.Context, target *Cluster, clusterID uint64) (uint64, error) {
	layout, err := target.fetchLayout(ctx)
	if err != nil {
		return 0, err
	}
	succession := layout.ClusterRole.GetSuccession()
	unfenced := succession.ListUnfenced()
	var unfencedIDs []string
	for _, cluster := range unfenced {
		unfencedIDs = append(unfencedIDs, fmt.Sprintf("%016x", cluster.Id))
	}
	switch {
	case succession.GetFormer() == nil:
		return 0, fmt.Errorf("cluster %016x has replaced no primary", target.ID)
	case clusterID == 0 && len(unfenced) > 1:
		return 0, fmt.Errorf("cluster %016x has to fence several clusters; name one of %s", target.ID, strings.Join(unfencedIDs, ", "))
	case clusterID == 0 && len(unfenced) == 1:
		clusterID = unfenced[0].Id
	case clusterID == 0:
		clusterID = succession.Former.Id
	case !slices.Contains(unfencedIDs, fmt.Sprintf("%016x", clusterID)) && !slices.Contains(layout.AncestorClusterIds, clusterID):
		return 0, fmt.Errorf("cluster %016x has not replaced cluster %016x", target.ID, clusterID)
	}
	_, err = target.changeRole(ctx, layout, func(change *wire.ClusterRoleChange) { change.Role.Succession.EndFencing(clusterID) })
	return clusterID, err
}
