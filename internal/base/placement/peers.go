package placement

import (
	"cmp"
	"slices"

	"github.com/dalmoor-freight/qgraph/internal/base/wire"
)

// peerTolerance is how far from its quota a load may be pushed to end a peer relation. It is below
// triggerTolerance, so that balancing does not undo the move.
const peerTolerance = 0.13

// computePeerLimit returns the number of peers per server that plans aim to stay within: those of
// its initial replica sets, and of two more for later moves.
func computePeerLimit(layout *wire.Layout) int {
	return (setsPerServer + 2) * (layout.CountReplicas() - 1)
}

// limitPeers ends the weakest peer relations of the servers that exceed the peer limit.
func (a *assignment) limitPeers() {
	for hasMoved := true; hasMoved; {
		hasMoved = false
		for server := range a.servers {
			if a.servers[server].peerCount <= a.peerLimit {
				continue
			}
			var peers []int
			for peer, shardCount := range a.sharedShards[server] {
				if shardCount > 0 {
					peers = append(peers, peer)
				}
			}
			slices.SortStableFunc(peers, func(x, y int) int { return cmp.Compare(a.sharedShards[server][x], a.sharedShards[server][y]) })
			if slices.ContainsFunc(peers, func(peer int) bool { return a.separatePeers(server, peer) || a.separatePeers(peer, server) }) {
				hasMoved = true
			}
		}
	}
}

// separatePeers moves donor off every shard that it shares with peer, and fills the gap in its load.
// It undoes the moves unless all succeed and fewer peers exceed the limit.
func (a *assignment) separatePeers(donor, peer int) bool {
	excessBefore := a.countExcessPeers()
	var applied []transfer
	apply := func(t transfer, found bool) bool {
		if found {
			a.applyTransfer(t)
			applied = append(applied, t)
		}
		return found
	}
	succeeded := true
	for shard := 0; succeeded && shard < len(a.sets); shard++ {
		if slices.Contains(a.sets[shard], donor) && slices.Contains(a.sets[shard], peer) {
			succeeded = apply(a.findReceiver(shard, donor))
		}
	}
	for succeeded && -a.computeExcess(donor) > a.computeSlack(donor, peerTolerance) {
		succeeded = apply(a.findDonor(donor))
	}
	if succeeded && a.countExcessPeers() < excessBefore {
		return true
	}
	for _, t := range slices.Backward(applied) {
		a.applyTransfer(transfer{shards: t.shards, donor: t.receiver, receiver: t.donor})
	}
	return false
}

func (a *assignment) countExcessPeers() (count int) {
	for _, server := range a.servers {
		count += max(0, server.peerCount-a.peerLimit)
	}
	return count
}

// findReceiver returns the transfer of donor's replica of shard with the lowest peer cost.
func (a *assignment) findReceiver(shard, donor int) (best transfer, found bool) {
	for receiver := range a.servers {
		if a.computeExcess(receiver)+a.weights[shard] > a.computeSlack(receiver, peerTolerance) || !a.canJoin(a.sets[shard], donor, receiver) {
			continue
		}
		if score := 1 / a.computePeerCost(a.sets[shard], donor, receiver, 1); score > best.score {
			best = transfer{shards: []int{shard}, donor: donor, receiver: receiver, score: score}
		}
	}
	return best, best.score > 0
}

// findDonor returns a transfer to receiver that creates no peer relation, from the most loaded donor.
func (a *assignment) findDonor(receiver int) (best transfer, found bool) {
	for shard, members := range a.sets {
		if a.countSharedPeers(members, receiver) < len(members) {
			continue
		}
		for _, donor := range members {
			score := a.computeExcess(donor) - a.weights[shard] + a.computeSlack(donor, peerTolerance)
			if score > best.score && a.canJoin(members, donor, receiver) {
				best = transfer{shards: []int{shard}, donor: donor, receiver: receiver, score: score}
			}
		}
	}
	return best, best.score > 0
}
