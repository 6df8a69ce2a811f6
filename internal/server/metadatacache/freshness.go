package metadatacache

import (
	"context"
	"log/slog"
	"sync"
	"sync/atomic"
	"time"
)

const (
	// maxPause is the longest pause of the process that cannot hide a change, because commands wait that long for a server.
	maxPause          = ExchangeTimeout
	freshnessInterval = 50 * time.Millisecond
	warningInterval   = time.Minute
	// maxIsolation is the longest that a server trusts its rights while it reaches too few servers to hear of a change.
	maxIsolation = 30 * time.Second
)

// Freshness tracks whether a server has fetched the revocations and roles that changed while its process was down,
// paused or cut off. The zero value has not. It is safe for concurrent use.
type Freshness struct {
	lastTickTime   atomic.Pointer[time.Time]
	lastTickWallNs atomic.Int64  // the monotonic clock stops while the host is suspended
	epoch          atomic.Uint64 // grows with the start and with each pause
	confirmedEpoch atomic.Uint64
	isFailing      atomic.Bool
}

// Run calls catchUp at the start and after each pause, until it succeeds. While mayBeIsolated holds, a call must
// also succeed after each maxIsolation. It returns when ctx ends.
func (f *Freshness) Run(ctx context.Context, catchUp func(context.Context) error, mayBeIsolated func() bool, logger *slog.Logger) {
	f.recordTick(time.Now())
	var tasks sync.WaitGroup
	defer tasks.Wait()
	tasks.Go(func() { runPeriodically(ctx, freshnessInterval, func() { f.recordTick(time.Now()) }) })
	nextWarningTime := time.Now().Add(ExchangeTimeout) // servers that start together fail at first
	lastContactTime := time.Now()
	runPeriodically(ctx, freshnessInterval, func() {
		if !mayBeIsolated() {
			lastContactTime = time.Now()
		}
		epoch := f.epoch.Load()
		isConfirmed := epoch == f.confirmedEpoch.Load()
		if isConfirmed && time.Since(lastContactTime) < maxIsolation {
			return
		}
		err := catchUp(ctx)
		f.isFailing.Store(err != nil)
		if err == nil {
			f.confirmedEpoch.Store(epoch)
			lastContactTime = time.Now()
		} else if isConfirmed {
			f.Invalidate()
		} else if ctx.Err() == nil && time.Now().After(nextWarningTime) {
			logger.Warn("refusing clients until the current roles and revocations are known", "error", err)
			nextWarningTime = time.Now().Add(warningInterval)
		}
	})
}

// Invalidate has the effect of a pause.
func (f *Freshness) Invalidate() { f.epoch.Add(1) }

func (f *Freshness) recordTick(now time.Time) {
	if f.isTickOverdue(now) {
		f.Invalidate()
	}
	f.lastTickWallNs.Store(now.UnixNano())
	f.lastTickTime.Store(&now)
}

func (f *Freshness) isTickOverdue(now time.Time) bool {
	last := f.lastTickTime.Load()
	return last == nil || now.Sub(*last) >= maxPause || time.Duration(now.UnixNano()-f.lastTickWallNs.Load()) >= maxPause
}

// GetEpoch returns 0 while the server may lack a change, and otherwise a number that grows with each pause.
func (f *Freshness) GetEpoch() uint64 {
	// After a pause, a request can run before the next tick.
	if isOverdue, epoch := f.isTickOverdue(time.Now()), f.epoch.Load(); !isOverdue && epoch == f.confirmedEpoch.Load() {
		return epoch
	}
	return 0
}

// IsCurrent reports whether GetEpoch is not 0.
func (f *Freshness) IsCurrent() bool { return f.GetEpoch() != 0 }

// IsFailing reports whether the last call of catchUp has failed.
func (f *Freshness) IsFailing() bool { return f.isFailing.Load() }
