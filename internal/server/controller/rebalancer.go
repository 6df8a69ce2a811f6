package controller

import (
	"context"
	"maps"
	"slices"
	"time"

	"github.com/dalmoor-freight/qgraph/internal/base/placement"
	"github.com/dalmoor-freight/qgraph/internal/base/wire"
)

const (
	// planDelay is how long the servers and their health must be unchanged before a plan is made. One
	// plan for servers that join together moves less than one plan for each.
	planDelay = time.Second
	// maxPlanDelay limits the time without a plan, so that a flapping server cannot prevent one.
	maxPlanDelay = 10 * time.Second
	// stepTimeout lets a layout commit on a cluster whose transactions take seconds.
	stepTimeout = 15 * time.Second
)

// rebalancer is the state of one term as the leader of shard 0. What a successor needs, the plan and the
// outages, is stored in the layout.
type rebalancer struct {
	*Controller
	monitor     *monitor
	outages     outageTracker
	loads       loadTracker
	fitness     fitnessTracker
	reporter    progressReporter
	reportCount int // the servers that answered at the last step

	inputsDigest    uint64 // of the servers and their health
	inputsChangedAt time.Time
	planDeadline    time.Time          // while target is nil: when a plan is made even if the inputs keep changing
	target          []*wire.ReplicaSet // nil until there is a plan for inputsDigest
	plannedAt       time.Time
	plannedUnfit    map[uint32]bool // the unfit servers of the last plan
	plannedVersion  uint64          // of the layout from which target was planned
	syncedAt        time.Time
	lastError       string
}

// rebalance runs for as long as this server leads shard 0.
func (c *Controller) rebalance(ctx context.Context) {
	r := &rebalancer{
		Controller: c, monitor: newMonitor(c), reporter: progressReporter{controller: c},
		outages:      outageTracker{replaceAfter: c.ReplaceAfter},
		planDeadline: c.Runtime.GetTime().Add(maxPlanDelay),
	}
	for ; ctx.Err() == nil && c.Node.IsLeader(systemShard); c.Runtime.Sleep(ctx, activeInterval) {
		if err := r.runStep(ctx); err != nil && ctx.Err() == nil && err.Error() != r.lastError {
			r.lastError = err.Error()
			c.Logger.Warn("cannot change the layout; retrying", "error", err)
		}
	}
	c.progress.Store(nil)
	r.monitor.stopPolling()
}

// runStep observes the cluster, and commits the next moves and removals, if any.
func (r *rebalancer) runStep(ctx context.Context) error {
	layout := r.Node.GetLayout()
	reports, isComplete := r.monitor.collectReports(ctx, layout)
	if !isComplete {
		r.progress.Store(&progress{&wire.RebalancingStatus{}, layout})
		return nil
	}
	isIdle := r.GetStatus().GetIsBalanced()
	if isIdle && len(reports) == r.reportCount && r.getTimeSince(r.syncedAt) < idleInterval {
		return nil
	}
	r.reportCount = len(reports)
	seen := r.observeCluster(layout, reports)
	r.updateTarget(seen, isIdle)
	r.reporter.publishStatus(seen, r.target)
	r.monitor.isActive.Store(!r.GetStatus().IsBalanced)
	next := r.planNextLayout(seen)
	if wire.Equal(next, layout) && r.getTimeSince(r.syncedAt) < idleInterval {
		return nil
	}
	return r.commitStep(ctx, layout, next)
}

func (r *rebalancer) observeCluster(layout *wire.Layout, reports map[uint32]*wire.AdminResponse) *observation {
	seen := &observation{layout: layout, reports: reports, shards: collectShards(layout, reports)}
	for _, shard := range seen.shards {
		seen.states = append(seen.states, getShardState(shard))
	}
	seen.downtimes = r.outages.updateOutages(seen, r.Node.GetClusterTime())
	r.loads.recordShards(seen.shards, r.monitor.reportTimes, r.Runtime.GetTime())
	seen.cluster = placement.Cluster{
		Health:     placement.ClassifyServers(layout, seen.downtimes, r.ReplaceAfter),
		ShardBytes: estimateShardBytes(len(layout.Shards), reports),
		IsUnfit:    r.fitness.updateFitness(layout, reports, r.Runtime.GetTime()),
		IsStalled:  r.outages.findStalledServers(),
	}
	seen.cluster.HasFitnessChanged = !maps.Equal(seen.cluster.IsUnfit, r.plannedUnfit)
	return seen
}

// updateTarget discards the target if the servers or their health have changed. It then continues the plan
// that the layout has for them, or makes one when that is due.
func (r *rebalancer) updateTarget(seen *observation, isIdle bool) {
	now := r.Runtime.GetTime()
	if digest := placement.ComputeInputsDigest(seen.layout, seen.cluster); digest != r.inputsDigest {
		if r.target != nil {
			r.planDeadline = now.Add(maxPlanDelay)
		}
		r.inputsDigest, r.inputsChangedAt, r.target = digest, now, nil
	}
	if stored := placement.LoadTarget(seen.layout, seen.cluster); stored != nil {
		r.target = stored
		return
	}
	isDue := now.Sub(r.inputsChangedAt) >= planDelay || now.After(r.planDeadline)
	if r.target != nil {
		if seen.layout.Version > r.plannedVersion && seen.layout.FinishedInputsDigest == r.inputsDigest {
			r.target = seen.layout.Shards // another controller may have finished a later plan
		}
		isDue = isIdle && (now.Sub(r.plannedAt) >= sizeInterval || seen.cluster.HasFitnessChanged)
	}
	if isDue {
		seen.cluster.Loads = r.loads.estimateLoads()
		start := placement.CancelBlockedMoves(seen.layout, seen.cluster, seen.states)
		r.target = placement.PlanTarget(start, seen.cluster)
		r.plannedAt, r.plannedVersion, r.plannedUnfit = now, seen.layout.Version, seen.cluster.IsUnfit
	}
}

// planNextLayout returns the observed layout with the next moves and removals.
func (r *rebalancer) planNextLayout(seen *observation) *wire.Layout {
	layout, next := seen.layout, seen.layout.CloneVT()
	changeCount := 0
	moveLimit := computeMoveLimit(seen)
	if r.MaxMoveCount > 0 {
		moveLimit = min(moveLimit, r.MaxMoveCount)
	}
	if r.target != nil {
		changeCount = placement.AdvanceLayout(next, r.target, seen.cluster, seen.states, moveLimit)
	}
	next.Outages = r.outages.listDurableOutages(layout)
	promoteNewServer(next, seen.reports)
	for _, server := range slices.Clone(next.Servers) {
		server.Lost = seen.cluster.Health[server.Id] == placement.Lost
		isLeaving := server.Draining && !seen.isCopyingChanges() || layout.IsForgotten(server.Id)
		if changeCount == 0 && isLeaving && seen.isReleased(server.Id) {
			r.Logger.Info("removing a server that holds no replica", "name", server.Name)
			placement.RemoveServer(next, server.Id)
		}
	}
	return next
}

// computeMoveLimit returns how many replicas and leaders move at once. The servers' schedulers set the rate of
// copying. Beside clients the limit is lower, because each change of leader or voters delays a shard's commits.
func computeMoveLimit(seen *observation) int {
	limit := max(4*len(seen.layout.Servers), 64)
	for _, server := range seen.layout.Servers {
		if seen.layout.IsForgotten(server.Id) || seen.cluster.Health[server.Id] == placement.Lost {
			limit *= 4 // shards lack a replica
			break
		}
	}
	for _, report := range seen.reports {
		if report.Status.GetGauges()["foreground_slowdown_percent"] != 0 {
			return limit / 4
		}
	}
	return limit
}

// commitStep stores next, unless the layout has changed since base. Even then, or
// with nothing to store, it publishes the stored layout, whose editor may have crashed before it could.
func (r *rebalancer) commitStep(ctx context.Context, base, next *wire.Layout) error {
	ctx, cancel := r.Runtime.WithTimeout(ctx, stepTimeout)
	defer cancel()
	r.syncedAt = r.Runtime.GetTime()
	edited, err := r.editLayout(ctx, func(stored *wire.Layout) error {
		if stored.Version == base.Version && len(stored.Forgotten) == len(base.Forgotten) {
			stored.Servers, stored.NewServers, stored.LastServerId = next.Servers, next.NewServers, next.LastServerId
			stored.Shards, stored.Plan, stored.Rebalancing = next.Shards, next.Plan, next.Rebalancing
			stored.Outages, stored.FinishedInputsDigest = next.Outages, next.FinishedInputsDigest
		}
		return nil
	})
	if err != nil {
		return err
	}
	// The others no longer send a removed server anything. One that is partitioned first needs base, which says that
	// it is draining. One that is down learns of its removal when it starts.
	for _, layout := range []*wire.Layout{base, edited} {
		r.callServers(ctx, filterMembers(base, edited.IsRemoved), &wire.AdminRequest{MergeLayout: layout})
	}
	return r.updateOwnEntry(ctx)
}
