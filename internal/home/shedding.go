package home

import "time"

// A server is overloaded if, for overloadOnset, it has more requests in progress than it completes
// in overloadBacklog, and at least minOverloadCount. It then admits only sheddingBacklog's worth,
// until it has refused nothing for sheddingHold. A shorter burst is served in full.
const (
	overloadOnset    = 300 * time.Millisecond
	overloadBacklog  = 500 * time.Millisecond
	minOverloadCount = 1024

	sheddingBacklog  = 100 * time.Millisecond
	minSheddingLimit = 256
	sheddingHold     = 3 * time.Second // outlasts the limit that a refusal sets in a client

	rateWindow = 100 * time.Millisecond
	// With faster votes, a backlog consists of requests that wait for locks, not for the servers.
	saturatedVoteLatency = 20 * time.Millisecond
)

// loadShedder keeps a lasting overload from delaying the admitted requests until they time out.
type loadShedder struct {
	completedCount int // in the current window
	windowStart    time.Duration
	ratePerSecond  float64 // smoothed

	normalAt      time.Duration // the last time without an excessive backlog
	sheddingUntil time.Duration
}

func (s *loadShedder) computeLimit(backlog time.Duration, minimum int) int {
	return max(minimum, int(s.ratePerSecond*backlog.Seconds()))
}

func (s *loadShedder) update(now time.Duration, activeCount int, voteLatency time.Duration) {
	if elapsed := now - s.windowStart; elapsed >= rateWindow {
		s.ratePerSecond += (float64(s.completedCount)/elapsed.Seconds() - s.ratePerSecond) / 4
		s.completedCount, s.windowStart = 0, now
	}
	if activeCount <= s.computeLimit(overloadBacklog, minOverloadCount) || voteLatency < saturatedVoteLatency {
		s.normalAt = now
	} else if now-s.normalAt >= overloadOnset {
		s.sheddingUntil = now + sheddingHold
	}
}

// shouldRefuse gives a request that ends a transaction twice the limit, so that its reads are not wasted.
func (s *loadShedder) shouldRefuse(now time.Duration, activeCount int, endsTransaction bool) bool {
	if now >= s.sheddingUntil {
		return false
	}
	limit := s.computeLimit(sheddingBacklog, minSheddingLimit)
	if endsTransaction {
		limit *= 2
	}
	if activeCount < limit {
		return false
	}
	s.sheddingUntil = now + sheddingHold
	return true
}

// countActiveRequests omits those that wait for a shard's leader, which have a budget of their own.
func (h *Home) countActiveRequests() int {
	return h.requestCount - h.parkedCount - h.commits.CountParkedRows()
}
