package frontend

import (
	"time"

	"github.com/dalmoor-freight/qgraph/internal/base/wire"
	"github.com/dalmoor-freight/qgraph/internal/protocol/nodestate"
	"github.com/dalmoor-freight/qgraph/internal/protocol/route"
)

// admission bounds the requests in progress, and tells the scheduler about them.
type admission struct {
	process *nodestate.State
	limits  *Limits
	routes  *route.Table

	// Requests that may wait for the scheduler have a budget of their own.
	foreground, background requestBudget
	calls                  callBudget
	callCount              int
	// occasionalPaidAt is when the occasional large requests' share of time will have covered their cost.
	occasionalPaidAt time.Duration
}

// requestBudget counts requests in progress.
type requestBudget struct{ count, bytes int }

func (a *admission) getBudget(op *operation) *requestBudget {
	if op.priority == background {
		return &a.background
	}
	return &a.foreground
}

// checkBudgets returns nil if op may be admitted.
func (a *admission) checkBudgets(op *operation) *wire.Failure {
	s, budget := op.session, a.getBudget(op)
	startedCount := budget.count - min(a.process.Scheduler.CountQueuedRequests(), a.limits.Requests)
	switch {
	case s.requestCount-a.routes.CountParked() >= a.limits.RequestsPerClient: // parked requests have a budget of their own
		return wire.NewFailure(wire.Code_CODE_OVERLOADED, "the client has %d requests in progress", s.requestCount)
	case op.isCall:
		return a.calls.check(op)
	case startedCount >= a.limits.Requests || budget.bytes >= a.limits.RequestBytes: // op may exceed it, so that a large one does not starve
		return wire.NewFailure(wire.Code_CODE_OVERLOADED,
			"the server has %d requests of %d bytes in progress", budget.count, budget.bytes)
	}
	return nil
}

// addToBudget charges op if sign is 1, and reverses that if it is -1.
func (a *admission) addToBudget(op *operation, sign int) {
	if op.isCall {
		a.callCount += sign
		a.calls.add(op, sign)
		return
	}
	budget := a.getBudget(op)
	budget.count += sign
	budget.bytes += sign * op.bytes
}

func (a *admission) admit(op *operation) *wire.Failure {
	if failure := a.checkBudgets(op); failure != nil {
		return failure
	}
	s := op.session
	if s.requestCount++; op.isLargeUpdate() {
		s.largeUpdateCount++
	}
	if op.isWatchLoad {
		s.watchLoadCount++
	}
	if op.priority == occasional {
		a.process.Scheduler.AddCommitBytes(op.getLargeCommitBytes())
	}
	a.addToBudget(op, 1)
	return nil
}

// release ends the admission of op, and adds the client's limit to response.
func (a *admission) release(op *operation, response *wire.Response) {
	if op.session.requestCount--; op.isWatchLoad {
		op.session.watchLoadCount--
	}
	a.addToBudget(op, -1)
	a.process.Scheduler.AddCommitBytes(-op.getLargeCommitBytes())
	a.reportToScheduler(op, response)
}
