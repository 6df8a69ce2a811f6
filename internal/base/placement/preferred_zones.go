package placement

import (
	"fmt"
	"slices"

	"github.com/dalmoor-freight/qgraph/internal/base/wire"
)

// SetPreferredZones makes later plans order each replica set by zones. An empty list ends the preference.
func SetPreferredZones(layout *wire.Layout, zones []string) error {
	if !layout.HasVersion(wire.Version3) {
		return fmt.Errorf("preferred zones need cluster version %d: finish the upgrade first", wire.Version3)
	}
	for index, zone := range zones {
		if zone == "" || !slices.ContainsFunc(layout.Servers, func(server *wire.ServerInfo) bool { return server.Zone == zone }) {
			return fmt.Errorf("no server has the zone %q", zone)
		}
		if slices.Contains(zones[:index], zone) {
			return fmt.Errorf("the zone %q is listed twice", zone)
		}
	}
	layout.PreferredZones = zones
	return nil
}

// rankZone returns the index of zone among the preferred ones, or their number.
func rankZone(layout *wire.Layout, zone string) int {
	if index := slices.Index(layout.PreferredZones, zone); index >= 0 {
		return index
	}
	return len(layout.PreferredZones)
}

// filterPreferred returns those of members whose zones have the best rank among them.
func (a *assignment) filterPreferred(members []int) []int {
	compareRanks := func(x, y int) int { return a.servers[x].zoneRank - a.servers[y].zoneRank }
	best := slices.MinFunc(members, compareRanks)
	isWorse := func(member int) bool { return compareRanks(member, best) > 0 }
	if !slices.ContainsFunc(members, isWorse) {
		return members
	}
	return slices.DeleteFunc(slices.Clone(members), isWorse)
}

// listCandidates returns the servers that a plan may choose as the first choice of shard.
func (a *assignment) listCandidates(shard int) []int { return a.filterPreferred(a.sets[shard]) }

// countFitCandidates returns the number of servers that may lead any shard for now.
func (a *assignment) countFitCandidates() int {
	candidates := map[int]bool{}
	for shard := range a.sets {
		for _, server := range a.listFitCandidates(shard) {
			candidates[server] = true
		}
	}
	return len(candidates)
}
