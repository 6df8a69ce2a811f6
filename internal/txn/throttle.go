package txn

import (
	"fmt"
	"sync/atomic"
	"time"
)

const (
	// The limit falls by a quarter at most once per throttleInterval, rises by one with every
	// successesPerIncrement transactions that succeed, and ends throttleLifetime after its last fall.
	throttleInterval      = 100 * time.Millisecond
	successesPerIncrement = 8
	throttleLifetime      = 2 * time.Second
	minThrottleLimit      = 16
)

var errThrottled = fmt.Errorf("%w: the cluster is saturated, so this client starts no more transactions at once", ErrOverloaded)

// throttle limits a client's concurrent transactions after a saturated server has refused one. The
// excess then fails without a message, and costs the cluster nothing.
type throttle struct {
	activeCount atomic.Int64
	scaledLimit atomic.Int64 // times successesPerIncrement; 0: no limit
	loweredAt   atomic.Int64 // a monotonic time
}

// admit reports whether a transaction may start. If so, the caller must call release.
func (t *throttle) admit(getTime func() time.Duration) bool {
	count, limit := t.activeCount.Add(1), t.scaledLimit.Load()
	if limit == 0 {
		return true
	}
	if getTime()-time.Duration(t.loweredAt.Load()) > throttleLifetime {
		t.scaledLimit.CompareAndSwap(limit, 0)
	} else if count*successesPerIncrement > limit {
		t.activeCount.Add(-1)
		return false
	}
	return true
}

func (t *throttle) release(hasSucceeded bool) {
	t.activeCount.Add(-1)
	if limit := t.scaledLimit.Load(); hasSucceeded && limit != 0 {
		t.scaledLimit.CompareAndSwap(limit, limit+1)
	}
}

func (t *throttle) lowerLimit(now time.Duration) {
	if last := t.loweredAt.Load(); now-time.Duration(last) < throttleInterval || !t.loweredAt.CompareAndSwap(last, int64(now)) {
		return
	}
	limit := t.activeCount.Load() * successesPerIncrement
	if current := t.scaledLimit.Load(); current != 0 {
		limit = min(limit, current)
	}
	t.scaledLimit.Store(max(limit*3/4, minThrottleLimit*successesPerIncrement))
}
