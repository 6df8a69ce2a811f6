package placement

import (
	"math"
	"slices"

	"github.com/dalmoor-freight/qgraph/internal/base/wire"
)

// baseShardBytes is added to each shard's size to give its weight. It stands for the requests that
// a shard receives whatever its size, and keeps noise in small sizes from causing moves.
const baseShardBytes = 64 << 20

// assignment is a placement under construction. It names a server by its index in Layout.Servers.
type assignment struct {
	replicaCount int
	zoneLimit    int // the most replicas of one shard in one zone
	peerLimit    int
	servers      []serverLoad
	sets         [][]int   // by shard; ascending
	weights      []float64 // by shard
	meanWeight   float64
	sharedShards [][]int      // by pair of servers
	groups       []shardGroup // ascending by members
	peerRates    []float64    // by peer count; see ratePeer
}

type serverLoad struct {
	id        uint32
	zone      int
	zoneRank  int     // see rankZone
	isLeaving bool    // must end without replicas
	isDown    bool    // keeps its replicas, but receives none
	isStalled bool    // receives no replicas
	isUnfit   bool    // see substitutes.go
	load      float64 // the weight of its replicas
	quota     float64 // its load in an even placement
	peerCount int
}

// newAssignment returns an assignment with the layout's servers and empty replica sets.
func newAssignment(layout *wire.Layout, shardCount int, cluster Cluster) *assignment {
	a := &assignment{replicaCount: layout.CountReplicas(), peerLimit: computePeerLimit(layout), sets: make([][]int, shardCount)}
	zones, leaving := map[string]int{}, cluster.findLeavingServers(layout)
	for index, server := range layout.Servers {
		zone, found := zones[server.Zone]
		if !found || server.Zone == "" { // a server without a zone is a zone of its own
			zone, zones[server.Zone] = index, index
		}
		a.servers = append(a.servers, serverLoad{
			id: server.Id, zone: zone, zoneRank: rankZone(layout, server.Zone), isLeaving: leaving[server.Id], isDown: !cluster.isLive(layout, server.Id),
			isUnfit: cluster.IsUnfit[server.Id], isStalled: cluster.IsStalled[server.Id],
		})
		a.sharedShards = append(a.sharedShards, make([]int, len(layout.Servers)))
	}
	for peerCount := range len(a.servers) + a.replicaCount {
		a.peerRates = append(a.peerRates, math.Pow(float64(peerCount+1)/float64(a.peerLimit+1)*1.5, 6))
	}
	var totalWeight float64
	for shard := range shardCount {
		weight := float64(baseShardBytes + cluster.getShardBytes(shard))
		a.weights = append(a.weights, weight)
		totalWeight += weight
	}
	a.meanWeight = totalWeight / float64(shardCount)
	a.computeQuotas(totalWeight)
	return a
}

// computeQuotas sets zoneLimit as low as the zones allow, and divides the load as evenly as that
// limit allows.
func (a *assignment) computeQuotas(totalWeight float64) {
	zoneSizes := make([]int, len(a.servers))
	serverCount := 0
	for _, server := range a.servers {
		if !server.isLeaving {
			zoneSizes[server.zone]++
			serverCount++
		}
	}
	for capacity := 0; capacity < a.replicaCount; {
		a.zoneLimit++
		for _, size := range zoneSizes {
			if size >= a.zoneLimit {
				capacity++
			}
		}
	}
	// A large zone is capped at zoneLimit replicas of each shard; the other zones share the rest.
	replicaCount := a.replicaCount
	for _, size := range slices.Backward(slices.Sorted(slices.Values(zoneSizes))) {
		if size == serverCount || size*replicaCount <= a.zoneLimit*serverCount {
			break
		}
		replicaCount, serverCount = replicaCount-a.zoneLimit, serverCount-size
	}
	for index := range a.servers {
		if server := &a.servers[index]; !server.isLeaving {
			server.quota = totalWeight * min(float64(replicaCount)/float64(serverCount), float64(a.zoneLimit)/float64(zoneSizes[server.zone]))
		}
	}
}

// setMembers replaces a shard's replica set.
func (a *assignment) setMembers(shard int, members []int) {
	a.countShard(shard, -1)
	a.removeFromGroup(shard)
	a.sets[shard] = slices.Sorted(slices.Values(members))
	a.addToGroup(shard)
	a.countShard(shard, 1)
}

// countShard adds a shard to the loads and peer counts of its members (sign 1) or subtracts it (-1).
func (a *assignment) countShard(shard, sign int) {
	for _, member := range a.sets[shard] {
		a.servers[member].load += float64(sign) * a.weights[shard]
		for _, other := range a.sets[shard] {
			if other == member {
				continue
			}
			shared := &a.sharedShards[member][other]
			if *shared == 0 || *shared+sign == 0 {
				a.servers[member].peerCount += sign
			}
			*shared += sign
		}
	}
}

// canJoin reports whether receiver may take the position of donor (-1: a new position) in members.
func (a *assignment) canJoin(members []int, donor, receiver int) bool {
	server := &a.servers[receiver]
	return !server.isLeaving && !server.isDown && !server.isStalled && !slices.Contains(members, receiver) &&
		a.countZoneMembers(members, donor, server.zone) < a.zoneLimit
}

// countZoneMembers counts the members in zone, except excluded and those that are leaving.
func (a *assignment) countZoneMembers(members []int, excluded, zone int) (count int) {
	for _, member := range members {
		if member != excluded && a.servers[member].zone == zone && !a.servers[member].isLeaving {
			count++
		}
	}
	return count
}

// countSharedPeers counts the members that are peers of server.
func (a *assignment) countSharedPeers(members []int, server int) (count int) {
	for _, member := range members {
		if a.sharedShards[server][member] > 0 {
			count++
		}
	}
	return count
}

// shardGroup is the shards that have one replica set.
type shardGroup struct {
	members []int
	shards  []int // ascending
}

func (a *assignment) findGroup(shard int) (index int, found bool) {
	return slices.BinarySearchFunc(a.groups, a.sets[shard], func(group shardGroup, members []int) int { return slices.Compare(group.members, members) })
}

func (a *assignment) addToGroup(shard int) {
	index, found := a.findGroup(shard)
	if !found {
		a.groups = slices.Insert(a.groups, index, shardGroup{members: a.sets[shard]})
	}
	group := &a.groups[index]
	position, _ := slices.BinarySearch(group.shards, shard)
	group.shards = slices.Insert(group.shards, position, shard)
}

func (a *assignment) removeFromGroup(shard int) {
	index, found := a.findGroup(shard)
	if !found { // it has no members yet
		return
	}
	group := &a.groups[index]
	position, _ := slices.BinarySearch(group.shards, shard)
	if group.shards = slices.Delete(group.shards, position, position+1); len(group.shards) == 0 {
		a.groups = slices.Delete(a.groups, index, index+1)
	}
}

// groupShards returns a copy of the groups, which transfers do not change.
func (a *assignment) groupShards() []shardGroup {
	groups := slices.Clone(a.groups)
	for index := range groups {
		groups[index].shards = slices.Clone(groups[index].shards)
	}
	return groups
}
