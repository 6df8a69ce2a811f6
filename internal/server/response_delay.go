package server

import (
	"slices"
	"time"

	"github.com/dalmoor-freight/qgraph/internal/wire"
)

// From minDelayedRequests unanswered requests on, a client's responses wait until they number
// 1/responseBatchesInFlight of those, or for maxResponseDelay. The client does the same with its requests.
// That saves a system call on each side and a wake-up (journal/client-cpu.md).
const (
	minDelayedRequests      = 16
	responseBatchesInFlight = 4
	maxResponseDelay        = time.Millisecond
)

// chooseResponseDelay returns how long batch may wait for later ones.
func (s *session) chooseResponseDelay(batch *wire.ResponseBatch) time.Duration {
	s.delayedCount += len(batch.Responses)
	if s.requestCount < minDelayedRequests || s.delayedCount >= s.requestCount/responseBatchesInFlight || slices.ContainsFunc(batch.Responses, isUrgent) {
		s.delayedCount = 0
		return 0
	}
	return maxResponseDelay
}

// isUrgent reports whether other transactions queue for an object that response has reserved.
func isUrgent(response *wire.Response) bool {
	return slices.ContainsFunc(response.Items, func(item *wire.Item) bool { return item.LeaderAddress != "" })
}
