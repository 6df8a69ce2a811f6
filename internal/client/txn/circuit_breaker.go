package txn

import (
	"sync/atomic"
	"time"

	"github.com/dalmoor-freight/qgraph/internal/base/workcost"
)

// circuitBreaker limits the transactions of a client that reaches no shard. Thousands of them would otherwise wait for
// admission, only to be refused afterwards. The zero value is closed.
type circuitBreaker struct {
	refusal atomic.Pointer[breakerRefusal] // nil while closed
}

type breakerRefusal struct {
	err       error
	expiresAt time.Duration
}

// open follows a transaction that has failed with err in a total outage.
func (b *circuitBreaker) open(now time.Duration, err error) {
	b.refusal.Store(&breakerRefusal{err, now + overloadDuration})
}

// close follows a successful request.
func (b *circuitBreaker) close() {
	if b.refusal.Load() != nil {
		b.refusal.Store(nil)
	}
}

// checkBreaker returns the error of a transaction that may not start. Those that may are the probes.
func (a *admission) checkBreaker(runtime Runtime) error {
	refusal := a.breaker.refusal.Load()
	if refusal == nil || a.countRunning() < min(a.limit.Load(), workcost.InitialLimit) ||
		runtime.GetMonotonicTime() >= refusal.expiresAt {
		return nil
	}
	return refusal.err
}
