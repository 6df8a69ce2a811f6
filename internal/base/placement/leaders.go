package placement

import (
	"cmp"
	"slices"

	"github.com/dalmoor-freight/qgraph/internal/base/wire"
)

// orderSets returns the replica sets in order of preference for leadership. They begin with
// firstChoices, and then have the substitutes among leaders. The later choices of one server's shards
// follow the preferred zones, and are spread, so that its failure adds little to each of its peers.
func (a *assignment) orderSets(firstChoices, leaders []int) []*wire.ReplicaSet {
	type choice struct{ predecessor, predecessorCount, server int }
	choiceCounts := map[choice]int{}
	sets := make([]*wire.ReplicaSet, len(a.sets))
	for shard, leader := range leaders {
		order := slices.Clone(a.sets[shard])
		for position := range order {
			next := leader
			if position == 0 {
				next = firstChoices[shard]
			} else if !slices.Contains(order[position:], leader) {
				next = slices.MinFunc(a.filterPreferred(order[position:]), func(x, y int) int {
					return choiceCounts[choice{leader, position, x}] - choiceCounts[choice{leader, position, y}]
				})
				choiceCounts[choice{leader, position, next}]++
			}
			index := slices.Index(order, next)
			order = slices.Insert(slices.Delete(order, index, index+1), position, next)
		}
		sets[shard] = &wire.ReplicaSet{}
		for _, member := range order {
			sets[shard].Servers = append(sets[shard].Servers, a.servers[member].id)
		}
	}
	return sets
}

// chooseLeaders returns the first choice of each shard: where possible that of current, which may be nil.
// With evensCounts, each server leads about as many shards.
func (a *assignment) chooseLeaders(current []*wire.ReplicaSet, evensCounts bool) []int {
	leaders := make([]int, len(a.sets))
	ledShards := make([][]int, len(a.servers))
	isLeaderless := make([]bool, len(a.sets))
	for shard := range a.sets {
		members := a.listCandidates(shard)
		index := slices.IndexFunc(members, func(member int) bool {
			return current != nil && a.servers[member].id == current[shard].Servers[0]
		})
		if index < 0 {
			isLeaderless[shard] = true
			continue
		}
		ledShards[members[index]] = append(ledShards[members[index]], shard)
	}
	// The members of a group take turns, so that a server leads some shards in each of its groups.
	for _, group := range a.groupShards() {
		turns := map[int]int{}
		for _, shard := range group.shards {
			if isLeaderless[shard] {
				leader := slices.MinFunc(a.filterPreferred(group.members), func(x, y int) int {
					return cmp.Or(turns[x]-turns[y], len(ledShards[x])-len(ledShards[y]))
				})
				ledShards[leader] = append(ledShards[leader], shard)
				turns[leader]++
			}
		}
	}
	for hasMoved := evensCounts; hasMoved; {
		hasMoved = false
		stuckCounts := make([]int, len(a.servers))
		for server := range a.servers {
			count := len(ledShards[server])
			if count <= stuckCounts[server] {
				continue
			}
			// Without a chain, no reached server has one either while it leads at most as many shards.
			isShed, stuckServers := a.shedLeadership(ledShards, server, count-1, a.listCandidates)
			for _, stuck := range stuckServers {
				stuckCounts[stuck] = max(stuckCounts[stuck], count)
			}
			hasMoved = hasMoved || isShed
		}
	}
	assignLeaders(leaders, ledShards)
	return leaders
}

func assignLeaders(leaders []int, ledShards [][]int) {
	for server, shards := range ledShards {
		for _, shard := range shards {
			leaders[shard] = server
		}
	}
}

// shedLeadership looks for the shortest chain of leadership transfers from source to a server that leads fewer than
// maxCount shards, and applies it. If there is none, it returns the servers that it has reached.
func (a *assignment) shedLeadership(ledShards [][]int, source, maxCount int, listCandidates func(shard int) []int) (isShed bool, stuckServers []int) {
	type leadershipTransfer struct{ from, shard int }
	reachedBy, isReached := make([]leadershipTransfer, len(a.servers)), make([]bool, len(a.servers))
	isReached[source] = true
	reached := []int{source}
	for index := 0; index < len(reached); index++ {
		server := reached[index]
		if len(ledShards[server]) < maxCount {
			for ; server != source; server = reachedBy[server].from {
				step := reachedBy[server]
				position := slices.Index(ledShards[step.from], step.shard)
				ledShards[step.from] = slices.Delete(ledShards[step.from], position, position+1)
				ledShards[server] = append(ledShards[server], step.shard)
			}
			return true, nil
		}
		for _, shard := range ledShards[server] {
			for _, member := range listCandidates(shard) {
				if !isReached[member] && !a.servers[member].isLeaving {
					isReached[member], reachedBy[member] = true, leadershipTransfer{from: server, shard: shard}
					reached = append(reached, member)
				}
			}
		}
	}
	return false, reached
}
