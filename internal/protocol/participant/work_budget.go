package participant

import (
	"cmp"
	"slices"

	"github.com/dalmoor-freight/qgraph/internal/base/wire"
)

// A request's cost is the number of bytes that could be copied in the time of its evaluation. A server
// spends at most maxCostPerTick on expensive requests per tick, and one more request per executor. More would
// delay the other requests, and the pings by which its peers know that it lives.
const (
	maxCostPerTick = 4 << 20
	// A read is expensive from largeReadBytes, and any request from largeItemCount items. Every scan is.
	largeReadBytes = 8 << 10
	largeItemCount = 256

	itemCost        = 512 // of opening, locking and validating one item
	lockEntryCost   = 32  // of passing over one entry of the lock table
	countedItemCost = 8   // of a scan that only counts
	// maxRunningScans bounds an executor's pages that wait for storage, and so the delay of the reads behind them.
	maxRunningScans = 32
)

// workBudget has the expensive requests of an executor that wait for their turn, oldest first.
type workBudget struct {
	costLimit        int // per tick
	spentCost        int // in this tick
	runningScanCount int
	deferred         []deferredRequest
	isResuming       bool

	windowLimitBytes int
	windows          map[uint32]*responseWindow // by server
}

type deferredRequest struct {
	queue   *requestQueue
	request *request
	window  *responseWindow // that the request waits for, or nil
}

func (b *workBudget) isExhausted() bool {
	return b.spentCost >= b.costLimit || b.runningScanCount >= maxRunningScans
}

// charge reports whether the expensive request r may be evaluated now. Otherwise r waits.
func (b *workBudget) charge(q *requestQueue, r *request, cost int) bool {
	if !b.isExhausted() {
		b.spentCost += cost
		return true
	}
	b.deferRequest(deferredRequest{queue: q, request: r})
	return false
}

func (b *workBudget) deferRequest(next deferredRequest) {
	if next.request.isDeferred {
		return
	}
	next.request.isDeferred, b.deferred = true, append(b.deferred, next)
	if next.window != nil {
		next.window.waitingCount++
	}
}

// resumeRequests evaluates deferred requests while the budget lasts. Those past their deadline have finished.
func (b *workBudget) resumeRequests() {
	keptCount, visitedCount := 0, 0
	for b.isResuming = true; visitedCount < len(b.deferred) && !b.isExhausted(); visitedCount++ {
		next := b.deferred[visitedCount]
		if next.window != nil {
			if !next.request.isFinished && next.queue.isWindowFull(next.window) {
				b.deferred[keptCount] = next
				keptCount++
				continue
			}
			next.window.waitingCount--
		}
		if next.queue.isCurrent() {
			next.request.isDeferred = false
			next.queue.wake(next.request)
			next.queue.runRequests()
		}
	}
	b.deferred, b.isResuming = slices.Delete(b.deferred, keptCount, visitedCount), false
}

// RenewWorkBudgets starts the budget of a tick.
func (h *Host) RenewWorkBudgets() {
	for _, n := range h.Executors {
		n.budget.spentCost = 0
		n.budget.resumeRequests()
	}
}

func countItems(part *wire.Part) int {
	return len(part.GetReads()) + len(part.GetWrites()) + len(part.GetAdds()) + len(part.GetRanges())
}

// chargeItems reports whether r may open its objects now. Otherwise it waits.
func (q *requestQueue) chargeItems(r *request) bool {
	part := cmp.Or(r.message.GetValidate(), r.message.GetView().GetAdded())
	if r.prepare != nil {
		part = r.prepare.Part
	}
	cost := itemCost * (countItems(part) + len(r.message.GetRead().GetKeys()))
	if len(part.GetRanges()) > 0 {
		cost += lockEntryCost * q.objects.locks.Len()
	}
	return cost < itemCost*largeItemCount || q.executor.budget.charge(q, r, cost)
}
