package frontend

import (
	"slices"

	"github.com/dalmoor-freight/qgraph/internal/base/wire"
)

// Lock requests and resolves have budgets of their own. A client may use maxShareOfRest times what is left of each, so that
// its backlog does not starve the others.

// lockUsage counts one session's waiting lock requests and granted locks.
type lockUsage struct{ count, byteCount int }

// chargeRequest adds requestCount lock requests of s to the budget. Negative arguments remove them.
func (ls *lockService) chargeRequest(s *session, requestCount, byteCount int) {
	ls.lockRequestCount += requestCount
	ls.lockRequestBytes += byteCount
	s.lockRequests.count += requestCount
	s.lockRequests.byteCount += byteCount
}

// checkClientShare returns nil if s may add a lock request of byteCount. After a refusal the client asks again.
func (ls *lockService) checkClientShare(s *session, byteCount int) *wire.Failure {
	if s.lockRequests.count < maxShareOfRest*(ls.limits.Requests-ls.lockRequestCount) &&
		(s.lockRequests.count == 0 || s.lockRequests.byteCount <= maxShareOfRest*(ls.limits.RequestBytes-ls.lockRequestBytes-byteCount)) {
		return nil
	}
	ls.process.Counters.OverloadRefusals++
	ls.process.Counters.LockQueueRefusals++
	return wire.NewLockQueueFailure("", s.lockRequests.count, true)
}

// mayResolve reports whether s may start request. One that needs a shard without a leader waits until its timeout, so
// those get only half of the budget.
func (h *Frontend) mayResolve(s *session, request *wire.ResolveRequest) bool {
	limit := h.limits.Requests
	if slices.ContainsFunc(request.Participants, func(shard uint32) bool { return h.routes.FindLeader(shard) == 0 }) {
		limit = (limit + 1) / 2
	}
	return s.resolveCount < maxShareOfRest*(limit-h.resolveCount)
}
