package controller

import (
	"cmp"
	"time"

	"github.com/dalmoor-freight/qgraph/internal/base/wire"
)

// fitnessDelay is how long a server must have been unfit, or fit again, before plans treat it so. It outlasts the recovery from a
// single stall.
const fitnessDelay = 5 * time.Second

// fitnessTracker finds the servers to which leaders give no shard for now.
type fitnessTracker struct {
	isUnfit      map[uint32]bool
	differsSince map[uint32]time.Time // of the servers whose last observation contradicts isUnfit
}

// updateFitness returns the unfit servers: those that do not answer, are degraded, or are on a long probation at more than F peers.
// Fewer peers may have had a fault themselves. The first observation counts at once, or a new controller would undo the
// last one's plan.
func (t *fitnessTracker) updateFitness(layout *wire.Layout, reports map[uint32]*wire.AdminResponse, now time.Time) map[uint32]bool {
	probationCounts := map[uint32]uint32{}
	for _, report := range reports {
		for _, id := range report.Status.ServersOnProbation {
			probationCounts[id]++
		}
	}
	next := fitnessTracker{isUnfit: map[uint32]bool{}, differsSince: map[uint32]time.Time{}}
	for _, server := range layout.Servers {
		id := server.Id
		isUnfit := reports[id] == nil || reports[id].Status.Degraded || probationCounts[id] > layout.FaultTolerance
		if since := cmp.Or(t.differsSince[id], now); t.isUnfit != nil && isUnfit != t.isUnfit[id] && now.Sub(since) < fitnessDelay {
			next.differsSince[id], isUnfit = since, t.isUnfit[id]
		}
		if isUnfit {
			next.isUnfit[id] = true
		}
	}
	*t = next
	return t.isUnfit
}
