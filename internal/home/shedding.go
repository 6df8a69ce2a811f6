package home

import (
	"math"
	"time"

	"github.com/dalmoor-freight/qgraph/internal/wire"
)

// The constants come from journal/overload.md.
const (
	sheddingWindow = 100 * time.Millisecond
	// A request counts against the limit for this many windows. An older one waits for a hot object or
	// a lost shard, which is no reason to refuse others.
	countedWindows = 4

	// Shedding keeps the commits below this conflict fraction and mean latency.
	targetConflictFraction = 0.22
	targetCommitLatency    = 250 * time.Millisecond
	// It starts once either has been twice as high for overloadOnset, with minOverloadCount requests in
	// progress, and ends sheddingLifetime after the last refusal.
	overloadOnset    = time.Second
	minOverloadCount = 256
	sheddingLifetime = time.Second

	minSheddingLimit = 32
	// A conflict fraction at a lower latency is a property of the workload.
	minConflictLatency = 20 * time.Millisecond
)

var saturatedFailure = &wire.Failure{Code: wire.Code_CODE_OVERLOADED, IsSaturated: true, Message: "the server receives more requests than the cluster completes"}

// loadShedder protects the cluster from the clients that cannot limit themselves, because each runs
// too few transactions, or has no admission control. Its thresholds are above those of package txn.
type loadShedder struct {
	window        int64               // its number
	requestCounts [countedWindows]int // in progress, by the window of their start

	commitCount, conflictCount int // that have ended since the last adjustment
	latencySum                 time.Duration

	limit               float64 // 0: not shedding
	normalAt, refusedAt time.Duration
}

func (s *loadShedder) countRequests() (count int) {
	for _, windowCount := range s.requestCounts {
		count += windowCount
	}
	return count
}

// shouldRefuse gives a request that ends a transaction twice the limit, so that its reads are not wasted.
func (s *loadShedder) shouldRefuse(now time.Duration, endsTransaction bool) bool {
	if count := float64(s.countRequests()); s.limit == 0 || count < s.limit || endsTransaction && count < 2*s.limit {
		return false
	}
	s.refusedAt = now
	return true
}

// startRequest returns the argument for finishRequest.
func (s *loadShedder) startRequest() (window int64) {
	s.requestCounts[s.window%countedWindows]++
	return s.window
}

func (s *loadShedder) finishRequest(window int64) {
	if s.window-window < countedWindows {
		s.requestCounts[window%countedWindows]--
	}
}

// recordCommit ignores an attempt that has met a failed server.
func (s *loadShedder) recordCommit(latency time.Duration, failure *wire.Failure) {
	if failure.IsConflict() {
		s.conflictCount++
	} else if failure != nil {
		return
	}
	s.commitCount++
	s.latencySum += latency
}

// advance adjusts the limit at the end of each window.
func (s *loadShedder) advance(now time.Duration) {
	window := int64(now / sheddingWindow)
	if window == s.window {
		return
	}
	requestCount, congestion := s.countRequests(), s.takeCongestion()
	for s.window = max(s.window, window-countedWindows); s.window < window; {
		s.window++
		s.requestCounts[s.window%countedWindows] = 0
	}
	switch {
	case s.limit == 0 && (congestion < 2 || requestCount < minOverloadCount):
		s.normalAt = now
	case s.limit == 0 && now-s.normalAt >= overloadOnset:
		s.limit, s.refusedAt = float64(requestCount)/congestion, now
	case s.limit == 0:
	case now-s.refusedAt > sheddingLifetime:
		s.limit, s.normalAt = 0, now
	case congestion > 1 || now-s.refusedAt <= sheddingWindow:
		// The constant term makes the limits of all servers converge.
		s.limit = max(s.limit*min(math.Pow(congestion, -0.3), 1.25)+2, minSheddingLimit)
	}
}

// takeCongestion returns the recent commits' conflict fraction or latency, as a multiple of its target.
func (s *loadShedder) takeCongestion() float64 {
	count := float64(max(s.commitCount, 1))
	latency, conflictFraction := float64(s.latencySum)/count, float64(s.conflictCount)/count
	s.commitCount, s.conflictCount, s.latencySum = 0, 0, 0
	return max(latency/float64(targetCommitLatency), min(conflictFraction/targetConflictFraction, latency/float64(minConflictLatency)))
}
