package scheduler

import (
	"time"

	"github.com/dalmoor-freight/qgraph/internal/base/fifo"
	"github.com/dalmoor-freight/qgraph/internal/base/timeouts"
)

const (
	// A flush starts as many foreground requests as keep it below maxIteration.
	maxIteration        = 2 * targetQueueingDelay
	maxRequestsPerFlush = 512
	// A flush that takes longer than this per request has been delayed by something else.
	maxTimePerRequest = 400 * time.Microsecond

	// Once a request has waited for maxWait, requests are refused that would wait for more than timeouts.Poll. That ends
	// timeouts.Settling after the last refusal.
	maxWait = 500 * time.Millisecond
)

// gate bounds the foreground requests that one flush starts, so that replies, ticks and pings stay timely. It is
// open unless the clients' limits have not taken effect yet, or the clients are too many for any limit.
type gate struct {
	limit, startedCount int
	// A request that ends a transaction goes first, so that its reads stay current.
	ending, others []gatedRequest
	refusingUntil  time.Duration
	// time omits stalls, which are no reason to refuse anything.
	time time.Duration
}

type gatedRequest struct {
	queuedAt time.Duration
	start    func()
}

func (g *gate) getQueue(endsTransaction bool) *[]gatedRequest {
	if endsTransaction {
		return &g.ending
	}
	return &g.others
}

// TryStart reports whether a foreground request may start now. Otherwise the caller calls Enqueue.
func (s *Scheduler) TryStart() bool {
	if s.gate.startedCount >= s.gate.limit {
		return false
	}
	s.gate.startedCount++
	return true
}

// Enqueue makes a later call of Run call start. It returns false if the request must be refused instead.
func (s *Scheduler) Enqueue(endsTransaction bool, start func()) bool {
	g := &s.gate
	queue := g.getQueue(endsTransaction)
	if len(*queue) > 0 {
		if wait := g.time - (*queue)[0].queuedAt; wait > maxWait || wait > timeouts.Poll && g.time < g.refusingUntil {
			g.refusingUntil = g.time + timeouts.Settling
			return false
		}
	}
	*queue = append(*queue, gatedRequest{g.time, start})
	return true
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

func (g *gate) startRequests(queue *[]gatedRequest) {
	for ; len(*queue) > 0 && g.startedCount < g.limit; g.startedCount++ {
		start := (*queue)[0].start
		*queue = fifo.RemoveAt(*queue, 0)
		start()
	}
}

func (g *gate) getWait() (wait time.Duration) {
	for _, queue := range [][]gatedRequest{g.ending, g.others} {
		if len(queue) > 0 {
			wait = max(wait, g.time-queue[0].queuedAt)
		}
	}
	return wait
}

// CountQueuedRequests returns the number of foreground requests that wait for the next flush.
func (s *Scheduler) CountQueuedRequests() int { return len(s.gate.ending) + len(s.gate.others) }
