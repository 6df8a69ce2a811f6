package placement

import (
	"cmp"
	"math"
	"slices"
)

// Fractions of a server's quota. A load further from the quota than triggerTolerance starts
// balancing, which brings every load within a goal tolerance. The gap keeps size estimates that
// fluctuate from moving replicas back and forth.
const (
	triggerTolerance = 0.15
	minGoalTolerance = 0.015
	maxGoalTolerance = 0.06
)

// computeGoalTolerance grows with the cluster, since an exact balance would cost a large one many peers.
func (a *assignment) computeGoalTolerance() float64 {
	return min(max(float64(len(a.servers))/1000, minGoalTolerance), maxGoalTolerance)
}

// transfer moves the replicas of some shards of one group from donor to receiver.
type transfer struct {
	shards          []int
	donor, receiver int
	score           float64 // higher is better
}

func (a *assignment) applyTransfer(t transfer) {
	for _, shard := range t.shards {
		members := slices.Clone(a.sets[shard])
		members[slices.Index(members, t.donor)] = t.receiver
		a.setMembers(shard, members)
	}
}

// computeSlack returns how far a server's load may be from its quota: at least nearly one mean shard.
func (a *assignment) computeSlack(server int, tolerance float64) float64 {
	return max(tolerance*a.servers[server].quota, 0.999*a.meanWeight)
}

func (a *assignment) computeExcess(server int) float64 {
	return a.servers[server].load - a.servers[server].quota
}

// isBalanced reports whether each load is within tolerance of its quota.
func (a *assignment) isBalanced(tolerance float64) bool {
	for server := range a.servers {
		if math.Abs(a.computeExcess(server)) > a.computeSlack(server, tolerance) {
			return false
		}
	}
	return true
}

// takeShards returns the first shards of group that fit in weightLimit, in the memory of buffer, and their weight. It leaves
// the receiver room for other replica sets, so that its load spreads when it fails.
func (a *assignment) takeShards(group shardGroup, receiver int, weightLimit float64, buffer []int) (shards []int, weight float64) {
	shards = buffer[:0]
	setLimit := a.servers[receiver].quota/setsPerServer + a.meanWeight
	for _, shard := range group.shards {
		if next := weight + a.weights[shard]; next <= weightLimit && (next <= setLimit || weight == 0) {
			shards, weight = append(shards, shard), next
		}
	}
	return shards, weight
}

// computePeerCost rates the peer relations that a transfer of shardCount shards creates and ends.
// It is positive, and rises steeply as a server nears the peer limit.
func (a *assignment) computePeerCost(members []int, donor, receiver, shardCount int) float64 {
	var added, removed float64
	receiverPeers := a.servers[receiver].peerCount
	for _, member := range members {
		if member == donor || a.servers[member].isLeaving {
			continue
		}
		memberPeers := a.servers[member].peerCount
		if a.sharedShards[member][donor] == shardCount && !a.servers[donor].isLeaving {
			memberPeers--
			removed += a.ratePeer(memberPeers) + a.ratePeer(a.servers[donor].peerCount-1)
		}
		if a.sharedShards[member][receiver] == 0 {
			added += a.ratePeer(memberPeers) + a.ratePeer(receiverPeers)
			receiverPeers++
		}
	}
	return (1 + added) / (1 + removed)
}

// ratePeer returns the cost of one more peer for a server that has peerCount.
func (a *assignment) ratePeer(peerCount int) float64 { return a.peerRates[peerCount] }

// balanceLoad moves replicas until each load is within tolerance of its quota, or no move helps.
// Every transfer lowers the sum of the squared excesses, so it ends.
func (a *assignment) balanceLoad(tolerance float64) {
	for hasMoved := true; hasMoved; {
		hasMoved = a.runBalancingPass(tolerance)
	}
}

// runBalancingPass repeatedly serves the server that is furthest from its quota with the transfer
// that evens out the most load for its peer cost.
func (a *assignment) runBalancingPass(tolerance float64) (hasMoved bool) {
	isStuck := make([]bool, len(a.servers))
	isReceiver := make([]bool, len(a.servers)) // a server either gives or takes, so no move is wasted
	for server := range a.servers {
		isReceiver[server] = a.computeExcess(server) < 0
	}
	for {
		worst, worstDistance := -1, 0.0
		for server := range a.servers {
			distance := math.Abs(a.computeExcess(server))
			if !isStuck[server] && distance > max(worstDistance, a.computeSlack(server, tolerance)) {
				worst, worstDistance = server, distance
			}
		}
		if worst < 0 {
			return hasMoved
		}
		if best := a.findBalancingTransfer(worst, isReceiver, tolerance); best.score > 0 {
			a.applyTransfer(best)
			hasMoved = true
		} else {
			isStuck[worst] = true
		}
	}
}

// findBalancingTransfer returns the best transfer to or from server. Its score is 0 if there is none.
func (a *assignment) findBalancingTransfer(server int, isReceiver []bool, tolerance float64) (best transfer) {
	var shards []int
	consider := func(group shardGroup, donor, receiver int) {
		surplus, deficit := a.computeExcess(donor), -a.computeExcess(receiver)
		if surplus <= 0 || deficit <= 0 || !isReceiver[receiver] || isReceiver[donor] || !a.canJoin(group.members, donor, receiver) {
			return
		}
		weightLimit := min(surplus+a.computeSlack(donor, tolerance), deficit+a.computeSlack(receiver, tolerance), (surplus+deficit+a.meanWeight/2)/2)
		var weight float64
		shards, weight = a.takeShards(group, receiver, weightLimit, shards)
		gain := weight * (surplus + deficit - weight - a.meanWeight/100)
		if score := gain / a.computePeerCost(group.members, donor, receiver, len(shards)); score > best.score {
			best = transfer{shards: slices.Clone(shards), donor: donor, receiver: receiver, score: score}
		}
	}
	for _, group := range a.groups {
		switch {
		case a.computeExcess(server) < 0:
			for _, donor := range group.members {
				consider(group, donor, server)
			}
		case slices.Contains(group.members, server):
			for receiver := range a.servers {
				consider(group, server, receiver)
			}
		}
	}
	return best
}

// evictReplicas moves every replica that is on a leaving server or exceeds the zone limit, unless
// no server can receive it.
func (a *assignment) evictReplicas() {
	for hasMoved := true; hasMoved; {
		hasMoved = false
		for _, group := range a.groupShards() {
			if best := a.findEviction(group); len(best.shards) > 0 {
				a.applyTransfer(best)
				hasMoved = true
			}
		}
	}
}

// findEviction returns the best transfer of a misplaced member of group, if there is one.
func (a *assignment) findEviction(group shardGroup) (best transfer) {
	misplaced := slices.DeleteFunc(slices.Clone(group.members), func(member int) bool {
		return !a.servers[member].isLeaving && a.countZoneMembers(group.members, -1, a.servers[member].zone) <= a.zoneLimit
	})
	if len(misplaced) == 0 {
		return best
	}
	donor := slices.MaxFunc(misplaced, func(x, y int) int { return cmp.Compare(a.computeExcess(x), a.computeExcess(y)) })
	best.score = math.Inf(-1)
	for receiver := range a.servers {
		if !a.canJoin(group.members, donor, receiver) {
			continue
		}
		room := a.computeSlack(receiver, a.computeGoalTolerance()) - a.computeExcess(receiver)
		shards, weight := a.takeShards(group, receiver, room, nil)
		score := weight * room / a.computePeerCost(group.members, donor, receiver, len(shards))
		if len(shards) == 0 { // negative, so chosen only if no receiver has room
			shards, score = group.shards[:1], room-a.weights[group.shards[0]]
		}
		if score > best.score {
			best = transfer{shards: shards, donor: donor, receiver: receiver, score: score}
		}
	}
	return best
}
