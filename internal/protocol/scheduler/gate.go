package scheduler

import (
	"cmp"
	"slices"
	"time"

	"github.com/dalmoor-freight/qgraph/internal/base/fifo"
	"github.com/dalmoor-freight/qgraph/internal/base/queuedelay"
	"github.com/dalmoor-freight/qgraph/internal/base/timeouts"
)

const (
	// A flush starts as many foreground requests as keep it below maxIteration.
	maxIteration        = 32 * time.Millisecond
	maxRequestsPerFlush = 512
	// A flush that takes longer than this per request has been delayed by something else.
	maxTimePerRequest = 400 * time.Microsecond

	// defaultMaxDelay is the maximum queue delay of a request that states none.
	defaultMaxDelay = 2 * timeouts.Stall
)

// gate bounds the foreground requests that one flush starts, so that replies, ticks and pings stay timely. It is
// open unless the clients' limits have not taken effect yet, or the clients are too many for any limit.
type gate struct {
	limit, startedCount int
	// A request that ends a transaction goes first, so that its reads stay current.
	ending, others gateQueue
	// time omits stalls, which are no reason to refuse anything.
	time time.Duration
}

type gateQueue struct {
	requests []gatedRequest
	limiter  queuedelay.Limiter
}

type gatedRequest struct {
	queuedAt, maxDelay time.Duration
	finishWait         func(isAdmitted bool)
}

// TryStart reports whether a foreground request may start now. Otherwise the caller calls Enqueue.
func (s *Scheduler) TryStart() bool {
	if s.gate.startedCount >= s.gate.limit {
		return false
	}
	s.gate.startedCount++
	return true
}

// Enqueue calls finishWait once, when the request may start or is refused. A maxDelay of 0 is the default.
func (s *Scheduler) Enqueue(endsTransaction bool, maxDelay time.Duration, finishWait func(isAdmitted bool)) {
	queue, request := &s.gate.others, gatedRequest{s.gate.time, cmp.Or(maxDelay, defaultMaxDelay), finishWait}
	if endsTransaction {
		queue = &s.gate.ending
	}
	if queue.limiter.Admit(request.queuedAt, request.maxDelay, queue.getOldestAge(request.queuedAt), len(queue.requests)) {
		queue.requests = append(queue.requests, request)
	} else {
		finishWait(false)
	}
}

// beginFlush takes the time since the previous flush, and starts the waiting requests that fit into this one.
func (g *gate) beginFlush(elapsed time.Duration) {
	g.time += min(elapsed, 4*maxIteration)
	if elapsed > maxIteration {
		fittingCount := int(float64(g.startedCount) * divide(maxIteration, elapsed))
		g.limit = min(max(fittingCount, int(elapsed/maxTimePerRequest)), maxRequestsPerFlush)
	} else {
		g.limit = min(g.limit+g.limit/8, maxRequestsPerFlush)
	}
	g.startedCount = 0
	g.startRequests(&g.ending)
	g.startRequests(&g.others)
}

// startRequests starts the oldest requests that fit, and refuses the others that have expired.
func (g *gate) startRequests(queue *gateQueue) {
	var expired []gatedRequest
	for ; len(queue.requests) > 0 && g.startedCount < g.limit; g.startedCount++ {
		request := queue.requests[0]
		queue.requests = fifo.RemoveAt(queue.requests, 0)
		queue.limiter.RecordStart(g.time, g.time-request.queuedAt)
		request.finishWait(true)
	}
	queue.requests = slices.DeleteFunc(queue.requests, func(request gatedRequest) (isExpired bool) {
		if isExpired = g.time-request.queuedAt >= request.maxDelay; isExpired {
			expired = append(expired, request)
		}
		return isExpired
	})
	for _, request := range expired {
		queue.limiter.RecordExpiry(g.time, request.maxDelay, len(queue.requests))
		request.finishWait(false)
	}
}

func (q *gateQueue) getOldestAge(now time.Duration) time.Duration {
	if len(q.requests) == 0 {
		return 0
	}
	return now - q.requests[0].queuedAt
}

func (g *gate) getWait() time.Duration {
	return max(g.ending.getOldestAge(g.time), g.others.getOldestAge(g.time))
}

// CountQueuedRequests returns the number of foreground requests that wait for the next flush.
func (s *Scheduler) CountQueuedRequests() int {
	return len(s.gate.ending.requests) + len(s.gate.others.requests)
}
