package placement

import (
	"maps"
	"slices"

	"github.com/dalmoor-freight/qgraph/internal/base/wire"
)

// FindCrowdedZones returns, in ascending order, the zones that have a majority of any of sets. A plan has such
// a zone only if the others have too few servers.
func FindCrowdedZones(layout *wire.Layout, sets []*wire.ReplicaSet) []string {
	crowded, replicaCounts := map[string]bool{}, map[string]uint32{}
	for _, set := range sets {
		clear(replicaCounts)
		for _, id := range set.Servers {
			zone := layout.FindServer(id).GetZone()
			replicaCounts[zone]++
			if zone != "" && replicaCounts[zone] > layout.FaultTolerance {
				crowded[zone] = true
			}
		}
	}
	return slices.Sorted(maps.Keys(crowded))
}
