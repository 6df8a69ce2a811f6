package placement

import (
	"slices"

	"github.com/dalmoor-freight/qgraph/internal/base/wire"
)

// Limits on concurrent changes, per server. A server has slotCount slots for sending checkpoints and
// as many for receiving them. A transfer takes one per slotBytes, so that 4 large shards or 32 small
// ones move at once: the time to move a small one is nearly all waiting.
const (
	slotCount                     = 32
	slotBytes                     = 2 << 20
	maxSlotsPerTransfer           = 8
	maxLeadershipTransfersPerStep = 8
)

// ShardState is a shard as its leader reports it.
type ShardState struct {
	Leader uint32   // 0 if no server reports that it leads
	Voters []uint32 // the servers of its last configuration; of the outgoing side if that is joint
	// IsChanging is set while the last configuration is joint or not chosen.
	IsChanging bool
}

// IsSettled reports whether the shard's chosen, final configuration consists of set's servers.
func (s ShardState) IsSettled(set *wire.ReplicaSet) bool {
	return s.Leader != 0 && !s.IsChanging && len(Subtract(set.Servers, s.Voters)) == 0
}

// Subtract returns the elements of servers that are not in others.
func Subtract(servers, others []uint32) []uint32 {
	return slices.DeleteFunc(slices.Clone(servers), func(id uint32) bool { return slices.Contains(others, id) })
}

// transferSlots counts the occupied slots of each server. A shard's leader is the source.
type transferSlots struct {
	cluster            Cluster
	outgoing, incoming map[uint32]int
}

func (s transferSlots) countSlots(shard int) int {
	return int(min(1+s.cluster.getShardBytes(shard)/slotBytes, maxSlotsPerTransfer))
}

func (s transferSlots) hasRoom(shard int, source uint32, receivers []uint32) bool {
	needed := s.countSlots(shard)
	// An idle source may exceed its limit, or a move of more replicas than the limit would never start.
	return (s.outgoing[source] == 0 || s.outgoing[source]+needed*len(receivers) <= slotCount) &&
		!slices.ContainsFunc(receivers, func(id uint32) bool { return s.incoming[id]+needed > slotCount })
}

func (s transferSlots) reserve(shard int, source uint32, receivers []uint32) {
	s.outgoing[source] += s.countSlots(shard) * len(receivers)
	for _, id := range receivers {
		s.incoming[id] += s.countSlots(shard)
	}
}

// PlanStep returns the layout's replica sets with some replaced by those of target, and how many.
// A shard goes to its target set in one change, so no intermediate set breaks the zone limit.
// Shards with the fewest live replicas go first. No change starts once moveLimit replicas and leaders
// are moving in the whole cluster. Moves of shards that lack no replica do not count against those that do.
func PlanStep(layout *wire.Layout, target []*wire.ReplicaSet, cluster Cluster, states []ShardState, moveLimit int) (sets []*wire.ReplicaSet, changeCount int) {
	isDown := func(id uint32) bool { return !cluster.isLive(layout, id) }
	isBlocked := func(id uint32) bool { return !cluster.canReceive(layout, id) }
	slots := transferSlots{cluster: cluster, outgoing: map[uint32]int{}, incoming: map[uint32]int{}}
	shardsByDownCount := make([][]int, layout.CountReplicas()+1)
	balancingCount := 0 // the replicas in transfer of shards that lack none
	for shard, set := range layout.Shards {
		state := states[shard]
		downCount := len(state.Voters) - len(slices.DeleteFunc(slices.Clone(state.Voters), isDown))
		receivers := Subtract(set.Servers, state.Voters)
		switch {
		case state.Leader == 0:
		case !state.IsSettled(set) && !slices.ContainsFunc(receivers, isBlocked):
			slots.reserve(shard, state.Leader, receivers)
			if downCount > 0 {
				moveLimit -= len(receivers)
			} else {
				balancingCount += len(receivers)
			}
		case !slices.Equal(set.Servers, target[shard].Servers): // settled, or stuck on a receiver that is down or stalled
			shardsByDownCount[downCount] = append(shardsByDownCount[downCount], shard)
		}
	}
	sets = slices.Clone(layout.Shards)
	leadershipTransfers := map[uint32]int{}
	for downCount, shards := range slices.Backward(shardsByDownCount) {
		if downCount == 0 {
			moveLimit -= balancingCount
		}
		for _, shard := range shards {
			state, next := states[shard], target[shard].Servers
			receivers := Subtract(next, state.Voters)
			switch {
			case moveLimit <= 0:
				return sets, changeCount
			case len(receivers) > 0:
				if slices.ContainsFunc(receivers, isBlocked) || !slots.hasRoom(shard, state.Leader, receivers) {
					continue
				}
				slots.reserve(shard, state.Leader, receivers)
				moveLimit -= len(receivers)
			case state.IsSettled(sets[shard]) && next[0] != state.Leader && next[0] != sets[shard].Servers[0]:
				if max(leadershipTransfers[state.Leader], leadershipTransfers[next[0]]) >= maxLeadershipTransfersPerStep {
					continue
				}
				leadershipTransfers[state.Leader]++
				leadershipTransfers[next[0]]++
				moveLimit--
			}
			sets[shard] = target[shard]
			changeCount++
		}
	}
	return sets, changeCount
}

// CancelBlockedMoves returns a copy of layout without the moves whose receiver is down or stalled, so that a plan
// from it chooses other receivers.
func CancelBlockedMoves(layout *wire.Layout, cluster Cluster, states []ShardState) *wire.Layout {
	layout = layout.CloneVT()
	isUnknown := func(id uint32) bool { return layout.FindServer(id) == nil }
	for shard, set := range layout.Shards {
		state := states[shard]
		if state.Leader == 0 || state.IsChanging || slices.ContainsFunc(state.Voters, isUnknown) {
			continue
		}
		donors := Subtract(state.Voters, set.Servers)
		for index, receiver := range Subtract(set.Servers, state.Voters) {
			if !cluster.canReceive(layout, receiver) {
				set.Servers[slices.Index(set.Servers, receiver)] = donors[index]
			}
		}
	}
	return layout
}
