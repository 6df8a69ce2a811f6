package gateway

import (
	"context"
	"fmt"
	"sync/atomic"
	"time"

	"github.com/dalmoor-freight/qgraph/internal/client/txn"
)

// A stream cannot say that it is not current, so it ends instead. Its reader then opens another, which a load balancer
// sends to a ready server.
const (
	stallCheckInterval = time.Second
	// maxStaleTime exceeds a failover and the reload after it.
	maxStaleTime = 10 * time.Second
	// maxInitialStallTime applies before the first frame, to a load that makes no progress.
	maxInitialStallTime = 30 * time.Second
)

// watchProgress is what detectStall knows of a watch.
type watchProgress struct {
	isCurrent  func() bool
	share      *watchCharge
	frameCount atomic.Int64
}

// detectStall returns an error once the watch has stalled, or nil once ctx has ended.
func (p *watchProgress) detectStall(ctx context.Context) error {
	ticker := time.NewTicker(stallCheckInterval)
	defer ticker.Stop()
	var stallTime time.Duration
	var lastFrameCount, lastResponseCount int64
	for {
		select {
		case <-ctx.Done():
			return nil
		case <-ticker.C:
		}
		frameCount, responseCount, timeout := p.frameCount.Load(), p.share.responseCount.Load(), maxStaleTime
		if frameCount == 0 {
			timeout = maxInitialStallTime
		}
		stallTime += stallCheckInterval
		if p.isCurrent() || frameCount != lastFrameCount || frameCount == 0 && responseCount != lastResponseCount {
			stallTime = 0
		}
		lastFrameCount, lastResponseCount = frameCount, responseCount
		switch {
		case stallTime < timeout:
		case p.share.isRefused.Load():
			return p.share.reservation.budget.errFull
		default:
			return fmt.Errorf("%w: the watch has not been current for %s, because this server gets no changes from one of its shards; open it again",
				txn.ErrUnavailable, timeout)
		}
	}
}
