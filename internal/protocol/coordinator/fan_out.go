package coordinator

import (
	"cmp"
	"time"

	"github.com/dalmoor-freight/qgraph/internal/base/wire"
	"github.com/dalmoor-freight/qgraph/internal/protocol/scheduler"
)

// The Prepares and Decides of a large background commit are sent at the scheduler's rate. To the protocol, that is a
// delay of the network. Once another transaction waits for one of its locks, the rest is sent at once.

// decisionCostDivisor is the ratio of a commit's cost to that of its Decides.
const decisionCostDivisor = 3

func (t *Table) shouldSpread(commit *wire.Commit) bool {
	return t.process.Scheduler.ShouldSpread(time.Duration(commit.BackgroundCostUs)*time.Microsecond, len(commit.Parts))
}

// spreadPrepares sends each shard its one Prepare (S3), gradually.
func (t *Table) spreadPrepares(r *row) {
	t.process.Counters.SpreadCommits++
	commit := r.commit
	r.backgroundCost = time.Duration(commit.BackgroundCostUs) * time.Microsecond
	prepare := t.buildPrepare(commit, r.run, r.sessionServer, r.timeoutExtension+scheduler.MaxFanOutDuration+decisionRequestInterval)
	t.shards = nil // prepare keeps the list
	cost := r.backgroundCost - r.backgroundCost/decisionCostDivisor
	r.fanOut = t.process.Scheduler.StartFanOut(cost, len(r.participants), func(index int) {
		p := &r.participants[index]
		r.startedAt = t.process.Now // the timeouts count from the last Prepare
		if p.server, p.epoch = t.routes.FindLeader(p.shard), t.routes.GetEpoch(p.shard); p.server == 0 {
			p.state = wire.AttemptState_ATTEMPT_STATE_ABORTED // it never gets a Prepare
			t.abort(r, cmp.Or(t.routes.CheckAvailability(p.shard), revoked))
			return
		}
		prepare.Part = commit.Parts[index]
		t.sendPrepare(r, p, &prepare)
	})
}

// cancelPrepares precedes an abort. A shard that never gets a Prepare needs no Decide.
func (r *row) cancelPrepares() {
	if r.fanOut.IsActive() {
		for i := r.fanOut.Cancel(); i < len(r.participants); i++ {
			r.participants[i].state = wire.AttemptState_ATTEMPT_STATE_ABORTED
		}
	}
}

// spreadDecides sends the Decides gradually. The row's timer sends those that are left when it is due.
func (t *Table) spreadDecides(r *row) {
	id := r.id
	t.setTimer(r, decisionRequestInterval)
	t.process.Scheduler.StartFanOut(r.backgroundCost/decisionCostDivisor, len(r.participants), func(index int) {
		if t.findRow(id) == r && r.participants[index].isPending && r.participants[index].server == 0 {
			t.sendDecisionRequest(r, &r.participants[index])
		}
	})
}
