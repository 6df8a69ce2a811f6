package placement

import (
	"cmp"
	"math"
	"slices"
)

// The constants come from journal/balancing-by-load.md. A server whose load exceeds the mean by the trigger
// fraction gives up shards until it is within the goal fraction. Each receiver stays below it by minLoadGain of
// the mean. Copying a replica costs far more than a leadership transfer, so it needs a larger excess.
var (
	leaderLimits  = loadLimits{trigger: 0.25, goal: 0.1, minExcess: 1000}
	replicaLimits = loadLimits{trigger: 0.5, goal: 0.25, minExcess: 500}
)

const minLoadGain = 0.03

type loadLimits struct {
	trigger, goal float64
	minExcess     float64 // per second; less does not burden a server
}

// ShardLoad is the load that a shard has sustained recently.
type ShardLoad struct {
	AccessRate float64 // objects read or written per second, which burden its leader
	EntryRate  float64 // log entries per second, which burden every replica
}

// loadBalancer evens out one kind of load.
type loadBalancer struct {
	shardLoads, serverLoads []float64
	mean                    float64
}

// newLoadBalancer sums the load of each shard over the servers that listServers returns for it.
func (a *assignment) newLoadBalancer(getLoad func(shard int) float64, listServers func(shard int) []int) *loadBalancer {
	b := &loadBalancer{shardLoads: make([]float64, len(a.sets)), serverLoads: make([]float64, len(a.servers))}
	for shard := range a.sets {
		b.shardLoads[shard] = getLoad(shard)
		for _, server := range listServers(shard) {
			b.serverLoads[server] += b.shardLoads[shard]
			b.mean += b.shardLoads[shard] / float64(len(a.servers))
		}
	}
	return b
}

func sortIndexes(loads []float64) []int {
	indexes := make([]int, len(loads))
	for index := range indexes {
		indexes[index] = index
	}
	slices.SortStableFunc(indexes, func(x, y int) int { return cmp.Compare(loads[x], loads[y]) })
	return indexes
}

// shedLoad repeats runPass, because a server that has received shards may have to pass some on.
func (b *loadBalancer) shedLoad(limits loadLimits, hasShard func(server, shard int) bool,
	tryMove func(shard, donor, receiver int) bool,
) {
	const maxPassCount = 32
	for range maxPassCount {
		if !b.runPass(limits, hasShard, tryMove) {
			return
		}
	}
}

// runPass offers the shards of each overloaded server, busiest first, to the others, idlest first. Each change
// that tryMove accepts lowers the sum of the squared loads, so plans for a constant load converge.
func (b *loadBalancer) runPass(limits loadLimits, hasShard func(server, shard int) bool,
	tryMove func(shard, donor, receiver int) bool,
) (hasMoved bool) {
	shards, minGain := sortIndexes(b.shardLoads), minLoadGain*b.mean
	for _, donor := range slices.Backward(sortIndexes(b.serverLoads)) {
		if b.serverLoads[donor]-b.mean <= max(limits.trigger*b.mean, limits.minExcess) {
			continue
		}
		for _, shard := range slices.Backward(shards) {
			load := b.shardLoads[shard]
			if load == 0 || !hasShard(donor, shard) || b.serverLoads[donor] <= (1+limits.goal)*b.mean {
				continue
			}
			for _, receiver := range sortIndexes(b.serverLoads) {
				if b.serverLoads[receiver]+load+minGain <= b.serverLoads[donor] && tryMove(shard, donor, receiver) {
					b.recordMove(shard, donor, receiver)
					hasMoved = true
					break
				}
			}
		}
	}
	return hasMoved
}

func (b *loadBalancer) recordMove(shard, donor, receiver int) {
	b.serverLoads[donor] -= b.shardLoads[shard]
	b.serverLoads[receiver] += b.shardLoads[shard]
}

// balanceLeaderLoad changes leaders, which is by shard.
func (a *assignment) balanceLeaderLoad(leaders []int, loads []ShardLoad) {
	b := a.newLoadBalancer(
		func(shard int) float64 { return loads[shard].AccessRate },
		func(shard int) []int { return leaders[shard : shard+1] })
	b.mean *= float64(len(a.servers)) / float64(a.countFitCandidates())
	isLeader := func(server, shard int) bool { return leaders[shard] == server }
	b.shedLoad(leaderLimits, isLeader, func(shard, _, receiver int) bool {
		if slices.Contains(a.listFitCandidates(shard), receiver) && !a.servers[receiver].isDown && !a.servers[receiver].isLeaving {
			leaders[shard] = receiver
		}
		return leaders[shard] == receiver
	})
}

// balanceReplicaLoad exchanges busy replicas for idle ones, which keeps the bytes balanced.
func (a *assignment) balanceReplicaLoad(leaders []int, loads []ShardLoad) {
	b := a.newLoadBalancer(
		func(shard int) float64 { return loads[shard].EntryRate },
		func(shard int) []int { return a.sets[shard] })
	shards := sortIndexes(b.shardLoads)
	meanShardLoad := b.mean * float64(len(a.servers)) / float64(a.replicaCount*len(shards))
	isWorthCopying := func(server, shard int) bool {
		return b.shardLoads[shard] >= 2*meanShardLoad && slices.Contains(a.sets[shard], server)
	}
	b.shedLoad(replicaLimits, isWorthCopying, func(busy, donor, receiver int) bool {
		if !a.canJoin(a.sets[busy], donor, receiver) {
			return false
		}
		for _, idle := range shards {
			if b.shardLoads[idle] <= b.shardLoads[busy]/2 && a.exchangeReplicas(busy, idle, donor, receiver) {
				b.recordMove(idle, receiver, donor)
				return true
			}
		}
		return false
	})
	for shard := range a.sets {
		if members := a.listCandidates(shard); !slices.Contains(members, leaders[shard]) {
			leaders[shard] = members[shard%len(members)]
		}
	}
}

// exchangeReplicas moves busy from donor to receiver and idle the other way, unless a later plan would undo that
// to balance bytes or limit peers.
func (a *assignment) exchangeReplicas(busy, idle, donor, receiver int) bool {
	if !slices.Contains(a.sets[idle], receiver) || !a.canJoin(a.sets[idle], receiver, donor) {
		return false
	}
	excessPeerCount := a.countExcessPeers()
	exchange := func(from, to int) {
		a.applyTransfer(transfer{shards: []int{busy}, donor: from, receiver: to})
		a.applyTransfer(transfer{shards: []int{idle}, donor: to, receiver: from})
	}
	hasEvenBytes := func(server int) bool {
		return math.Abs(a.computeExcess(server)) <= a.computeSlack(server, peerTolerance)
	}
	exchange(donor, receiver)
	if hasEvenBytes(donor) && hasEvenBytes(receiver) && a.countExcessPeers() <= excessPeerCount {
		return true
	}
	exchange(receiver, donor)
	return false
}
