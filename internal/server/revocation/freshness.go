package revocation

import (
	"context"
	"sync"
	"sync/atomic"
	"time"
)

const (
	// maxPause is the longest pause of the process that cannot hide a change, because commands wait that long for a server.
	maxPause          = exchangeTimeout
	freshnessInterval = 50 * time.Millisecond
)

// Freshness tracks whether a server has fetched the revocations and roles that changed while its process was down or
// paused. The zero value has not. It is safe for concurrent use.
type Freshness struct {
	lastTickTime   atomic.Pointer[time.Time]
	lastTickWallNs atomic.Int64  // the monotonic clock stops while the host is suspended
	epoch          atomic.Uint64 // one more than the number of pauses
	confirmedEpoch atomic.Uint64
	isFailing      atomic.Bool
}

// Run calls fetchChanges at the start and after each pause, until it reports success. It returns when ctx ends.
func (f *Freshness) Run(ctx context.Context, fetchChanges func(context.Context) bool) {
	f.recordTick(time.Now())
	var tasks sync.WaitGroup
	defer tasks.Wait()
	tasks.Go(func() { runPeriodically(ctx, func() { f.recordTick(time.Now()) }) })
	runPeriodically(ctx, func() {
		if epoch := f.epoch.Load(); epoch != f.confirmedEpoch.Load() {
			isFetched := fetchChanges(ctx)
			if f.isFailing.Store(!isFetched); isFetched {
				f.confirmedEpoch.Store(epoch)
			}
		}
	})
}

func runPeriodically(ctx context.Context, step func()) {
	for ctx.Err() == nil {
		step()
		select {
		case <-ctx.Done():
		case <-time.After(freshnessInterval):
		}
	}
}

func (f *Freshness) recordTick(now time.Time) {
	if f.isTickOverdue(now) {
		f.epoch.Add(1)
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

// IsFailing reports whether the last call of fetchChanges has failed.
func (f *Freshness) IsFailing() bool { return f.isFailing.Load() }
