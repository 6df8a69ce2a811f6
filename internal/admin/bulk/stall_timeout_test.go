package bulk

import (
	"context"
	"errors"
	"testing"
	"time"

	"github.com/dalmoor-freight/qgraph/internal/testing/bubble"
)

func TestBatchTimesOutOnlyAfterOtherBatchesStopCommitting(t *testing.T) {
	bubble.Run(t, func(t *testing.T) {
		for _, commitCount := range []int{0, 10} {
			loader, start := &Loader{ctx: t.Context()}, time.Now()
			go func() {
				for range commitCount {
					if err := loader.writeUnlessStalled(func(ctx context.Context) error { time.Sleep(50 * time.Second); return ctx.Err() }); err != nil {
						t.Error(err)
					}
				}
			}()
			err := loader.writeUnlessStalled(func(ctx context.Context) error { <-ctx.Done(); return ctx.Err() })
			expected := time.Duration(commitCount)*50*time.Second + retryTimeout
			if !errors.Is(err, context.DeadlineExceeded) || time.Since(start) != expected {
				t.Errorf("with %d other commits, got %v after %v, expected a timeout after %v", commitCount, err, time.Since(start), expected)
			}
		}
	})
}
