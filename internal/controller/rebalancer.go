package controller

import (
	"context"
	"fmt"
	"maps"
	"slices"
	"strings"
	"time"

	"github.com/dalmoor-freight/qgraph/internal/placement"
	"github.com/dalmoor-freight/qgraph/internal/wire"
)

// planDelay is how long the servers and their health must be unchanged before a plan is made. One
// plan for servers that join together moves less than one plan for each.
const planDelay = time.Second

// stepTimeout lets a layout commit on a cluster whose transactions take seconds.
const stepTimeout = 15 * time.Second

// rebalancer is the state of one term as the leader of shard 0. None of it needs to survive: a
// successor plans again from the stored layout.
type rebalancer struct {
	*Controller
	monitor     *monitor
	throttle    throttle
	movingCount int // the replicas and leaders that the last step started or found moving

	inputs          string // describes the servers and their health
	inputsChangedAt time.Time
	target          []*wire.ReplicaSet // nil until there is a plan for inputs
	plannedAt       time.Time
	syncedAt        time.Time
	lastError       string
}

// rebalance runs for as long as this server leads shard 0.
func (c *Controller) rebalance(ctx context.Context) {
	ctx, cancel := context.WithCancel(ctx)
	r := &rebalancer{Controller: c, monitor: &monitor{controller: c, servers: map[uint32]*observation{}}}
	for ; ctx.Err() == nil && c.Node.IsLeader(systemShard); sleep(ctx, activeInterval) {
		if err := r.runStep(ctx); err != nil && ctx.Err() == nil && err.Error() != r.lastError {
			r.lastError = err.Error()
			c.Logger.Warn("cannot change the layout; retrying", "error", err)
		}
	}
	c.progress.Store(nil)
	cancel()
	r.monitor.group.Wait()
}

// runStep observes the cluster, and commits the next moves and removals, if any.
func (r *rebalancer) runStep(ctx context.Context) error {
	layout := r.Node.GetLayout()
	reports, downtimes, isComplete := r.monitor.observe(ctx, layout)
	if !isComplete {
		r.progress.Store(&progress{&wire.RebalancingStatus{}, layout})
		return nil
	}
	cluster := placement.Cluster{Health: placement.ClassifyServers(layout, downtimes, r.ReplaceAfter)}
	isIdle := r.GetStatus().GetIsBalanced()
	if r.noteInputs(layout, cluster); isIdle && r.target != nil && time.Since(r.syncedAt) < idleInterval {
		return nil
	}
	cluster.ShardBytes = estimateShardBytes(len(layout.Shards), reports)
	if r.target == nil && time.Since(r.inputsChangedAt) >= planDelay || isIdle && r.target != nil && time.Since(r.plannedAt) >= sizeInterval {
		r.target, r.plannedAt = placement.PlanTarget(layout, cluster), time.Now()
	}
	next := r.planNextLayout(layout, cluster, reports, downtimes)
	if next.EqualVT(layout) && time.Since(r.syncedAt) < idleInterval {
		return nil
	}
	return r.commitStep(ctx, layout, next)
}

// planNextLayout publishes the progress, and returns layout with the next moves and removals.
func (r *rebalancer) planNextLayout(layout *wire.Layout, cluster placement.Cluster, reports map[uint32]*wire.AdminResponse, downtimes map[uint32]time.Duration) *wire.Layout {
	views := collectShards(layout, reports)
	var states []placement.ShardState
	for _, view := range views {
		states = append(states, view.getState())
	}
	r.publishStatus(layout, cluster, states, downtimes)
	next := layout.CloneVT()
	changeCount, moveLimit := 0, r.throttle.update(reports, r.movingCount, computeMinMoveLimit(layout, cluster))
	if r.target != nil {
		next.Shards, changeCount = placement.PlanStep(layout, r.target, cluster, states, moveLimit)
		// Balancing is suspended while a server is down, so it may be unfinished.
		next.Rebalancing = hasBalancingMoves(layout, cluster, r.target) || layout.Rebalancing && len(r.GetStatus().DownServers) > 0
	}
	r.movingCount = 0
	for shard, set := range next.Shards {
		if state := states[shard]; state.Leader != 0 && (set.Servers[0] != layout.Shards[shard].Servers[0] || !state.IsSettled(set)) {
			r.movingCount += max(1, len(placement.Subtract(set.Servers, state.Voters)))
		}
	}
	for _, server := range slices.Clone(next.Servers) {
		server.Lost = cluster.Health[server.Id] == placement.Lost
		if changeCount == 0 && (server.Draining || layout.IsForgotten(server.Id)) && isReleased(layout, server.Id, views, reports) {
			r.Logger.Info("removing a server that holds no replica", "name", server.Name)
			placement.RemoveServer(next, server.Id)
		}
	}
	return next
}

// hasBalancingMoves reports whether target takes a replica from a server that stays.
func hasBalancingMoves(layout *wire.Layout, cluster placement.Cluster, target []*wire.ReplicaSet) bool {
	for shard, set := range layout.Shards {
		for _, id := range placement.Subtract(set.Servers, target[shard].Servers) {
			if !cluster.MustLeave(layout, id) {
				return true
			}
		}
	}
	return false
}

// computeMinMoveLimit returns how many replicas move at once however much that slows commits. It is
// higher while shards lack a replica.
func computeMinMoveLimit(layout *wire.Layout, cluster placement.Cluster) int {
	for _, server := range layout.Servers {
		if layout.IsForgotten(server.Id) || cluster.Health[server.Id] == placement.Lost {
			return 2 * len(layout.Servers)
		}
	}
	return max(len(layout.Servers)/2, 8)
}

// commitStep stores next, unless the layout has changed since base. Even then, or
// with nothing to store, it publishes the stored layout, whose editor may have crashed before it could.
func (r *rebalancer) commitStep(ctx context.Context, base, next *wire.Layout) error {
	ctx, cancel := context.WithTimeout(ctx, stepTimeout)
	defer cancel()
	r.syncedAt = time.Now()
	edited, err := r.editLayout(ctx, func(stored *wire.Layout) error {
		if stored.Version == base.Version {
			stored.Servers, stored.Shards, stored.LastServerId, stored.Rebalancing = next.Servers, next.Shards, next.LastServerId, next.Rebalancing
		}
		return nil
	})
	if err != nil {
		return err
	}
	for _, server := range base.Servers {
		if server.Draining && edited.FindServer(server.Id) == nil { // the others no longer send it anything
			_, _ = r.callServer(ctx, server, &wire.AdminRequest{MergeLayout: edited}) // one that is down learns it when it starts
		}
	}
	return r.updateOwnEntry(ctx)
}

// noteInputs discards the plan if the servers or their health have changed.
func (r *rebalancer) noteInputs(layout *wire.Layout, cluster placement.Cluster) {
	var inputs strings.Builder
	for _, server := range layout.Servers {
		fmt.Fprintln(&inputs, server.Id, server.Zone, server.Draining, layout.IsForgotten(server.Id), cluster.Health[server.Id])
	}
	if inputs.String() != r.inputs {
		r.inputs, r.inputsChangedAt, r.target = inputs.String(), time.Now(), nil
	}
}

// publishStatus computes the progress towards the target, or towards layout while there is none.
func (r *rebalancer) publishStatus(layout *wire.Layout, cluster placement.Cluster, states []placement.ShardState, downtimes map[uint32]time.Duration) {
	status, target := &wire.RebalancingStatus{}, r.target
	if target == nil {
		target = layout.Shards
	}
	leaderlessCount, isReached := 0, r.target != nil
	for shard, state := range states {
		current := layout.Shards[shard]
		isReached = isReached && slices.Equal(current.Servers, target[shard].Servers) && state.IsSettled(current)
		if state.Leader == 0 {
			leaderlessCount++
			state.Voters = current.Servers
		} else if !state.IsSettled(current) {
			status.MovingShardCount++
		}
		copyCount := len(placement.Subtract(target[shard].Servers, state.Voters))
		status.RemainingReplicaCount += uint32(copyCount)
		status.RemainingBytes += uint64(copyCount) * cluster.ShardBytes[shard]
		if current.Servers[0] != target[shard].Servers[0] {
			status.RemainingHandoverCount++
		}
	}
	if status.IsBalanced = isReached; r.target == nil { // the last plan is the best estimate until there is a new one
		status.RemainingReplicaCount = max(status.RemainingReplicaCount, r.GetStatus().GetRemainingReplicaCount())
		status.RemainingBytes = max(status.RemainingBytes, r.GetStatus().GetRemainingBytes())
	}
	isOverdue := false
	for _, id := range slices.Sorted(maps.Keys(downtimes)) {
		if cluster.Health[id] == placement.Lost {
			status.LostServers = append(status.LostServers, id)
		} else {
			status.DownServers = append(status.DownServers, id)
			isOverdue = isOverdue || downtimes[id] >= r.ReplaceAfter
		}
	}
	status.Obstacle = describeObstacle(layout, cluster, isOverdue, leaderlessCount)
	r.logProgress(r.GetStatus(), status)
	r.progress.Store(&progress{status, layout})
	r.monitor.isActive.Store(!status.IsBalanced)
}

func describeObstacle(layout *wire.Layout, cluster placement.Cluster, isOverdue bool, leaderlessCount int) string {
	remainingCount := 0
	for _, server := range layout.Servers {
		if !cluster.MustLeave(layout, server.Id) {
			remainingCount++
		}
	}
	switch {
	case remainingCount < layout.CountReplicas():
		return fmt.Sprintf("each shard needs %d replicas, but only %d servers remain: add a server", layout.CountReplicas(), remainingCount)
	case isOverdue:
		return "too many servers are down to replace them automatically: start them, or forget those that are lost"
	case leaderlessCount > 0 && len(cluster.Health) > 0:
		return fmt.Sprintf("%d shards have no leader and cannot move", leaderlessCount)
	}
	return ""
}

func (r *rebalancer) logProgress(previous, status *wire.RebalancingStatus) {
	if len(placement.Subtract(status.LostServers, previous.GetLostServers())) > 0 {
		r.Logger.Warn("replacing servers that stay down", "servers", status.LostServers, "replace_after", r.ReplaceAfter)
	}
	if status.RemainingReplicaCount > 0 && previous.GetRemainingReplicaCount() == 0 {
		r.Logger.Info("rebalancing", "replica_count", status.RemainingReplicaCount, "bytes", status.RemainingBytes)
	}
	if status.RemainingReplicaCount == 0 && previous.GetRemainingReplicaCount() > 0 {
		r.Logger.Info("all planned replicas are copied")
	}
}
