package participant

import "github.com/dalmoor-freight/qgraph/internal/protocol/link"

// A server produces large responses only as fast as their receiver echoes them.
const (
	// maxUnreceivedBytes bounds the large responses on their way to one server, apart from each executor's last.
	maxUnreceivedBytes = 8 << 20
	// minPageEstimateBytes is the least that a running scan counts, until its size is known.
	minPageEstimateBytes = 256 << 10
)

// responseWindow has the large responses of one executor that one server has not received yet.
type responseWindow struct {
	link.Window
	runningScanCount int
	lastPageBytes    int
	waitingCount     int // of the deferred requests
}

func (b *workBudget) getWindow(server uint32) *responseWindow {
	if b.windows[server] == nil {
		b.windows[server] = &responseWindow{Window: link.Window{Server: server}, lastPageBytes: maxResponseBytes}
	}
	return b.windows[server]
}

func (q *requestQueue) isWindowFull(w *responseWindow) bool {
	runningBytes := w.runningScanCount * max(w.lastPageBytes, minPageEstimateBytes)
	return q.executor.Links.IsWindowFull(&w.Window, q.executor.budget.windowLimitBytes-runningBytes)
}

// chargeResponse is workBudget.charge for a request whose response has responseBytes, or 0 if that is not known yet.
func (q *requestQueue) chargeResponse(r *request, cost, responseBytes int) bool {
	budget := &q.executor.budget
	w := budget.getWindow(r.from)
	if r.from != q.executor.Process.Server && (q.isWindowFull(w) || w.waitingCount > 0 && !budget.isResuming) {
		budget.deferRequest(deferredRequest{q, r, w})
		return false
	}
	isCharged := budget.charge(q, r, cost)
	if isCharged {
		q.recordResponse(w, responseBytes)
	}
	return isCharged
}

func (q *requestQueue) recordResponse(w *responseWindow, byteCount int) {
	if byteCount >= largeReadBytes {
		q.executor.Links.RecordSent(&w.Window, byteCount)
	}
}
