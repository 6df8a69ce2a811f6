package controller

import (
	"fmt"
	"maps"
	"slices"
	"strings"
	"time"

	"github.com/dalmoor-freight/qgraph/internal/base/placement"
	"github.com/dalmoor-freight/qgraph/internal/base/wire"
)

// progressReporter computes the status that Controller.GetStatus returns, and logs its changes.
type progressReporter struct {
	controller   *Controller
	progressedAt time.Time // when the remaining work last changed
	crowdedZones []string  // those that the last plan gave a majority of some shard
}

// publishStatus computes the progress towards target, or towards the layout if target is nil.
func (p *progressReporter) publishStatus(seen *observation, target []*wire.ReplicaSet) {
	c := p.controller
	previous, status := c.GetStatus(), countRemainingWork(seen, target)
	if target == nil { // the last plan is the best estimate until there is a new one
		status.RemainingReplicaCount = max(status.RemainingReplicaCount, previous.GetRemainingReplicaCount())
		status.RemainingBytes = max(status.RemainingBytes, previous.GetRemainingBytes())
	} else {
		p.logCrowdedZones(seen.layout, target)
	}
	for _, id := range slices.Sorted(maps.Keys(seen.downtimes)) {
		if seen.cluster.Health[id] == placement.Lost {
			status.LostServers = append(status.LostServers, id)
		} else {
			status.DownServers = append(status.DownServers, id)
		}
	}
	status.Obstacle = describeObstacle(seen, target, c.ReplaceAfter)
	status.IsBalanced = status.IsBalanced && status.Obstacle == ""
	if status.RemainingReplicaCount == 0 || status.RemainingReplicaCount != previous.GetRemainingReplicaCount() {
		p.progressedAt = c.Runtime.GetTime()
	}
	status.StalledSeconds = uint32(c.getTimeSince(p.progressedAt).Seconds())
	p.logProgress(previous, status)
	c.progress.Store(&progress{status, seen.layout})
}

func countRemainingWork(seen *observation, target []*wire.ReplicaSet) *wire.RebalancingStatus {
	status := &wire.RebalancingStatus{IsBalanced: target != nil}
	if target == nil {
		target = seen.layout.Shards
	}
	for shard, state := range seen.states {
		current := seen.layout.Shards[shard]
		if !slices.Equal(current.Servers, target[shard].Servers) || !state.IsSettled(current) {
			status.IsBalanced = false
		}
		if state.Leader == 0 {
			state.Voters = current.Servers
		} else if !state.IsSettled(current) {
			status.MovingShardCount++
		}
		copyCount := len(placement.Subtract(target[shard].Servers, state.Voters))
		status.RemainingReplicaCount += uint32(copyCount)
		status.RemainingBytes += uint64(copyCount) * seen.cluster.ShardBytes[shard]
		if current.Servers[0] != target[shard].Servers[0] {
			status.RemainingLeadershipTransferCount++
		}
	}
	return status
}

// describeObstacle returns why some work cannot proceed, or "" if all can.
func describeObstacle(seen *observation, target []*wire.ReplicaSet, replaceAfter time.Duration) string {
	layout, cluster := seen.layout, seen.cluster
	mustLeave := func(id uint32) bool { return cluster.MustLeave(layout, id) }
	var downNames, stalledNames []string
	remainingCount, leaderlessCount, isOverdue := 0, 0, false
	for _, server := range filterMembers(layout, func(id uint32) bool { return !mustLeave(id) }) {
		remainingCount++
		if cluster.Health[server.Id] == placement.Down {
			downNames = append(downNames, server.Name)
			isOverdue = isOverdue || seen.downtimes[server.Id] >= replaceAfter
		} else if cluster.IsStalled[server.Id] {
			stalledNames = append(stalledNames, server.Name)
		}
	}
	for _, state := range seen.states {
		if state.Leader == 0 {
			leaderlessCount++
		}
	}
	keepsLeavingServer := func(set *wire.ReplicaSet) bool { return slices.ContainsFunc(set.Servers, mustLeave) }
	switch {
	case remainingCount < layout.CountReplicas():
		return fmt.Sprintf("each shard needs %d replicas, but only %d servers remain: add a server",
			layout.CountReplicas(), remainingCount)
	case isOverdue:
		return "too many servers are down to replace them automatically: start them, or forget those that are lost"
	case leaderlessCount > 0 && len(cluster.Health) > 0:
		return fmt.Sprintf("%d shards have no leader and cannot move", leaderlessCount)
	case len(downNames) > 0 && slices.ContainsFunc(target, keepsLeavingServer):
		return fmt.Sprintf("some replicas have no live server to move to: start %s, or add a server",
			strings.Join(downNames, ", "))
	case len(stalledNames) > 0 && slices.ContainsFunc(target, keepsLeavingServer):
		return fmt.Sprintf("some replicas have no working disk to move to: repair that of %s, or add a server", strings.Join(stalledNames, ", "))
	case len(downNames) > 0 && layout.Rebalancing:
		return "balancing waits for the return or replacement of " + strings.Join(downNames, ", ")
	}
	return ""
}

// logCrowdedZones warns when target newly gives a zone a majority of some shard's replicas.
func (p *progressReporter) logCrowdedZones(layout *wire.Layout, target []*wire.ReplicaSet) {
	zones := placement.FindCrowdedZones(layout, target)
	if len(zones) > 0 && !slices.Equal(zones, p.crowdedZones) {
		p.controller.Logger.Warn("the other zones have too few servers, so the failure of one zone can stop shards",
			"zones", zones)
	}
	p.crowdedZones = zones
}

func (p *progressReporter) logProgress(previous, status *wire.RebalancingStatus) {
	c := p.controller
	if len(placement.Subtract(status.LostServers, previous.GetLostServers())) > 0 {
		c.Logger.Warn("replacing servers that stay down",
			"servers", status.LostServers, "replace_after", c.ReplaceAfter)
	}
	if status.RemainingReplicaCount > 0 && previous.GetRemainingReplicaCount() == 0 {
		c.Logger.Info("rebalancing", "replica_count", status.RemainingReplicaCount, "bytes", status.RemainingBytes)
	}
	if status.RemainingReplicaCount == 0 && previous.GetRemainingReplicaCount() > 0 {
		c.Logger.Info("all planned replicas are copied")
	}
}
