package status

import (
	"fmt"
	"slices"

	"github.com/dustin/go-humanize"

	"github.com/dalmoor-freight/qgraph/internal/base/placement"
	"github.com/dalmoor-freight/qgraph/internal/base/shardview"
	"github.com/dalmoor-freight/qgraph/internal/base/wire"
)

// minReportedStallSeconds is longer than the copy of a usual shard takes.
const minReportedStallSeconds = 15

// Rebalancing is the progress of the shards towards the layout's placement.
type Rebalancing struct {
	MovingShardCount int    `json:"moving_shard_count"` // their voters differ from the layout's replica set
	LearnerCount     int    `json:"learner_count"`      // replicas that are catching up
	TransferredBytes uint64 `json:"transferred_bytes"`  // of the checkpoint transfers in progress
	// MissingServerCount is how many servers must join, or return, before each shard can have all its replicas.
	MissingServerCount int `json:"missing_server_count"`

	// The controller's plan; zero while the system shard is down.
	RemainingReplicaCount            uint32 `json:"remaining_replica_count"` // to be copied, those in progress included
	RemainingBytes                   uint64 `json:"remaining_bytes"`
	RemainingLeadershipTransferCount uint32 `json:"remaining_handover_count"`
	StalledSeconds                   uint32 `json:"stalled_seconds"`            // since RemainingReplicaCount last changed
	IsBalanced                       bool   `json:"is_balanced"`                // the plan is complete, and every shard is healthy
	Obstacle                         string `json:"obstacle,omitempty"`         // why some work cannot proceed
	UpgradeObstacle                  string `json:"upgrade_obstacle,omitempty"` // why the cluster version cannot rise
}

// summarizeRebalancing needs r.Servers and r.Shards.
func (r *Report) summarizeRebalancing(answers map[uint32]Answer) Rebalancing {
	var rebalancing Rebalancing
	isBack := func(id uint32) bool { return answers[id].Status != nil && !r.partitioned[id] }
	for _, server := range r.layout.Servers {
		answer := answers[server.Id]
		plan := answer.Rebalancing
		if plan == nil || len(r.shards) > 0 && r.shards[0].Leader != server.Id {
			continue
		}
		// The controller polls slowly while it is idle, and plans again once it sees a server return.
		isOutdated := slices.ContainsFunc(slices.Concat(plan.DownServers, plan.LostServers), isBack) ||
			answer.Status.GetLayoutVersion() < r.layout.Version
		rebalancing = Rebalancing{
			RemainingReplicaCount: plan.RemainingReplicaCount, RemainingBytes: plan.RemainingBytes,
			RemainingLeadershipTransferCount: plan.RemainingLeadershipTransferCount, StalledSeconds: plan.StalledSeconds,
			Obstacle: plan.Obstacle, UpgradeObstacle: plan.UpgradeObstacle,
			IsBalanced: plan.IsBalanced && !isOutdated && r.Shards.Healthy == r.Shards.Total,
		}
	}
	isLeaving := func(id uint32) bool { return r.layout.FindServer(id).GetDraining() || r.layout.IsForgotten(id) }
	for _, shard := range r.shards {
		voters := shardview.ListServers(shard.Latest.GetConfiguration().GetVoters())
		if len(placement.Subtract(voters, shard.Desired)) > 0 {
			rebalancing.MovingShardCount++
		}
		if slices.ContainsFunc(slices.Concat(shard.ListNewestVoters(), shard.Desired), isLeaving) {
			rebalancing.IsBalanced = false
		}
		rebalancing.LearnerCount += len(shard.Latest.GetLearners())
		rebalancing.TransferredBytes += shard.Latest.GetTransferredBytes()
	}
	rebalancing.MissingServerCount = countMissingServers(r.layout)
	switch unhealthyCount := r.Shards.Total - r.Shards.Healthy; {
	case len(r.shards) > 0 && r.shards[0].Leader == 0:
		rebalancing.Obstacle = "shard 0, whose leader runs the controller, is unavailable"
	case rebalancing.Obstacle == "" && unhealthyCount > 0 && !rebalancing.HasWork():
		rebalancing.Obstacle = fmt.Sprintf(
			"%d shards lack a replica until its server returns, reconnects or is replaced", unhealthyCount)
	}
	return rebalancing
}

func countMissingServers(layout *wire.Layout) int {
	missingCount := layout.CountReplicas()
	for _, server := range layout.Servers {
		if !server.Draining && !server.Lost && !layout.IsForgotten(server.Id) {
			missingCount--
		}
	}
	return max(missingCount, 0)
}

// HasWork reports whether any replica or leader is moving, or is planned to.
func (r Rebalancing) HasWork() bool {
	return r.RemainingReplicaCount+r.RemainingLeadershipTransferCount > 0 || r.MovingShardCount+r.LearnerCount > 0
}

// FormatProgress describes the remaining work, and on further lines any stall or obstacle.
func (r Rebalancing) FormatProgress() string {
	switch {
	case r.HasWork():
	case r.IsBalanced:
		return "idle"
	case r.Obstacle != "":
		return "blocked: " + r.Obstacle
	default:
		return "planning"
	}
	progress := fmt.Sprintf("%d shards moving, %d replicas catching up (%s sent)",
		r.MovingShardCount, r.LearnerCount, humanize.IBytes(r.TransferredBytes))
	// The counts are also zero while there is no controller, or it has no plan yet.
	if r.RemainingReplicaCount+r.RemainingLeadershipTransferCount > 0 {
		progress = fmt.Sprintf("%d replicas (%s) and %d leaders left to move; %s",
			r.RemainingReplicaCount, humanize.IBytes(r.RemainingBytes), r.RemainingLeadershipTransferCount, progress)
	}
	if r.StalledSeconds >= minReportedStallSeconds {
		progress += fmt.Sprintf("\n  stalled: no copy has finished for %d s", r.StalledSeconds)
	}
	if r.Obstacle != "" {
		progress += "\n  blocked: " + r.Obstacle
	}
	return progress
}
