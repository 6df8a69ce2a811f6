package placement

import (
	"cmp"
	"math"
	"slices"

	"github.com/dalmoor-freight/qgraph/internal/base/wire"
)

// A server that is down, degraded or on probation is unfit: it leads no shard that a fit member can lead. It stays the first choice of
// its shards, so they return to it without a plan. The next fit member of the replica set substitutes for it.

// listFitCandidates returns the servers that may lead shard for now.
func (a *assignment) listFitCandidates(shard int) []int {
	isUnfit := func(member int) bool { return a.servers[member].isUnfit }
	if slices.ContainsFunc(a.sets[shard], isUnfit) {
		if fit := slices.DeleteFunc(slices.Clone(a.sets[shard]), isUnfit); len(fit) > 0 {
			return a.filterPreferred(fit)
		}
	}
	return a.listCandidates(shard)
}

// findActingLeaders returns the leader of each shard: its first choice, or else the substitute that is first in current.
func (a *assignment) findActingLeaders(firstChoices []int, current []*wire.ReplicaSet) []int {
	leaders := slices.Clone(firstChoices)
	for shard, firstChoice := range firstChoices {
		if candidates := a.listFitCandidates(shard); !slices.Contains(candidates, firstChoice) {
			getRank := func(member int) uint { return uint(slices.Index(current[shard].Servers, a.servers[member].id)) } // a new member is last
			leaders[shard] = slices.MinFunc(candidates, func(x, y int) int { return cmp.Compare(getRank(x), getRank(y)) })
		}
	}
	return leaders
}

// relieveSubstitutes changes leaders, so that no substitute leads far more shards than the mean. A smaller excess is not worth
// the transfers, which the next change of a server's fitness would make obsolete.
func (a *assignment) relieveSubstitutes(firstChoices, leaders []int) {
	ledShards, isSubstitute := make([][]int, len(a.servers)), make([]bool, len(a.servers))
	for shard, leader := range slices.Backward(leaders) { // the controller runs on the leader of shard 0, so that moves last
		ledShards[leader] = append(ledShards[leader], shard)
		isSubstitute[leader] = isSubstitute[leader] || leader != firstChoices[shard]
	}
	meanCount := float64(len(leaders)) / float64(a.countFitCandidates())
	triggerCount, goalCount := int(math.Ceil(meanCount*(1+leaderLimits.trigger))), int(math.Ceil(meanCount*(1+leaderLimits.goal)))
	for server := range a.servers {
		if isSubstitute[server] && len(ledShards[server]) > triggerCount {
			for len(ledShards[server]) > goalCount {
				if isShed, _ := a.shedLeadership(ledShards, server, goalCount, a.listFitCandidates); !isShed {
					break
				}
			}
		}
	}
	assignLeaders(leaders, ledShards)
}
