package frontend

import (
	"github.com/dalmoor-freight/qgraph/internal/base/wire"
	"github.com/dalmoor-freight/qgraph/internal/base/workcost"
	"github.com/dalmoor-freight/qgraph/internal/protocol/affinity"
)

// placementEnvironment implements affinity.Environment.
type placementEnvironment Frontend

func (h *placementEnvironment) SendUsageRequest(request *wire.ShardRequest) {
	switch leader := h.routes.FindLeader(request.Shard); {
	case leader == 0:
	case len(request.Usage.Candidates) > 0:
		h.links.SendShardNotification(leader, request)
	default:
		h.links.SendShardRequest(leader, request)
	}
}

func (h *placementEnvironment) HasSpareCapacity() bool { return h.process.Scheduler.Placement.IsIdle() }

func (h *placementEnvironment) IsLeader(shard uint32) bool {
	return h.routes.FindLeader(shard) == h.process.Server
}

// StartMoves does not wait for the scheduler, because the objects' use may change. The batch's cost delays the next
// one instead.
func (h *placementEnvironment) StartMoves(batch *affinity.Batch) {
	h.process.Scheduler.Placement.Spend(workcost.EstimateCommitCost(batch.Commit))
	frontend := (*Frontend)(h)
	frontend.locks.moveBetweenBatches(batch, func() {
		op := frontend.newOperation(&session{})
		op.moves = batch
		frontend.commits.commit(op, batch.Commit)
	})
}

// finishMoves acknowledges a success at once, because nobody asks for the outcome.
func (h *Frontend) finishMoves(batch *affinity.Batch, failure *wire.Failure) {
	if failure == nil && batch.Acknowledgement != nil {
		h.calls.sendAcknowledgement(batch.Acknowledgement)
	}
	h.locks.resumeBatches(batch)
	batch.Finish(failure)
}
