package participant

import "github.com/dalmoor-freight/qgraph/internal/base/fifo"

// Large responses share a link with votes and replication, and a link whose queue overflows is reset. So a server produces
// them only as fast as their receiver echoes them.
const (
	// maxUnreceivedBytes bounds the large responses on their way to one server, apart from each executor's last.
	maxUnreceivedBytes = 8 << 20
	// minPageEstimateBytes is the least that a running scan counts, until its size is known.
	minPageEstimateBytes = 256 << 10
)

// responseWindow has the large responses of one executor that one server has not received yet.
type responseWindow struct {
	server           uint32
	sent             []sentResponse // oldest first
	sentBytes        int
	runningScanCount int
	lastPageBytes    int
	waitingCount     int // of the deferred requests
}

type sentResponse struct {
	round     uint64 // of the link's flush
	byteCount int
}

func (b *workBudget) getWindow(server uint32) *responseWindow {
	if b.windows[server] == nil {
		b.windows[server] = &responseWindow{server: server, lastPageBytes: maxResponseBytes}
	}
	return b.windows[server]
}

// isWindowFull asks for an echo if that would free a part of w.
func (l *leader) isWindowFull(w *responseWindow) bool {
	for len(w.sent) > 0 && w.sent[0].round <= l.executor.Links.GetEchoedRound(w.server) {
		w.sentBytes -= w.sent[0].byteCount
		w.sent = fifo.RemoveAt(w.sent, 0)
	}
	isFull := w.sentBytes+w.runningScanCount*max(w.lastPageBytes, minPageEstimateBytes) >= l.executor.budget.windowLimitBytes
	if isFull && len(w.sent) > 0 {
		l.executor.Links.Ping(w.server)
	}
	return isFull
}

// chargeResponse is workBudget.charge for a request whose response has responseBytes, or 0 if that is not known yet.
func (l *leader) chargeResponse(r *request, cost, responseBytes int) bool {
	budget := &l.executor.budget
	w := budget.getWindow(r.from)
	if r.from != l.executor.Process.Server && (l.isWindowFull(w) || w.waitingCount > 0 && !budget.isResuming) {
		budget.deferRequest(deferredRequest{l, r, w})
		return false
	}
	isCharged := budget.charge(l, r, cost)
	if isCharged {
		l.recordResponse(w, responseBytes)
	}
	return isCharged
}

func (l *leader) recordResponse(w *responseWindow, byteCount int) {
	if byteCount >= largeReadBytes && w.server != l.executor.Process.Server {
		w.sent, w.sentBytes = append(w.sent, sentResponse{l.executor.Links.GetRound(), byteCount}), w.sentBytes+byteCount
	}
}
