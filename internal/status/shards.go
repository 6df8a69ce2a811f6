package status

import (
	"fmt"
	"slices"
	"strings"

	"github.com/dalmoor-freight/qgraph/internal/wire"
)

// ShardState is the condition of a shard that is not healthy.
type ShardState string

// The shard states.
const (
	ShardDegraded    ShardState = "degraded"    // serves, but lacks a voter
	ShardUnavailable ShardState = "unavailable" // has no leader
)

// Shards counts the shards in each state.
type Shards struct {
	Total       int       `json:"total"`
	Healthy     int       `json:"healthy"`
	Degraded    int       `json:"degraded"`
	Unavailable int       `json:"unavailable"`
	Problems    []Problem `json:"problems"` // unavailable first
}

// Problem is a group of shards that wait for the same servers.
type Problem struct {
	State      ShardState `json:"state"`
	Shards     []uint32   `json:"shards"`
	WaitingFor []string   `json:"waiting_for"`
	Remedy     string     `json:"remedy"`
}

// Rebalancing is the progress of the shards towards the layout's placement.
type Rebalancing struct {
	MovingShardCount int    `json:"moving_shard_count"` // their voters differ from the layout's replica set
	LearnerCount     int    `json:"learner_count"`      // replicas that are catching up
	TransferredBytes uint64 `json:"transferred_bytes"`  // of the checkpoint transfers in progress

	// The controller's plan; zero while the system shard is down.
	RemainingReplicaCount  uint32 `json:"remaining_replica_count"` // to be copied, those in progress included
	RemainingBytes         uint64 `json:"remaining_bytes"`
	RemainingHandoverCount uint32 `json:"remaining_handover_count"`
	IsBalanced             bool   `json:"is_balanced"`        // the plan for the current servers is complete
	Obstacle               string `json:"obstacle,omitempty"` // why some work cannot proceed
}

// shardView is what the servers that answered know of one shard.
type shardView struct {
	best       *wire.ReplicaStatus // the leader's, or else the one with the longest log; may be nil
	waitingFor []uint32
}

func (v shardView) hasLeader() bool { return v.best.GetIsLeader() }

func buildShardViews(layout *wire.Layout, answers map[uint32]Answer) []shardView {
	views := make([]shardView, len(layout.Shards))
	for _, server := range layout.Servers {
		for _, replica := range answers[server.Id].Status.GetReplicas() {
			if int(replica.Shard) >= len(views) {
				continue
			}
			view := &views[replica.Shard]
			view.waitingFor = append(view.waitingFor, replica.WaitingFor...)
			if view.best == nil || replica.IsLeader && !view.best.IsLeader ||
				replica.IsLeader == view.best.IsLeader && replica.LastIndex > view.best.LastIndex {
				view.best = replica
			}
		}
	}
	return views
}

// findMissingServers returns, in ascending order, the servers that the shard lacks.
func (v shardView) findMissingServers(layout *wire.Layout, desired []uint32, answers map[uint32]Answer) []uint32 {
	configuration := v.best.GetConfiguration()
	voters := slices.Concat(configuration.GetVoters(), configuration.GetOutgoing())
	var missing []uint32
	for _, voter := range voters {
		status := answers[voter.Server].Status
		if status == nil || v.hasLeader() && status.Incarnation != voter.Incarnation {
			missing = append(missing, voter.Server)
		}
	}
	if len(voters) == 0 {
		missing = slices.DeleteFunc(slices.Clone(desired), func(server uint32) bool { return answers[server].Status != nil })
	}
	if !v.hasLeader() {
		missing = slices.DeleteFunc(append(missing, v.waitingFor...), layout.IsForgotten)
	}
	slices.Sort(missing)
	return slices.Compact(missing)
}

func (v shardView) isMoving(desired []uint32) bool {
	voters := v.best.GetConfiguration().GetVoters()
	return slices.ContainsFunc(voters, func(voter *wire.Voter) bool { return !slices.Contains(desired, voter.Server) })
}

func summarizeShards(layout *wire.Layout, answers map[uint32]Answer, views []shardView) (Shards, Rebalancing) {
	shards := Shards{Total: len(views), Problems: []Problem{}}
	var rebalancing Rebalancing
	for _, answer := range answers {
		if plan := answer.Rebalancing; plan != nil {
			// The controller polls slowly while it is idle, and plans again once it sees a server return.
			isOutdated := slices.ContainsFunc(slices.Concat(plan.DownServers, plan.LostServers), func(id uint32) bool { return answers[id].Status != nil })
			rebalancing = Rebalancing{
				RemainingReplicaCount: plan.RemainingReplicaCount, RemainingBytes: plan.RemainingBytes,
				RemainingHandoverCount: plan.RemainingHandoverCount, Obstacle: plan.Obstacle,
				IsBalanced: plan.IsBalanced && !isOutdated && answer.Status.GetLayoutVersion() >= layout.Version,
			}
		}
	}
	problemIndexes := map[string]int{}
	for shard, view := range views {
		desired := layout.Shards[shard].Servers
		if view.isMoving(desired) {
			rebalancing.MovingShardCount++
		}
		rebalancing.LearnerCount += len(view.best.GetLearners())
		rebalancing.TransferredBytes += view.best.GetTransferredBytes()

		missing, state := view.findMissingServers(layout, desired, answers), ShardDegraded
		switch {
		case !view.hasLeader():
			shards.Unavailable++
			state = ShardUnavailable
		case len(missing) > 0:
			shards.Degraded++
		default:
			shards.Healthy++
			continue
		}
		key := fmt.Sprint(state, missing)
		if _, found := problemIndexes[key]; !found {
			problemIndexes[key] = len(shards.Problems)
			shards.Problems = append(shards.Problems, Problem{
				State: state, WaitingFor: getServerNames(layout, missing), Remedy: describeRemedy(layout, answers, state, missing),
			})
		}
		problem := &shards.Problems[problemIndexes[key]]
		problem.Shards = append(problem.Shards, uint32(shard))
	}
	slices.SortStableFunc(shards.Problems, func(a, b Problem) int { return strings.Compare(string(b.State), string(a.State)) })
	return shards, rebalancing
}

func describeRemedy(layout *wire.Layout, answers map[uint32]Answer, state ShardState, missing []uint32) string {
	down := slices.DeleteFunc(slices.Clone(missing), func(server uint32) bool {
		return answers[server].Status != nil || layout.IsForgotten(server)
	})
	switch {
	case len(down) > 0:
		return fmt.Sprintf("Start or reconnect %s. If a server is lost for good, run `qgraph cluster forget ID` (at most %d of a replica set).",
			strings.Join(getServerNames(layout, down), ", "), layout.FaultTolerance)
	case state == ShardDegraded:
		return "No action is needed: a restarted server is catching up, or a forgotten one is being replaced."
	case len(missing) > 0:
		return fmt.Sprintf("Check the network between the replicas: %s cannot be reached from all of them.",
			strings.Join(getServerNames(layout, missing), ", "))
	}
	return fmt.Sprintf("An election is in progress. If it does not end, more than %d replicas have lost their data; restore a backup.", layout.FaultTolerance)
}
