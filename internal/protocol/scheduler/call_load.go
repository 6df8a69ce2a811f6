package scheduler

import (
	"math"
	"sync/atomic"
	"time"
)

// journal/call-admission.md explains the constants.
const (
	// Calls congest the event loop if an iteration exceeds targetQueueingDelay, and starts maxCallCostPerIteration for them.
	// Below that cost, other work or a lack of CPU time has made it long, and fewer calls would not shorten it.
	maxCallCostPerIteration = 3 * time.Millisecond
	// The means cover about callSmoothingCount iterations. A stall is one long iteration among short ones, so it counts little.
	callSmoothingCount = 4
	// Calls get 1/callMemoryDivisor of a server's share of the memory for commits, because functions lower the heap's limit.
	callMemoryDivisor = 3
)

// CallLoad is what the admission of a server's function calls knows about that server.
type CallLoad struct {
	// Congestion exceeds 1 while the requests of the calls make the event loop slow.
	Congestion  float64
	SyncLatency time.Duration
	// MaxWrittenBytes bounds the writes of the calls in progress, which their replicas hold in memory.
	MaxWrittenBytes int
}

// callMeter measures the CallLoad in each iteration, so that an overload is known before its first commits end.
type callMeter struct {
	cost                    time.Duration // since the last iteration
	meanCost, meanIteration time.Duration
	// Any goroutine may read these.
	congestionBits atomic.Uint64
	syncLatency    atomic.Int64
}

// RecordCallRequest takes the cost of a foreground request of the call worker, which obeys no client's limit.
func (s *Scheduler) RecordCallRequest(cost time.Duration) {
	s.rate.requestedAt = s.now
	s.calls.cost += cost
}

// GetCallLoad may be called from any goroutine.
func (s *Scheduler) GetCallLoad() CallLoad {
	return CallLoad{
		Congestion: math.Float64frombits(s.calls.congestionBits.Load()), SyncLatency: time.Duration(s.calls.syncLatency.Load()),
		MaxWrittenBytes: min(s.CommitBytes, s.UnsyncedLogBytes) / coordinatorsPerReplica / callMemoryDivisor,
	}
}

// recordIteration takes the time since the previous flush.
func (m *callMeter) recordIteration(elapsed time.Duration) {
	m.meanIteration += (min(elapsed, maxIteration) - m.meanIteration) / callSmoothingCount
	m.meanCost += (m.cost - m.meanCost) / callSmoothingCount
	m.cost = 0
	m.congestionBits.Store(math.Float64bits(min(divide(m.meanIteration, targetQueueingDelay), divide(m.meanCost, maxCallCostPerIteration))))
}
