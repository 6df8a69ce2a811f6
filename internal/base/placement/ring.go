package placement

import (
	"cmp"
	"slices"

	"github.com/dalmoor-freight/qgraph/internal/base/wire"
)

// fillRing assigns the shards round-robin to a ring of servers, and makes each one's nearest 2F neighbours its
// followers. A server then follows exactly the servers that follow it, so all its replication shares 2F
// links. The result has each shard's leader only.
func (a *assignment) fillRing() (leaders []*wire.ReplicaSet) {
	ring := a.orderRing()
	for shard := range a.sets {
		// The shards of the last, partial round are spaced evenly.
		position := shard % len(ring)
		position = position * len(ring) / min(len(ring), len(a.sets)-(shard-position))
		a.setMembers(shard, a.findNeighbours(ring, position))
		leaders = append(leaders, &wire.ReplicaSet{Servers: []uint32{a.servers[ring[position]].id}})
	}
	return leaders
}

// orderRing spaces the servers of each zone evenly.
func (a *assignment) orderRing() (ring []int) {
	zoneSizes, ranks := make([]float64, len(a.servers)), make([]float64, len(a.servers))
	for index, server := range a.servers {
		ring, ranks[index] = append(ring, index), zoneSizes[server.zone]
		zoneSizes[server.zone]++
	}
	slices.SortFunc(ring, func(x, y int) int {
		xZone, yZone := a.servers[x].zone, a.servers[y].zone
		return cmp.Or(cmp.Compare((ranks[x]+0.5)/zoneSizes[xZone], (ranks[y]+0.5)/zoneSizes[yZone]), xZone-yZone)
	})
	return ring
}

// findNeighbours returns the replica set of the servers nearest to position that the zone limit allows.
func (a *assignment) findNeighbours(ring []int, position int) (members []int) {
	for distance := 0; len(members) < a.replicaCount; distance++ {
		for _, offset := range []int{distance, len(ring) - distance} {
			if server := ring[(position+offset)%len(ring)]; len(members) < a.replicaCount && a.canJoin(members, -1, server) {
				members = append(members, server)
			}
		}
	}
	return members
}
